package kv

import (
	"context"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/metrics"
)

// Follow reports every key that exists under prefix, at least once and possibly concurrently, until
// ctx ends. A watch makes reports prompt, but they do not depend on it: the prefix is read every
// interval, and the watch restarts from that read when it has ended or missed a key.
func (c *Client) Follow(ctx context.Context, prefix string, interval time.Duration, report func(Pair)) {
	var current *watch
	var previousRevision int64
	c.Repeat(ctx, interval, func() {
		if current != nil && hook.IsSet(hook.SkipWatchResync) {
			return
		}
		snapshot, err := c.Read(ctx, List(prefix))
		if err != nil {
			return
		}
		isStalled := false
		for _, pair := range snapshot.Results[0].Pairs {
			report(pair)
			isStalled = isStalled || (current != nil && pair.ModRevision > current.revision.Load())
		}
		if current == nil || current.lifetime.Err() != nil || (isStalled && current.revision.Load() <= previousRevision) {
			if current != nil {
				current.stop()
			}
			current = c.startWatch(ctx, prefix, snapshot.Revision, report)
		}
		previousRevision = snapshot.Revision
	})
}

type watch struct {
	lifetime context.Context
	stop     context.CancelFunc
	// revision is that of the last delivered event, or of the read that the watch continues.
	revision atomic.Int64
}

func (c *Client) startWatch(ctx context.Context, prefix string, revision int64, report func(Pair)) *watch {
	w := &watch{}
	w.lifetime, w.stop = context.WithCancel(ctx)
	w.revision.Store(revision)
	span := Prefix(c.prefix + prefix)
	go func() {
		defer w.stop()
		_ = c.backend.WatchPuts(w.lifetime, []byte(span.Start), []byte(span.End), revision+1, func(stored *mvccpb.KeyValue) {
			metrics.WatchEvents.Inc()
			w.revision.Store(stored.GetModRevision())
			report(Pair{string(stored.GetKey()[len(c.prefix):]), stored.GetValue(), stored.GetCreateRevision(), stored.GetModRevision()})
		})
	}()
	return w
}
