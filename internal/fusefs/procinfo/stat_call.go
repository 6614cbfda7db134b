package procinfo

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// ReadStatAccessMode returns the access mode of the descriptor that a call of the stat family inspects. It returns unix.O_RDONLY
// if the call has a path, or the mode is unknown.
func (r *Reader) ReadStatAccessMode(call Call) int {
	descriptor := call.GetDescriptor()
	if argument, hasPath := call.GetPath(0); hasPath {
		if _, isEmpty := r.ReadPath(call.Thread, argument.Address, make([]byte, 1)); !isEmpty && argument.Address != 0 {
			return unix.O_RDONLY
		}
		descriptor = argument.Directory
	}
	flags, _ := r.readField(call.Thread, fmt.Sprint("fdinfo/", descriptor), "flags", "%o")
	return int(flags & unix.O_ACCMODE)
}
