package retry

import (
	"context"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
)

// callIdentity tells a system call from the later ones of its thread, unless those have the same registers and paths.
// The zero value is that of an unknown call, and a path is "" if it is absent or unreadable.
type callIdentity struct {
	call    procinfo.Call
	isKnown bool
	paths   [2]string
}

func (t *Table) readCallIdentity(ctx context.Context, thread uint32) (identity callIdentity) {
	if identity.call, identity.isKnown = t.Proc.ReadCall(ctx, thread); !identity.isKnown {
		return callIdentity{}
	}
	buffer := make([]byte, unix.PathMax)
	for index := range identity.paths {
		if argument, exists := identity.call.GetPath(index); exists {
			path, _ := t.Proc.ReadPath(thread, argument.Address, buffer)
			identity.paths[index] = string(path)
		}
	}
	return identity
}

// differsFrom reports whether the two are known to be different calls.
func (i callIdentity) differsFrom(other callIdentity) bool {
	for index, path := range i.paths {
		if path != "" && other.paths[index] != "" && path != other.paths[index] {
			return true
		}
	}
	return i.isKnown && other.isKnown && i.call != other.call
}
