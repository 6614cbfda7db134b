package membership

import (
	"context"
	"errors"
	"log/slog"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

// sendHeartbeat gives up after ValidityWindow, because a later reply would not extend the validity, and
// the client's timeouts grow with each retry.
func (i *Incarnation) sendHeartbeat(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, ValidityWindow)
	defer cancel()
	for {
		if isSilent, err := i.tryExtendValidity(ctx); !isSilent {
			return err
		} else if err := deleteSilence(ctx, i.Client, i.ID); err != nil {
			return err
		}
	}
}

// tryExtendValidity reports whether it has found this member's silence key instead.
func (i *Incarnation) tryExtendValidity(ctx context.Context) (isSilent bool, err error) {
	aliveKey := meta.ClassAlive.Key(i.ID)
	sentAt := i.Now()
	snapshot, err := i.Client.ReadAlone(ctx,
		kv.Get(aliveKey),
		kv.Query{Span: kv.Span{Start: meta.ClassAlive.Key(), End: aliveKey}, Limit: monitorCount + len(*i.silences.Load())},
		kv.List(meta.ClassSilence.Key()),
	)
	if errors.Is(err, kv.ErrStoreRolledBack) || (err == nil && !snapshot.Results[0].GetFirst().Exists()) {
		slog.Error("this node's lease is gone; failing pending calls and dropping caches", "incarnation", i.ID, "error", err)
		i.end()
		return false, nil
	} else if err != nil {
		return false, err
	}
	silences := snapshot.Results[2].Pairs
	if i.silences.Store(&silences); hasSilence(silences, i.ID) {
		return true, nil
	}
	if now, previous := i.Now(), i.GetValidUntil(); previous != 0 && now > previous {
		outage := now - previous + ValidityWindow
		i.reconnectDeadline.Store(max(i.reconnectDeadline.Load(), int64(now+min(outage/2, maxReconnectTime))))
	}
	i.validUntil.Store(int64(sentAt + ValidityWindow))
	renewed := make(chan struct{})
	close(*i.renewed.Swap(&renewed))
	i.rank.Store(getRank(snapshot.Results[1], silences))
	wait.Signal(i.heartbeats)
	return false, nil
}

// getRank takes the alive keys of the older members.
func getRank(older kv.Result, silences []kv.Pair) (rank int32) {
	for _, pair := range older.Pairs {
		if !hasSilence(silences, meta.GetKeyNumber(pair.Key, 0)) {
			rank++
		}
	}
	if older.More {
		return monitorCount
	}
	return min(rank, monitorCount)
}
