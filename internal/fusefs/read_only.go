package fusefs

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/dcache"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
)

// The option ro is only an attribute of the mount, which a bind mount can clear. So the node refuses changes itself.

// ApplyReadOnlyOption must follow Mount, with the same options, and precede Serve.
func (s *Server) ApplyReadOnlyOption(options []string) {
	s.state.SetReadOnly(transport.GetMountAttributes(options)&unix.MOUNT_ATTR_RDONLY != 0)
}

// isRefusedAsReadOnly reports whether r must get EROFS.
func (s *Server) isRefusedAsReadOnly(r transport.Request) bool {
	if s.state == nil || !s.state.IsReadOnly() {
		return false
	}
	header := r.GetHeader()
	isWritableOpen := header.Opcode == transport.OpOpen && transport.CastPrefix[fuse.OpenIn](r).Flags&unix.O_ACCMODE != unix.O_RDONLY
	return (isChange(r) || isWritableOpen || header.Opcode == transport.OpTemporaryFile) && !dcache.IsOwnThread(header.Pid)
}
