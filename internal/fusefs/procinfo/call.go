package procinfo

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// Call is the system call in which a thread is blocked. It has what FUSE leaves out of a request.
type Call struct {
	Thread uint32
	// Number is one of unix.SYS_*, except for the calls of 32-bit programs that no user of this package tests for.
	Number    uint64
	Arguments [6]uint64
	Is32Bit   bool
}

// PathArgument is a path that a call resolves.
type PathArgument struct {
	// Directory is the descriptor at which a relative path starts, or unix.AT_FDCWD.
	Directory int
	// Address is for Reader.ReadPath.
	Address uint64
}

// GetPath returns the path at index among those that the call resolves, if it is a known one. A rename or link
// has its source at 0 and its target at 1. The content of a new symbolic link is not resolved.
func (c Call) GetPath(index int) (path PathArgument, exists bool) {
	positions := pathCalls[c.Number].paths
	if index >= len(positions) {
		return PathArgument{}, false
	}
	position := positions[index]
	path = PathArgument{unix.AT_FDCWD, c.Arguments[position.index]}
	if position.followsDirectory {
		path.Directory = int(int32(c.Arguments[position.index-1]))
	}
	return path, true
}

// WalksPath is false for a call that is not in pathCalls, or that may act on a descriptor.
func (c Call) WalksPath() bool {
	layout, isListed := pathCalls[c.Number]
	return isListed && c.Arguments[layout.paths[0].index] != 0 && (layout.flagsIndex == 0 || c.Arguments[layout.flagsIndex]&unix.AT_EMPTY_PATH == 0)
}

// getPathEffect returns mayReturnTimes unless WalksPath is true.
func (c Call) getPathEffect() pathEffect {
	if !c.WalksPath() {
		return mayReturnTimes
	}
	return pathCalls[c.Number].effect
}

// WalksPathWithoutTimes reports whether the call is on the allow list of those that resolve a path and return no
// timestamp to the program.
func (c Call) WalksPathWithoutTimes() bool { return c.getPathEffect() != mayReturnTimes }

// IsStat reports whether the call is of the stat family.
func (c Call) IsStat() bool {
	layout, isListed := pathCalls[c.Number]
	return c.Number == unix.SYS_FSTAT || (isListed && layout.effect == mayReturnTimes)
}

// IsRename reports whether the call is a rename.
func (c Call) IsRename() bool { return c.getPathEffect() == renamesEntry }

// IsRemoval reports whether the call is a rename, an rmdir or an unlink.
func (c Call) IsRemoval() bool { return c.IsRename() || c.getPathEffect() == removesEntry }

// MayCreate reports whether the call creates an inode if its path is absent. It does not read the flags of openat2.
func (c Call) MayCreate() bool {
	effect := c.getPathEffect()
	return effect == createsEntry || (effect == opensFile && c.Arguments[pathCalls[c.Number].paths[0].index+1]&unix.O_CREAT != 0)
}

// IsRenameWithoutReplacement reports whether the call is a rename with RENAME_NOREPLACE.
func (c Call) IsRenameWithoutReplacement() bool {
	return c.Number == unix.SYS_RENAMEAT2 && c.Arguments[4]&unix.RENAME_NOREPLACE != 0
}

// ChangesInode reports whether the call can change entries or attributes, for which the kernel locks an inode.
func (c Call) ChangesInode() bool {
	switch c.Number {
	case unix.SYS_FCHMOD, unix.SYS_FCHOWN, unix.SYS_FSETXATTR, unix.SYS_FREMOVEXATTR:
		return true
	}
	effect := pathCalls[c.Number].effect
	return c.MayCreate() || (effect != mayReturnTimes && effect != otherEffect && effect != opensFile)
}

// HasKnownPaths reports whether GetPath returns every path that the call resolves.
func (c Call) HasKnownPaths() bool {
	_, isListed := pathCalls[c.Number]
	return isListed || c.ChangesInode() || c.Number == unix.SYS_FSTAT || c.Number == unix.SYS_FCHDIR || c.Number == unix.SYS_FGETXATTR
}

// IsLink reports whether the call creates a hard link.
func (c Call) IsLink() bool { return c.getPathEffect() == linksEntry }

// SetsAttributesByPath reports whether the call is a chmod, chown, utimes or truncate of a path. The kernel
// repeats a call after ESTALE only if it has a path to walk again.
func (c Call) SetsAttributesByPath() bool { return c.getPathEffect() == setsAttributes }

// GetRequestedMode returns the mode argument of a call of the chmod family, and 0 for any other call.
func (c Call) GetRequestedMode() uint32 {
	const amd64Chmod, compatChmod, compatFchmod = 90, 15 | compatBit, 94 | compatBit
	switch {
	case c.Number == unix.SYS_FCHMODAT || c.Number == unix.SYS_FCHMODAT2:
		return uint32(c.Arguments[2])
	case c.Number == unix.SYS_FCHMOD || c.Number == compatChmod || c.Number == compatFchmod || (c.Number == amd64Chmod && runtime.GOARCH == "amd64"):
		return uint32(c.Arguments[1])
	}
	return 0
}

// ChangesXattrByPath reports whether the call sets or removes an extended attribute of a path.
func (c Call) ChangesXattrByPath() bool { return c.getPathEffect() == changesXattr }

// SetsProcessLock reports whether the call requests an fcntl lock for its process, and not for an open file description.
func (c Call) SetsProcessLock() bool {
	command := uint32(c.Arguments[1])
	return c.Number == unix.SYS_FCNTL && (command == unix.F_SETLK || command == unix.F_SETLKW)
}

// IsSplice reports whether the call copies between two descriptors.
func (c Call) IsSplice() bool {
	return c.Number == unix.SYS_SENDFILE || c.Number == unix.SYS_SPLICE || c.Number == unix.SYS_COPY_FILE_RANGE
}

// GetDescriptor returns the descriptor that a read or splice reads, or that a write writes.
func (c Call) GetDescriptor() int {
	if c.Number == unix.SYS_SENDFILE {
		return int(int32(c.Arguments[1]))
	}
	return int(int32(c.Arguments[0]))
}
