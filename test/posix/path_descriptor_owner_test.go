package posix

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

// The kernel sends no OPEN for O_PATH, so no other node knows that this kernel has a copy of the owner.
func TestNewOwnerCanChangeAFileThroughAPathDescriptor(t *testing.T) {
	testfs.SkipUnlessRoot(t)
	testfs.NewSuite(t, 2).Run("chmod", func(t *testing.T, a, b string) {
		testfs.WriteFile(t, b+"/f", "")
		require.NoError(t, unix.Chown(b+"/f", outsider.uid, outsider.gid))
		file := testfs.OpenFile(t, a+"/f", unix.O_PATH)
		require.NoError(t, unix.Chown(b+"/f", owner.uid, owner.gid))
		chmod := func() error { return unix.Chmod(fmt.Sprint("/proc/self/fd/", file.Fd()), 0o600) }
		knownbug.ExpectViolation(t, "W17", "operation not permitted", owner.runCall(chmod))
		testfs.GetDescriptorStat(t, file)
		require.NoError(t, owner.runCall(chmod))
	})
}
