package membership

import (
	"context"

	"github.com/leasefs/leasefs/internal/wait"
)

// Retire ends the incarnation and gives up its disk access, but keeps it a member until Close or the end of ctx. Its advisory
// locks, pins and entries stay in force meanwhile, for the incarnation that names it as Config.Predecessor.
func (i *Incarnation) Retire(ctx context.Context) error {
	i.end()
	go wait.Repeat(ctx, HeartbeatInterval, func() {
		_ = renewLeases(ctx, i.Client, i.leases.list()...) // The successor's adoption fails after the revocation.
	})
	i.Committer.Wait()
	return i.Writer.Close()
}
