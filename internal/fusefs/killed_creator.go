package fusefs

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/fusefs/transport"
)

// noteKilledCreator treats a deferred create as an abandoned request if r releases its file before the outcome. The
// caller was then killed between the CREATE and the GETATTR, and the kernel is about to close its other files.
func (s *Server) noteKilledCreator(r transport.Request) {
	if r.GetHeader().Opcode != transport.OpRelease {
		return
	}
	if finished := s.operations.files.get(transport.CastPrefix[fuse.ReleaseIn](r).Fh).FindRunningCreation(); finished != nil {
		s.abandoned.add(finished)
	}
}
