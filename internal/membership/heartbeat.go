package membership

import (
	"context"
	"errors"
	"log/slog"
	"slices"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

// A listing of the silent members in each heartbeat costs nodes times silent members, for the whole grace. So while many are silent and
// nothing changes, a member outside the oldest only counts them in one heartbeat for each silencesPerSkip, up to maxSkippedListings.
const silencesPerSkip, maxSkippedListings = 16, 7

func countSkippedListings(rank int32, previous, current []kv.Pair) int32 {
	isSettled := slices.EqualFunc(previous, current, func(x, y kv.Pair) bool { return x.ModRevision == y.ModRevision && meta.IsSilenceConfirmed(y) })
	if rank < monitorCount || !isSettled {
		return 0
	}
	return int32(min(len(current)/silencesPerSkip, maxSkippedListings))
}

// sendHeartbeat gives up after ValidityWindow, because a later reply would not extend the validity, and
// the client's timeouts grow with each retry.
func (i *Incarnation) sendHeartbeat(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, ValidityWindow)
	defer cancel()
	for {
		if needsRepetition, err := i.tryExtendValidity(ctx); !needsRepetition || err != nil {
			return err
		}
	}
}

// tryExtendValidity reports whether it has deleted this member's silence key or resynced instead.
func (i *Incarnation) tryExtendValidity(ctx context.Context) (needsRepetition bool, err error) {
	aliveKey := meta.ClassAlive.Key(i.ID)
	sentAt := i.Now()
	known, skipsListing := *i.silences.Load(), i.listingSkipCount.Load() > 0
	queries := []kv.Query{
		kv.Get(aliveKey),
		{Span: kv.Span{Start: meta.ClassAlive.Key(), End: aliveKey}, Limit: monitorCount + len(known)},
		kv.List(meta.ClassSilence.Key()),
	}
	if skipsListing {
		queries[1], queries[2] = kv.Query{Span: meta.ClassSilence.GetSpan(), CountOnly: true}, kv.Get(meta.ClassSilence.Key(i.ID))
	}
	snapshot, err := i.Client.ReadAlone(ctx, queries...)
	if errors.Is(err, kv.ErrStoreRolledBack) || (err == nil && !snapshot.Results[0].GetFirst().Exists()) {
		slog.Error("this node's lease is gone; failing pending calls and dropping caches", "incarnation", i.ID, "error", err)
		i.end()
		return false, nil
	} else if err != nil {
		return false, err
	}
	silences := snapshot.Results[2].Pairs
	if !skipsListing {
		i.silences.Store(&silences)
	} else if i.listingSkipCount.Add(-1); snapshot.Results[1].Count != int64(len(known)) {
		i.listingSkipCount.Store(0)
	}
	if hasSilence(silences, i.ID) {
		return true, deleteSilence(ctx, i.Client, i.ID)
	} else if hasResynced, err := i.resyncIfDue(ctx, snapshot.Results[0].GetFirst()); hasResynced || err != nil {
		return ctx.Err() == nil, err
	}
	if now, previous := i.Now(), i.GetValidUntil(); previous != 0 && now > previous {
		outage := now - previous + ValidityWindow
		i.reconnectDeadline.Store(max(i.reconnectDeadline.Load(), int64(now+min(outage/2, maxReconnectTime))))
	}
	i.skip.validRevision = snapshot.Revision
	i.validUntil.Store(int64(sentAt + ValidityWindow))
	renewed := make(chan struct{})
	close(*i.renewed.Swap(&renewed))
	if !skipsListing {
		i.rank.Store(getRank(snapshot.Results[1], silences))
		i.listingSkipCount.Store(countSkippedListings(i.rank.Load(), known, silences))
	}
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
