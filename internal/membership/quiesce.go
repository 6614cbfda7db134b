package membership

import (
	"context"

	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

const (
	// quiesceDelay is how long the nodes have to notice a pending fence and to finish their disk I/O.
	quiesceDelay = 3 * HeartbeatInterval
	// quiesceTimeout limits the time for which a slow or dead fencer stops the disk I/O of other nodes.
	quiesceTimeout = 3 * quiesceDelay
)

func getQuiescer(method fence.Method) (quiescer fence.Quiescer, isNeeded bool) {
	quiescer, isQuiescer := method.(fence.Quiescer)
	return quiescer, isQuiescer && quiescer.NeedsQuiescence()
}

// startQuiescing holds back this node's disk I/O during each pending fence, if the disk would abort it
// without a reply. The kernel would repeat that I/O only after its command timeout of 30 s.
func (i *Incarnation) startQuiescing() {
	quiescer, isNeeded := getQuiescer(i.Fence)
	if !isNeeded {
		return
	}
	var handledRevision int64
	i.Repeat("check for pending fences", HeartbeatInterval, func(ctx context.Context) error {
		snapshot, err := i.Client.ReadAlone(ctx, kv.Query{Span: kv.Prefix(meta.ClassPendingFence.Key()), KeysOnly: true})
		if err != nil {
			return err
		}
		previousRevision := handledRevision
		for _, pair := range snapshot.Results[0].Pairs {
			handledRevision = max(handledRevision, pair.ModRevision)
		}
		if handledRevision == previousRevision {
			return nil
		}
		return quiescer.RunQuiesced(func() error { return waitForAllFences(ctx, i.Client) })
	})
}

func waitForAllFences(ctx context.Context, client *kv.Client) error {
	ctx, cancel := context.WithTimeout(ctx, quiesceTimeout)
	defer cancel()
	return waitForMatchingFences(ctx, client, func(kv.Pair) bool { return true })
}
