package membership

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

const (
	// SilentPollInterval is the time between two checks of a wait for a silent member.
	SilentPollInterval = HeartbeatInterval / 8
	// takeoverAge is the age from which a lease ends for a waiting call.
	takeoverAge = leaseTTL
	// blockerBatchSize is how many blockers a wait checks in each SilentPollInterval, and how many leases it ends at once.
	blockerBatchSize = 16
)

// ErrSilentBlocker ends a wait of WithoutExpiry. Its task must be repeated later.
var ErrSilentBlocker = errors.New("a background task would wait for a silent member")

type withoutExpiryKey struct{}

// WithoutExpiry returns the context of a background task that is not worth the fence of a paused member.
func WithoutExpiry(ctx context.Context) context.Context {
	return context.WithValue(ctx, withoutExpiryKey{}, true)
}

// AllowsExpiry reports false for a context of WithoutExpiry.
func AllowsExpiry(ctx context.Context) bool { return ctx.Value(withoutExpiryKey{}) == nil }

// GetSilentPollInterval returns the time between two checks of a wait for blockerCount members, of which one is silent.
func GetSilentPollInterval(blockerCount int) time.Duration {
	return min(SilentPollInterval*time.Duration(1+blockerCount/blockerBatchSize), HeartbeatInterval)
}

// CheckBlockers is IsRevoked for the members whose locks or acknowledgements a call waits for, and the call must need all of them.
// It ends the leases of those whose silence is confirmed. hasSilent means that the wait may soon end without a wake-up.
// Unless ctx AllowsExpiry, it returns ErrSilentBlocker instead.
func (i *Incarnation) CheckBlockers(ctx context.Context, ids ...uint64) (hasSilent bool, err error) {
	_, hasSilent, err = i.CheckFollowers(ctx, ids, nil)
	return hasSilent, err
}

// CheckFollowers is CheckBlockers, but skips those of ids that are in followers instead of ending their leases, if they can resync.
// skips has those that a read has found skipped. It began after the call, and a new skip is in the result of the next call.
func (i *Incarnation) CheckFollowers(ctx context.Context, ids, followers []uint64) (skips []Skip, hasSilent bool, err error) {
	ids = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(ids))), func(id uint64) bool { return id == i.ID || i.revoked.contains(id) })
	const queriesPerID = 3
	var confirmedIDs []uint64
	for batch := range slices.Chunk(ids, kv.MaxWidth/queriesPerID) {
		var queries []kv.Query
		for _, id := range batch {
			queries = append(queries, kv.Query{Span: kv.Key(meta.ClassMember.Key(id)), KeysOnly: true}, kv.Get(meta.ClassAlive.Key(id)), kv.Get(meta.ClassSilence.Key(id)))
		}
		snapshot, err := i.Client.Read(ctx, queries...)
		if err != nil {
			return nil, false, err
		}
		for index, id := range batch {
			results := snapshot.Results[index*queriesPerID:]
			if member, alive, silence := results[0].GetFirst(), results[1].GetFirst(), results[2].GetFirst(); !member.Exists() {
				i.revoked.add(id)
			} else if string(alive.Value) == meta.SkippedMember && slices.Contains(followers, id) {
				skips = append(skips, Skip{alive})
			} else if hasSilent = hasSilent || silence.Exists(); alive.Exists() && meta.IsSilenceConfirmed(silence) {
				confirmedIDs = append(confirmedIDs, id)
			}
		}
	}
	if hasSilent && !AllowsExpiry(ctx) {
		return nil, true, ErrSilentBlocker
	}
	return skips, hasSilent, i.expireBlockers(ctx, confirmedIDs, followers)
}

// expireBlockers stops at a lease that is too recent, because the call has to wait for that member anyway. The random order lets
// the waiters of different nodes share the work.
func (i *Incarnation) expireBlockers(ctx context.Context, ids, followers []uint64) error {
	rand.Shuffle(len(ids), func(x, y int) { ids[x], ids[y] = ids[y], ids[x] })
	var hasRecentLease atomic.Bool
	for batchSize := 1; len(ids) > 0 && !hasRecentLease.Load(); batchSize = blockerBatchSize {
		var expiries errgroup.Group
		batch := ids[:min(batchSize, len(ids))]
		for _, id := range batch {
			expiries.Go(func() error {
				isTooEarly, err := i.resolveSilentMember(ctx, id, takeoverAge, slices.Contains(followers, id), "a call waits for it")
				hasRecentLease.CompareAndSwap(false, isTooEarly)
				return err
			})
		}
		if err := expiries.Wait(); err != nil {
			return err
		}
		ids = ids[len(batch):]
	}
	return nil
}
