package promises

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// P10: the kernel answers from its copy of an ACL, or of its absence, without a request.
func TestPausedNodeDoesNotReportAnOldACL(t *testing.T) {
	t.Parallel()
	const noID = "\x00\xff\xff\xff\xff"
	acl := []byte("\x02\x00\x00\x00" + "\x01\x00\x07" + noID + "\x02\x00\x04\x00\xe9\x03\x00\x00" + "\x04\x00\x04" + noID + "\x10\x00\x04" + noID + "\x20\x00\x04" + noID)
	for _, name := range []string{"system.posix_acl_access", "system.posix_acl_default"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
			require.NoError(t, unix.Mkdir(cluster.GetMount(0, "directory"), 0o755))
			descriptor := int(testfs.OpenFile(t, cluster.GetMount(1, "directory"), unix.O_RDONLY).Fd())
			readACL := func() error {
				_, err := unix.Fgetxattr(descriptor, name, nil)
				return err
			}
			require.ErrorIs(t, readACL(), unix.ENODATA)
			cluster.GetNode(1).Pause()
			require.NoError(t, unix.Setxattr(cluster.GetMount(0, "directory"), name, acl, 0))
			result := startTask(readACL)
			time.Sleep(200 * time.Millisecond)
			cluster.GetNode(1).Resume()
			require.NotErrorIs(t, <-result, unix.ENODATA)
		})
	}
}
