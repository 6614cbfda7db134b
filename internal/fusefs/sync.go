package fusefs

import "github.com/leasefs/leasefs/internal/fusefs/transport"

var _ transport.Syncer = (*Server)(nil)

// SyncAll implements transport.Syncer.
func (s *Server) SyncAll(cancel <-chan struct{}) error {
	return s.operations.fs.SyncAll(interruption(cancel))
}
