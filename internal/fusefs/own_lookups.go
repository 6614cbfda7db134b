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
//
// It also ends every other request of the walker. The next incarnation starts only after the withdrawal of all grants, which
// waits for the end of their walks, so no walk may wait for that incarnation. The permission checks of a
// dentryExchange hold locks too.
func (s *Server) interruptOwnLookups(ctx context.Context) {
	for wait.Sleep(ctx, ownLookupPollInterval) == nil {
		if s.operations.fs.CheckHealth() != nil {
			s.device.InterruptMatching(func(opcode, thread uint32) bool {
				return s.IsWalker(thread) || s.operations.findExchange(thread) != nil || opcode == transport.OpLookup && dcache.IsOwnThread(thread)
			})
		}
	}
}
