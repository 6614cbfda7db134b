package fusefs

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"

	"golang.org/x/sys/unix"
)

const fileSystemName = "leasefs"

// mountFlags has, for each generic option, its flag and whether it sets or clears it.
var mountFlags = map[string]struct {
	flag  uintptr
	isSet bool
}{
	"ro": {unix.MS_RDONLY, true}, "rw": {unix.MS_RDONLY, false},
	"nosuid": {unix.MS_NOSUID, true}, "suid": {unix.MS_NOSUID, false},
	"nodev": {unix.MS_NODEV, true}, "dev": {unix.MS_NODEV, false},
	"noexec": {unix.MS_NOEXEC, true}, "exec": {unix.MS_NOEXEC, false},
	"sync": {unix.MS_SYNCHRONOUS, true}, "async": {unix.MS_SYNCHRONOUS, false},
	"noatime": {unix.MS_NOATIME, true}, "relatime": {},
}

// mount returns the descriptor of a new FUSE connection. The defaults are nosuid and nodev.
func mount(source, mountPoint string, options []string) (int, error) {
	flags := uintptr(unix.MS_NOSUID | unix.MS_NODEV)
	// The deferred create relies on default_permissions; see operations.Create.
	fuseOptions := []string{"default_permissions", fmt.Sprintf("max_read=%d", maxTransferBytes)}
	var genericOptions []string
	for _, option := range options {
		switch generic, isGeneric := mountFlags[option]; {
		case option == "allow_other":
			fuseOptions = append(fuseOptions, option)
		case !isGeneric:
			return 0, fmt.Errorf("unknown mount option %q", option)
		case generic.isSet:
			flags, genericOptions = flags|generic.flag, append(genericOptions, option)
		case generic.flag != 0:
			flags, genericOptions = flags&^generic.flag, append(genericOptions, option)
		}
	}
	if os.Geteuid() != 0 {
		escapedSource := strings.NewReplacer(`\`, `\\`, `,`, `\,`).Replace(source)
		return mountWithHelper(mountPoint, append(append(fuseOptions, genericOptions...), "subtype="+fileSystemName, "fsname="+escapedSource))
	}
	descriptor, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, fmt.Errorf("open /dev/fuse: %w", err)
	}
	data := fmt.Sprintf("fd=%d,rootmode=%o,user_id=0,group_id=%d,%s", descriptor, unix.S_IFDIR, os.Getegid(), strings.Join(fuseOptions, ","))
	if err := unix.Mount(source, mountPoint, "fuse."+fileSystemName, flags, data); err != nil {
		return 0, errors.Join(err, unix.Close(descriptor))
	}
	return descriptor, nil
}

// mountWithHelper has the setuid program fusermount3 mount, and receives the descriptor from it.
func mountWithHelper(mountPoint string, options []string) (int, error) {
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(sockets[0])
	helperSocket := os.NewFile(uintptr(sockets[1]), "fusermount3 socket")
	helper := exec.Command("fusermount3", "-o", strings.Join(options, ","), "--", mountPoint) //nolint:noctx // It does not block.
	helper.Env, helper.ExtraFiles = []string{"_FUSE_COMMFD=3"}, []*os.File{helperSocket}
	if err := errors.Join(runHelper(helper), helperSocket.Close()); err != nil {
		return 0, err
	}
	control := make([]byte, unix.CmsgSpace(4))
	_, controlLength, _, _, err := unix.Recvmsg(sockets[0], make([]byte, 1), control, unix.MSG_CMSG_CLOEXEC)
	if err != nil {
		return 0, err
	}
	if messages, _ := unix.ParseSocketControlMessage(control[:controlLength]); len(messages) == 1 {
		if descriptors, _ := unix.ParseUnixRights(&messages[0]); len(descriptors) == 1 {
			return descriptors[0], nil
		}
	}
	return 0, errors.New("fusermount3 sent no descriptor")
}

func runHelper(helper *exec.Cmd) error {
	if output, err := helper.CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, strings.TrimSpace(string(output)))
	}
	return nil
}

func unmount(mountPoint string) error {
	if os.Geteuid() != 0 {
		return runHelper(exec.Command("fusermount3", "-u", "-z", "--", mountPoint)) //nolint:noctx // A lazy unmount does not block.
	}
	return unix.Unmount(mountPoint, unix.MNT_DETACH)
}
