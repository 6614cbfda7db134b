package pathcall

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/vfs"
)

// initialUserNamespace is the target of /proc/PID/ns/user in the namespace that maps every id to itself.
const initialUserNamespace = "user:[4026531837]"

// maxStatusBytes allows about 1,500 groups.
const maxStatusBytes = 16 << 10

// Thread is the sender of a FUSE request, as the kernel has identified it.
type Thread struct{ ID, UID, GID uint32 }

// credentials decide a caller's access.
type credentials struct {
	uid uint32
	// groups includes the primary group.
	groups []uint32
	// isPrivileged means CAP_DAC_OVERRIDE, which makes uid and groups irrelevant.
	isPrivileged bool
	// hasSELinuxPolicy means that the kernel answers for the security namespace itself.
	hasSELinuxPolicy bool
}

// mayAccess takes a combination of R_OK and X_OK.
func (c *credentials) mayAccess(file *vfs.Attributes, mode uint32) bool {
	if c.isPrivileged {
		return mode&unix.X_OK == 0 || isDirectory(file) || file.Mode&0o111 != 0
	}
	return file.GrantsAccess(c.uid, c.groups, false, mode)
}

// caller is a thread in the initial user namespace that no security module confines. It is of one of two kinds, for which isUnchanged
// costs far less than a read of its status:
//
//   - It has CAP_DAC_OVERRIDE, and so only that matters.
//   - It has one user id, one group id and no capability. It can then change its credentials only by entering a user namespace, or by
//     execve(2), which unmaps its channel.
type caller struct {
	credentials
	thread uint32
	// directory is /proc/TID, and never refers to a later thread with that id.
	directory int
	// namespaceLink is the link ns/user in directory, or -1.
	namespaceLink int
}

// openCaller requires that thread waits for the reply to its request.
func openCaller(thread Thread) (*caller, error) {
	directory, err := unix.Open("/proc/"+strconv.Itoa(int(thread.ID)), unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open /proc/%d: %w", thread.ID, err)
	}
	c := &caller{thread: thread.ID, directory: directory}
	if c.namespaceLink, err = unix.Openat(directory, "ns/user", unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0); err == nil {
		err = c.readCredentials(thread)
	}
	if err != nil {
		c.close()
		return nil, err
	}
	return c, nil
}

func (c *caller) close() { _, _ = unix.Close(c.directory), unix.Close(c.namespaceLink) } // Nothing was written.

func (c *caller) readCredentials(thread Thread) error {
	status, err := c.readFile("status")
	if err != nil {
		return err
	} else if c.credentials, err = parseCredentials(status, thread); err != nil {
		return err
	} else if !c.isUnchanged() {
		return errors.New("the thread is not in the initial user namespace, or cannot be inspected")
	}
	label, err := c.readFile("attr/current")
	if err != nil && !errors.Is(err, unix.EINVAL) && !errors.Is(err, unix.ENOENT) { // These mean that no module has labels.
		return err
	}
	label = strings.TrimRight(label, "\x00\n")
	// SELinux reports "kernel" until it has a policy.
	if c.hasSELinuxPolicy = strings.Contains(label, ":unconfined_t:"); !c.hasSELinuxPolicy && label != "" && label != "unconfined" && label != "kernel" {
		return fmt.Errorf("the thread has the security label %q, expected an unconfined one", label)
	}
	return nil
}

func (c *caller) readFile(name string) (string, error) {
	descriptor, err := unix.Openat(c.directory, name, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return "", &os.PathError{Op: "open", Path: name, Err: err}
	}
	file := os.NewFile(uintptr(descriptor), name)
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxStatusBytes))
	if len(content) == maxStatusBytes {
		return "", fmt.Errorf("%s has at least %d bytes", name, maxStatusBytes)
	}
	return string(content), err
}

// parseCredentials takes the content of /proc/TID/status. The kernel escapes line breaks in the thread's name.
func parseCredentials(status string, thread Thread) (credentials, error) {
	var parseErr error
	parseField := func(name string, base int) (values []uint64) {
		_, rest, exists := strings.Cut(status, "\n"+name+":")
		if !exists {
			parseErr = fmt.Errorf("the status has no field %s", name)
		}
		line, _, _ := strings.Cut(rest, "\n")
		for field := range strings.FieldsSeq(line) {
			value, err := strconv.ParseUint(field, base, 64)
			values, parseErr = append(values, value), errors.Join(parseErr, err)
		}
		return values
	}
	users, groups, otherGroups := parseField("Uid", 10), parseField("Gid", 10), parseField("Groups", 10)
	effective, permitted := parseField("CapEff", 16), parseField("CapPrm", 16)
	isOnly := func(values []uint64, expected uint32) bool {
		return slices.Equal(slices.Compact(values), []uint64{uint64(expected)})
	}
	switch {
	case parseErr != nil:
		return credentials{}, parseErr
	case len(effective) == 1 && effective[0]&(1<<unix.CAP_DAC_OVERRIDE) != 0:
		return credentials{uid: thread.UID, isPrivileged: true}, nil
	case !isOnly(users, thread.UID) || !isOnly(groups, thread.GID) || !isOnly(permitted, 0):
		return credentials{}, errors.New("the thread can change its credentials")
	}
	result := credentials{uid: thread.UID, groups: []uint32{thread.GID}}
	for _, group := range otherGroups {
		result.groups = append(result.groups, uint32(group))
	}
	return result, nil
}

var emptyPath byte

// isUnchanged reports whether the thread exists, and its credentials still apply.
func (c *caller) isUnchanged() bool {
	if c.isPrivileged {
		var sets [2]unix.CapUserData
		header := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3, Pid: int32(c.thread)}
		if unix.Capget(&header, &sets[0]) != nil || sets[0].Effective&(1<<unix.CAP_DAC_OVERRIDE) == 0 {
			return false
		}
	}
	// No thread can return to the initial namespace, so this also shows whose capabilities those were, and where they apply.
	var target [len(initialUserNamespace) + 1]byte
	length, _, errno := unix.Syscall6(unix.SYS_READLINKAT, uintptr(c.namespaceLink), uintptr(unsafe.Pointer(&emptyPath)),
		uintptr(unsafe.Pointer(&target)), uintptr(len(target)), 0, 0)
	return errno == 0 && string(target[:length]) == initialUserNamespace
}

func getDescriptorLink(descriptor int32) string {
	if descriptor == unix.AT_FDCWD {
		return "cwd"
	}
	return "fd/" + strconv.Itoa(int(descriptor))
}

// statWithoutRequest sends no request to a file system's daemon or server.
func statWithoutRequest(directory int, path string) (result unix.Statx_t, err error) {
	err = unix.Statx(directory, path, unix.AT_STATX_DONT_SYNC|unix.AT_EMPTY_PATH, unix.STATX_BASIC_STATS|unix.STATX_MNT_ID, &result)
	return result, err
}

func getDevice(file *unix.Statx_t) uint64 { return unix.Mkdev(file.Dev_major, file.Dev_minor) }

// findStart reports false unless the thread's descriptor is a directory on device.
func (c *caller) findStart(descriptor int32, device uint64) (_ start, isFound bool) {
	file, err := statWithoutRequest(c.directory, getDescriptorLink(descriptor))
	return start{inode: file.Ino, mountID: file.Mnt_id}, err == nil && getDevice(&file) == device && file.Mode&unix.S_IFMT == unix.S_IFDIR
}
