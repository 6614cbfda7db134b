package procinfo

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// ReadStatDescriptor returns the descriptor that a call of the stat family inspects, unless it has a path.
func (r *Reader) ReadStatDescriptor(call Call) (descriptor int, hasDescriptor bool) {
	argument, hasPath := call.GetPath(0)
	if !hasPath {
		return call.GetDescriptor(), true
	}
	_, isEmpty := r.ReadPath(call.Thread, argument.Address, make([]byte, 1))
	return argument.Directory, isEmpty || argument.Address == 0
}

// ReadStatAccessMode returns the access mode of the descriptor that a call of the stat family inspects. It returns unix.O_RDONLY
// if the call has a path, or the mode is unknown.
func (r *Reader) ReadStatAccessMode(call Call) int {
	descriptor, hasDescriptor := r.ReadStatDescriptor(call)
	if !hasDescriptor {
		return unix.O_RDONLY
	}
	flags, _ := r.readField(call.Thread, fmt.Sprint("fdinfo/", descriptor), "flags", "%o")
	return int(flags & unix.O_ACCMODE)
}
