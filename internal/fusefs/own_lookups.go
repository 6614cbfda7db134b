package fusefs

import (
	"context"
	"time"

	"github.com/leasefs/leasefs/internal/fusefs/dcache"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/wait"
)

const ownLookupPollInterval = 200 * time.Millisecond

// interruptOwnLookups ends the lookups of this process's threads while the node has no quorum. The kernel can hold a
// directory's lock during a LOOKUP, and no signal ends a program's wait for that lock. After EINTR it keeps its dentry.
func (s *Server) interruptOwnLookups(ctx context.Context) {
	for wait.Sleep(ctx, ownLookupPollInterval) == nil {
		if s.operations.fs.CheckHealth() != nil {
			s.device.InterruptMatching(func(opcode, thread uint32) bool { return opcode == transport.OpLookup && dcache.IsOwnThread(thread) })
		}
	}
}
