package membership

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// etcd counts its own stall against each lease, and expires all of them before a node can renew. So a member takes a
// long lease there, and its peers revoke that after leaseTTL without a renewal. Safety does not depend on when a lease ends.
const (
	longLeaseTTL = time.Hour
	// maxFreshAge is the highest age of a lease that is renewed in each HeartbeatInterval.
	maxFreshAge = time.Second
	// minOverdueDuration is how long a peer must have seen a lease overdue. A live node has that long to renew after a stall.
	minOverdueDuration = leaseTTL - maxFreshAge - HeartbeatInterval
	// maxCheckGap limits the time that one check adds, because the store may have stalled since the previous one.
	maxCheckGap = 2 * HeartbeatInterval
	// watchedPeerCount is how many of the next members each member checks while their leases are fresh.
	watchedPeerCount    = 2
	leaseAgeConcurrency = 16
)

// needsLongLease follows the peers, because only a member with a long lease revokes those of others.
func needsLongLease(client *kv.Client, peers []Member) bool {
	if slices.ContainsFunc(peers, func(peer Member) bool { return peer.HasLongLease }) {
		return true
	}
	return client.ExpiresLeasesInStalls() && !slices.ContainsFunc(peers, func(peer Member) bool { return peer.IsAlive && peer.HasMarker })
}

func (s *leaseSet) getTTL() time.Duration {
	if s.isLong {
		return longLeaseTTL
	}
	return leaseTTL
}

// readLeaseAges returns the age of each member's lease, or 0 if that is not a long one.
func readLeaseAges(ctx context.Context, client *kv.Client, members []Member) ([]time.Duration, error) {
	ages := make([]time.Duration, len(members))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(leaseAgeConcurrency)
	for index, member := range members {
		if member.HasLongLease {
			group.Go(func() (err error) {
				ages[index], err = client.ReadLeaseAge(ctx, member.Lease)
				return err
			})
		}
	}
	return ages, group.Wait()
}

// ReadIsAlive returns the current Member.IsAlive of incarnation id.
func ReadIsAlive(ctx context.Context, client *kv.Client, id uint64) (bool, error) {
	members, err := readMembers(ctx, client, id)
	if err == nil {
		err = markExpiredMembers(ctx, client, members)
	}
	return len(members) > 0 && members[0].IsAlive, err
}

// markExpiredMembers clears IsAlive where a long lease is older than leaseTTL, because no peer may be left to revoke it.
func markExpiredMembers(ctx context.Context, client *kv.Client, members []Member) error {
	ages, err := readLeaseAges(ctx, client, members)
	for index, age := range ages {
		members[index].IsAlive = members[index].IsAlive && age <= leaseTTL
	}
	return err
}

// leaseWatcher revokes the long leases that are no longer renewed. It checks the next members in the cyclic order of
// their ids, and all members if one of those is overdue. So the nearest live member sees any sequence of dead ones.
type leaseWatcher struct {
	*Incarnation
	checkedAt time.Duration
	// overdueDurations has the time for which successive checks have found each lease older than maxFreshAge.
	overdueDurations map[int64]time.Duration
}

func (w *leaseWatcher) revokeExpiredLeases(ctx context.Context) error {
	members, err := w.listCandidates(ctx)
	if err != nil {
		return err
	}
	ages, err := readLeaseAges(ctx, w.Client, members)
	if err != nil {
		return err
	}
	previous, now := w.overdueDurations, w.Now()
	elapsed := min(now-w.checkedAt, maxCheckGap)
	w.overdueDurations, w.checkedAt = map[int64]time.Duration{}, now
	var revocations errgroup.Group
	for index, member := range members {
		if !member.IsAlive || member.Incarnation == w.ID || ages[index] <= maxFreshAge {
			continue
		}
		duration, wasOverdue := previous[member.Lease]
		if wasOverdue {
			duration += elapsed
		}
		if w.overdueDurations[member.Lease] = duration; duration >= minOverdueDuration && ages[index] > leaseTTL {
			slog.Warn("revoking a lease that is not renewed", "node", member.NodeName, "incarnation", member.Incarnation)
			revocations.Go(func() error { return w.Client.RevokeLease(ctx, member.Lease) })
		}
	}
	return revocations.Wait()
}

// listCandidates returns all members, or none if the next watchedPeerCount have fresh long leases.
func (w *leaseWatcher) listCandidates(ctx context.Context) ([]Member, error) {
	all := meta.ClassMember.GetSpan()
	snapshot, err := w.Client.ReadAlone(ctx,
		kv.Query{Span: kv.Span{Start: meta.ClassMember.Key(w.ID + 1), End: all.End}, Limit: watchedPeerCount},
		kv.Query{Span: kv.Span{Start: all.Start, End: meta.ClassMember.Key(w.ID)}, Limit: watchedPeerCount},
	)
	if err != nil {
		return nil, err
	}
	pairs := slices.Concat(snapshot.Results[0].Pairs, snapshot.Results[1].Pairs)
	for _, pair := range pairs[:min(len(pairs), watchedPeerCount)] {
		peer, err := meta.DecodeMember(pair)
		if err != nil {
			return nil, err
		}
		if age, err := w.Client.ReadLeaseAge(ctx, peer.Lease); err != nil {
			return nil, err
		} else if age > maxFreshAge || !peer.HasLongLease {
			return readMembers(ctx, w.Client)
		}
	}
	return nil, nil
}
