package fusefs

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// The kernel repeats a call after ESTALE only if it has a path to walk again.

// setsAttributesByPath reports whether the call is a chmod, chown, utimes or truncate of a path.
func (c systemCall) setsAttributesByPath() bool {
	const amd64Chmod, amd64Chown, amd64Lchown, amd64Utime, amd64Utimes = 90, 92, 94, 132, 235
	// The fchmod of a 32-bit program has the number of lchown, but a descriptor in place of the address.
	const minAddress = 1 << 20
	switch c.number {
	case unix.SYS_FCHMODAT, unix.SYS_TRUNCATE:
		return true
	case unix.SYS_FCHMODAT2, unix.SYS_UTIMENSAT:
		return c.arguments[1] != 0 && c.arguments[3]&unix.AT_EMPTY_PATH == 0
	case unix.SYS_FCHOWNAT:
		return c.arguments[4]&unix.AT_EMPTY_PATH == 0
	case amd64Chmod, amd64Chown, amd64Lchown, amd64Utime, amd64Utimes:
		return runtime.GOARCH == "amd64" && c.arguments[0] >= minAddress
	}
	return false
}

// changesXattrByPath reports whether the call sets or removes an extended attribute of a path.
func (c systemCall) changesXattrByPath() bool {
	switch c.number {
	case unix.SYS_SETXATTR, unix.SYS_LSETXATTR, unix.SYS_REMOVEXATTR, unix.SYS_LREMOVEXATTR:
		return true
	}
	return false
}
