package posix

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

// The kernel drops the setgid bit of a caller outside the group that it has cached, before it sends the request.
func TestOldGroupDropsNoSetgidBitAfterAFence(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	testfs.SkipWithoutPrograms(t, "setfacl")
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1, Env: []string{setHook(t, hook.SkipOwnerRefresh)}})
	testfs.RunScript(t, cluster.GetMount(0), "chmod 777 .; touch template; chmod 750 template; setfacl -m u:1002:r template")
	acl := make([]byte, 256)
	length, err := unix.Getxattr(cluster.GetMount(0, "template"), accessACLName, acl)
	require.NoError(t, err)
	const initialMode, requestedMode = unix.S_ISGID | 0o700, unix.S_ISGID | 0o750
	calls := map[string]func(path string) error{
		"chmod":   func(path string) error { return unix.Chmod(path, requestedMode) },
		"setfacl": func(path string) error { return unix.Setxattr(path, accessACLName, acl[:length], 0) },
	}
	paths := map[string]string{}
	for _, name := range []string{"chmod", "setfacl", "chown"} {
		testfs.WriteFile(t, cluster.GetMount(0, name), "")
		require.NoError(t, unix.Chown(cluster.GetMount(0, name), owner.uid, outsider.gid))
		paths[name] = getProcPath(testfs.OpenFile(t, cluster.GetMount(1, name), unix.O_PATH))
	}
	readMode := func(name string) uint32 {
		var status unix.Stat_t
		require.NoError(t, unix.Stat(cluster.GetMount(0, name), &status))
		return status.Mode &^ unix.S_IFMT
	}

	cluster.GetNode(1).Pause()
	err = unix.Chown(cluster.GetMount(0, "chown"), outsider.uid, outsider.gid)
	for name := range calls {
		err = errors.Join(err, unix.Chown(cluster.GetMount(0, name), owner.uid, owner.gid), unix.Chmod(cluster.GetMount(0, name), initialMode))
	}
	waitForFence(t, cluster)
	cluster.GetNode(1).Resume()
	require.NoError(t, err)
	testfs.WaitForService(t, cluster.GetMount(1))

	knownbug.ExpectViolation(t, "E49", "not permitted", outsider.runCall(func() error { return unix.Chmod(paths["chown"], 0o600) }))
	for name, call := range calls {
		t.Run(name, func(t *testing.T) {
			runAsOwner := func() error { return owner.runCall(func() error { return call(paths[name]) }) }
			var status unix.Statx_t
			require.NoError(t, unix.Statx(unix.AT_FDCWD, paths[name], unix.AT_STATX_DONT_SYNC, unix.STATX_BASIC_STATS, &status))
			require.EqualValues(t, outsider.gid, status.Gid, "the kernel must have the old group")
			require.ErrorIs(t, runAsOwner(), unix.EPERM)
			require.EqualValues(t, initialMode, readMode(name))

			require.NoError(t, unix.Statx(unix.AT_FDCWD, paths[name], 0, unix.STATX_BASIC_STATS, &status))
			require.NoError(t, runAsOwner())
			require.EqualValues(t, requestedMode, readMode(name))

			require.NoError(t, errors.Join(unix.Chown(cluster.GetMount(0, name), owner.uid, outsider.gid), unix.Chmod(cluster.GetMount(0, name), initialMode)))
			require.NoError(t, runAsOwner())
			require.EqualValues(t, requestedMode&^unix.S_ISGID, readMode(name), "a caller outside the current group loses the bit")
		})
	}
}
