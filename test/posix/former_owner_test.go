package posix

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/testfs"
)

// raiseCapability restores one of the capabilities that setfsuid(2) has taken from the calling thread.
func raiseCapability(capability uint) error {
	var sets [2]unix.CapUserData
	header := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}
	if err := unix.Capget(&header, &sets[0]); err != nil {
		return err
	}
	sets[0].Effective |= 1 << capability
	return unix.Capset(&header, &sets[0])
}

// chmodInUserNamespace changes the mode of file with all capabilities in a new user namespace, which maps userCount
// users from owner upward. It returns the errno of the call.
func chmodInUserNamespace(t *testing.T, file *os.File, userCount int) unix.Errno {
	// chmod(1) would refresh the kernel's attributes with a stat.
	command := exec.CommandContext(t.Context(), "perl", "-e", `chmod(0777, "/proc/self/fd/3") or exit $!`)
	command.ExtraFiles = []*os.File{file}
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  unix.CLONE_NEWUSER,
		UidMappings: []syscall.SysProcIDMap{{HostID: owner.uid, Size: userCount}},
		GidMappings: []syscall.SysProcIDMap{{HostID: owner.gid, Size: userCount}},
		Credential:  &syscall.Credential{NoSetGroups: true},
	}
	require.NoError(t, command.Start())
	_ = command.Wait() // The exit code is the result.
	return unix.Errno(command.ProcessState.ExitCode())
}

var accessModes = map[string]int{"write-only": unix.O_WRONLY, "read-only": unix.O_RDONLY}

// These calls need no lookup, so they send no request before the kernel has checked its own copy of the owner.
func TestFormerOwnerNeedsACapabilityToChangeAnOpenFile(t *testing.T) {
	const aclName = "system.posix_acl_access"
	const aclOfMode777 = "\x02\x00\x00\x00" + "\x01\x00\x07\x00\xff\xff\xff\xff" + "\x04\x00\x07\x00\xff\xff\xff\xff" + "\x20\x00\x07\x00\xff\xff\xff\xff"
	testfs.SkipUnlessRoot(t)
	suite := testfs.NewSuite(t, 2)
	for name, testCase := range map[string]struct {
		capability uint
		change     func(descriptor int) error
	}{
		"fchmod":     {unix.CAP_FOWNER, func(descriptor int) error { return unix.Fchmod(descriptor, 0o4777) }},
		"fchown":     {unix.CAP_CHOWN, func(descriptor int) error { return unix.Fchown(descriptor, owner.uid, -1) }},
		"set ACL":    {unix.CAP_FOWNER, func(descriptor int) error { return unix.Fsetxattr(descriptor, aclName, []byte(aclOfMode777), 0) }},
		"remove ACL": {unix.CAP_FOWNER, func(descriptor int) error { return unix.Fremovexattr(descriptor, aclName) }},
		"futimes":    {unix.CAP_FOWNER, func(descriptor int) error { return unix.Futimes(descriptor, make([]unix.Timeval, 2)) }},
	} {
		for accessMode, flags := range accessModes {
			suite.Run(name+", "+accessMode, func(t *testing.T, a, b string) {
				file := testfs.OpenFile(t, a+"/f", unix.O_CREAT|flags)
				require.NoError(t, file.Chown(owner.uid, owner.gid))
				require.NoError(t, unix.Chown(b+"/f", outsider.uid, outsider.gid))
				expected := testfs.GetStat(t, b+"/f")

				require.ErrorIs(t, owner.runCall(func() error { return testCase.change(int(file.Fd())) }), unix.EPERM)
				require.Equal(t, expected, testfs.GetStat(t, b+"/f"))
				require.NoError(t, owner.runCall(func() error {
					if err := raiseCapability(testCase.capability); err != nil {
						return err
					}
					return testCase.change(int(file.Fd()))
				}))
			})
		}
	}

	suite.Run("a capability counts only in a user namespace that maps the new owner", func(t *testing.T, a, b string) {
		file := testfs.OpenFile(t, a+"/f", unix.O_CREAT|unix.O_WRONLY)
		require.NoError(t, file.Chown(owner.uid, owner.gid))
		require.NoError(t, unix.Chown(b+"/f", member.uid, member.gid))
		expected := testfs.GetStat(t, b+"/f")

		require.Equal(t, unix.EPERM, chmodInUserNamespace(t, file, 1))
		require.Equal(t, expected, testfs.GetStat(t, b+"/f"))
		require.Zero(t, chmodInUserNamespace(t, file, 2))
		requireMode(t, b+"/f", 0o777)
	})

	suite.Run("fchmod after a buffered write", func(t *testing.T, a, b string) {
		file := testfs.OpenFile(t, a+"/f", unix.O_CREAT|unix.O_WRONLY)
		require.NoError(t, file.Chown(owner.uid, owner.gid))
		require.NoError(t, unix.Chown(b+"/f", outsider.uid, outsider.gid))
		require.ErrorIs(t, owner.runCall(func() error {
			if _, err := file.WriteString("data"); err != nil {
				return err
			}
			return file.Chmod(0o777)
		}), unix.EPERM)
		require.NoError(t, file.Close())
		testfs.RequireContent(t, b+"/f", "data")
	})
}

func TestFormerOwnerIsRefusedWithoutEvidenceOfACapability(t *testing.T) {
	testfs.SkipUnlessRoot(t)
	suite := testfs.NewSuite(t, 2)
	for name, flags := range accessModes {
		suite.Run(name, func(t *testing.T, a, b string) {
			file := testfs.OpenFile(t, a+"/f", unix.O_CREAT|flags)
			require.NoError(t, file.Chown(owner.uid, owner.gid))
			require.NoError(t, owner.runCall(func() error { return file.Chmod(0o600) }))
			require.NoError(t, unix.Chown(b+"/f", outsider.uid, outsider.gid))
			require.ErrorIs(t, owner.runCall(func() error { return file.Chmod(0o777) }), unix.EPERM)
			requireMode(t, b+"/f", 0o600)
		})
	}
}
