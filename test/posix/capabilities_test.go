package posix

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestChecksWithoutALookup(t *testing.T) {
	testfs.SkipUnlessRoot(t)
	suite := testfs.NewSuite(t, 2)

	suite.Run("an open through a descriptor follows the mode of a new ACL", func(t *testing.T, a, b string) {
		for index := range 20 {
			name, isGrant := fmt.Sprint("/", index), index%2 == 0
			require.NoError(t, errors.Join(os.WriteFile(b+name, nil, 0o600), os.Chown(b+name, owner.uid, owner.gid)))
			file, err := os.Open(a + name)
			require.NoError(t, err)
			caller, mode, expected := owner, uint32(0o460), error(unix.EACCES)
			if isGrant {
				caller, mode, expected = outsider, 0o660, nil
			}
			require.NoError(t, unix.Setxattr(a+name, "system.posix_acl_access", testfs.EncodeACL(mode, uint32(outsider.uid), 6, projectGroup, 0), 0))
			require.ErrorIs(t, caller.tryOpen(fmt.Sprint("/proc/thread-self/fd/", file.Fd()), unix.O_WRONLY), expected, "round %d", index)
			require.NoError(t, file.Close())
		}
	})

	suite.Run("root needs capabilities", func(t *testing.T, a, b string) {
		for capabilities, expected := range map[uint32]struct {
			mode  uint32
			names string
		}{0: {0o777, ""}, 1 << unix.CAP_FSETID: {0o4777, ""}, 1 << unix.CAP_SYS_ADMIN: {0o777, "trusted.name\x00"}} {
			testfs.WriteFile(t, a+"/f", "data")
			require.NoError(t, errors.Join(unix.Chmod(a+"/f", 0o4777), unix.Setxattr(a+"/f", "trusted.name", nil, 0)))
			file, err := os.OpenFile(a+"/f", os.O_WRONLY, 0)
			require.NoError(t, err)
			names, length := make([]byte, 100), 0
			require.NoError(t, testfs.Credentials{Capabilities: capabilities}.RunCall(func() (err error) {
				length, err = unix.Flistxattr(int(file.Fd()), names)
				return errors.Join(err, unix.Fallocate(int(file.Fd()), 0, 0, 4096))
			}))
			require.NoError(t, file.Close())
			require.Equal(t, expected.names, string(names[:length]))
			requireMode(t, b+"/f", expected.mode)
		}
	})
}

func TestCopyUpForRootWithoutCapabilitiesKeepsTrustedAttributes(t *testing.T) {
	testfs.SkipUnlessRoot(t)
	lower, directory := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1}).GetMount(0), t.TempDir()
	testfs.WriteFile(t, lower+"/f", "data")
	require.NoError(t, unix.Setxattr(lower+"/f", "trusted.name", []byte("value"), 0))
	testfs.RunScript(t, directory, "mkdir upper work merged")
	require.NoError(t, unix.Mount("overlay", directory+"/merged", "overlay", 0, fmt.Sprintf("lowerdir=%s,upperdir=%s/upper,workdir=%[2]s/work", lower, directory)))
	defer func() { require.NoError(t, unix.Unmount(directory+"/merged", unix.MNT_DETACH)) }()
	require.NoError(t, testfs.Credentials{}.RunCall(func() error { return unix.Chmod(directory+"/merged/f", 0o600) }))
	_, err := unix.Getxattr(directory+"/upper/f", "trusted.name", nil)
	require.NoError(t, err)
}

func TestChownWithoutIDsClearsSetuid(t *testing.T) {
	path := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1}).GetMount(0, "file")
	testfs.WriteFile(t, path, "data")
	require.NoError(t, errors.Join(unix.Chmod(path, 0o4755), unix.Chown(path, -1, -1)))
	var violation error
	if testfs.GetStat(t, path).Mode&unix.S_ISUID != 0 {
		violation = errors.New("the setuid bit remains")
	}
	knownbug.ExpectViolation(t, "W25", "remains", violation)
}
