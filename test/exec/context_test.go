package exec

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/testfs"
)

// A process with a working channel changes what its paths mean, by system calls that the library does not see.
func TestCallsFollowChangesOfTheCaller(t *testing.T) {
	const user = 1001
	dropCapabilities := func(p process) {
		p.requireSystemCall(unix.SYS_CAPSET, text(encodeWords(unix.LINUX_CAPABILITY_VERSION_3, 0)), text(encodeWords(0, 0, 0, 0, 0, 0)))
	}
	changes := map[string]func(p process){
		"setuid":   func(p process) { p.becomeUser(user, user) },
		"seteuid":  func(p process) { p.requireSystemCall(unix.SYS_SETRESUID, integer(-1), integer(user), integer(-1)) },
		"setfsuid": func(p process) { p.requireSystemCall(unix.SYS_SETFSUID, integer(user)) },
		"capset":   dropCapabilities,
		"unshare":  func(p process) { p.requireSystemCall(unix.SYS_UNSHARE, integer(unix.CLONE_NEWUSER)) },
		"setuid in a child": func(p process) {
			p.callFunction("fork")
			p.becomeUser(user, user)
		},
	}
	outer := startFixture(t)
	private := filepath.Join(outer.local, "private")
	require.NoError(t, os.Mkdir(private, 0o700))
	testfs.WriteFile(t, private+"/file", "data")
	testfs.WriteFile(t, outer.local+"/public", "data")
	require.NoError(t, os.Chown(private, user+1, user+1))
	runCase := func(name string, testCase func(t *testing.T, p process)) {
		t.Run(name, func(t *testing.T) {
			f := *outer
			f.t = t
			p := f.startProcess()
			p.requireAnswer(unix.AT_FDCWD, private+"/file")
			testCase(t, p)
			require.NoError(t, p.Stop())
		})
	}
	for name, change := range changes {
		runCase(name, func(_ *testing.T, p process) {
			change(p)
			p.requireErrno(unix.EACCES, unix.AT_FDCWD, private+"/file")
			p.requireErrno(0, unix.AT_FDCWD, outer.local+"/public")
		})
	}
	runCase("saved user", func(_ *testing.T, p process) {
		p.requireSystemCall(unix.SYS_SETRESUID, integer(user), integer(user+1), integer(user+1))
		p.requireErrno(0, unix.AT_FDCWD, private+"/file")
		p.requireSystemCall(unix.SYS_SETRESUID, integer(-1), integer(user), integer(-1))
		p.requireErrno(unix.EACCES, unix.AT_FDCWD, private+"/file")
	})
	runCase("real user", func(t *testing.T, p process) {
		p.requireSystemCall(unix.SYS_SETRESUID, integer(user), integer(-1), integer(-1))
		p.requireAnswer(unix.AT_FDCWD, private+"/file")
		for _, name := range []string{"file", "absent"} {
			require.Equal(t, unix.EACCES, p.callFunction("access", text(private+"/"+name), integer(unix.F_OK)).Errno, name)
		}
	})
	runCase("unprivileged unshare", func(_ *testing.T, p process) {
		p.becomeUser(user, user)
		p.requireAnswer(unix.AT_FDCWD, outer.local+"/public")
		p.requireSystemCall(unix.SYS_UNSHARE, integer(unix.CLONE_NEWUSER))
		p.requireErrno(0, unix.AT_FDCWD, outer.local+"/public") // The owner is now the overflow user.
	})
	runCase("chroot", func(_ *testing.T, p process) {
		p.requireSystemCall(unix.SYS_CHDIR, text(private))
		p.requireSystemCall(unix.SYS_CHROOT, text("."))
		p.requireErrno(unix.ENOENT, unix.AT_FDCWD, private+"/file")
		p.requireErrno(unix.ENOENT, unix.AT_FDCWD, "../public")
		p.requireErrno(0, unix.AT_FDCWD, "file")
	})
	runCase("mount in another namespace", func(_ *testing.T, p process) {
		p.requireSystemCall(unix.SYS_UNSHARE, integer(unix.CLONE_NEWNS))
		p.requireSystemCall(unix.SYS_MOUNT, integer(0), text("/"), integer(0), integer(unix.MS_REC|unix.MS_PRIVATE))
		p.requireSystemCall(unix.SYS_MOUNT, text("none"), text(private), text("tmpfs"))
		p.requireErrno(unix.ENOENT, unix.AT_FDCWD, private+"/file")
	})
	runCase("mount below", func(t *testing.T, p process) {
		require.NoError(t, unix.Mount("none", private, "tmpfs", 0, ""))
		t.Cleanup(func() { _ = unix.Unmount(private, unix.MNT_DETACH) }) // It fails if the test has passed.
		p.requireErrno(unix.ENOENT, unix.AT_FDCWD, private+"/file")
		require.NoError(t, unix.Unmount(private, 0))
		p.requireAnswer(unix.AT_FDCWD, private+"/file")
	})
	runCase("bind mount with options", func(t *testing.T, p process) {
		bound := testfs.MakeDirectory(t, outer.directory+"/bound")
		require.NoError(t, os.Symlink("file", private+"/link"))
		require.NoError(t, os.Chmod(private+"/file", 0o755))
		require.NoError(t, unix.Mount(private, bound, "", unix.MS_BIND, ""))
		t.Cleanup(func() { require.NoError(t, unix.Unmount(bound, unix.MNT_DETACH)) })
		directory := p.openDirectory(bound)
		p.requireAnswer(directory, "link")
		require.NoError(t, unix.Mount("", bound, "", unix.MS_BIND|unix.MS_REMOUNT|unix.MS_NOEXEC|unix.MS_NOSYMFOLLOW, ""))
		p.requireErrno(unix.ELOOP, directory, "link")
		require.Equal(t, unix.EACCES, p.callFunction("faccessat", integer(directory), text("file"), integer(unix.X_OK), integer(0)).Errno)
	})
	runCase("closed descriptors", func(t *testing.T, p process) {
		require.Equal(t, 3, p.openDirectory(private), "the library must keep no descriptor")
		p.requireAnswer(3, "file")
		p.requireSystemCall(unix.SYS_CLOSE, integer(3))
		p.requireErrno(unix.EBADF, 3, "file")
	})
	runCase("resource limits", func(_ *testing.T, p process) {
		for _, resource := range []int{unix.RLIMIT_NOFILE, unix.RLIMIT_FSIZE} {
			p.callFunction("fork")
			p.requireSystemCall(unix.SYS_PRLIMIT64, integer(0), integer(resource), text(encodeWords(0, 0, 0, 0)), integer(0))
			p.requireErrno(0, unix.AT_FDCWD, private+"/file")
			p.callFunction("_exit", integer(0))
		}
	})
}
