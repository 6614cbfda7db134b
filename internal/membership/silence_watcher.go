package membership

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"log/slog"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// MinGrace and MaxGrace bound Config.Grace.
	MinGrace = leaseTTL
	MaxGrace = longLeaseTTL / 2
	// DefaultGrace outlasts a reboot of a switch, or the migration of a virtual machine.
	DefaultGrace = 2 * time.Minute

	// maxCheckGap limits the time that one check adds to a silence, because the store may have stalled since the previous one.
	maxCheckGap = 2 * HeartbeatInterval
	// watchedPeerCount is how many members with a fresh lease end a member's checks.
	watchedPeerCount = 2
	// minWatchPageSize covers the member itself, one silent peer and the fresh ones. The pages double up to maxWatchPageSize.
	minWatchPageSize = watchedPeerCount + 2
	maxWatchPageSize = 32
	// maxReconnectTime bounds the time that a member leaves to the others after an outage of its own.
	maxReconnectTime = 10 * time.Second
)

// silenceWatcher checks the leases of the next members in the cyclic order of their ids, up to watchedPeerCount fresh ones.
// So the nearest live members see any sequence of silent ones. Only the wait before a confirmation matters for safety.
type silenceWatcher struct {
	*Incarnation
	checkedAt, nextCheckAt time.Duration
	peers                  map[uint64]*silentPeer
}

// silentPeer is what successive checks have seen of a member whose lease is older than maxFreshAge.
type silentPeer struct {
	duration time.Duration
	// The silence key had revision at seenAt or earlier.
	revision int64
	seenAt   time.Duration
}

func (p *silentPeer) getConfirmationTime() time.Duration {
	return p.seenAt + ValidityWindow + clockRateMargin
}

// checkWhenDue judges no other member while this node may itself be the one that is cut off.
func (w *silenceWatcher) checkWhenDue(ctx context.Context) error {
	if err := wait.Sleep(ctx, w.nextCheckAt-w.Now()); err != nil {
		return err
	}
	w.Client.WaitForOtherPolls(ctx, HeartbeatInterval)
	w.nextCheckAt = w.Now() + w.Client.GetPollDelay(HeartbeatInterval)
	members, ages, err := w.listWatchedMembers(ctx)
	now := w.Now()
	if err != nil || now >= w.GetValidUntil() || now < time.Duration(w.reconnectDeadline.Load()) {
		return err
	}
	previous, elapsed := w.peers, min(now-w.checkedAt, maxCheckGap)
	w.peers, w.checkedAt = map[uint64]*silentPeer{}, now
	var updates errgroup.Group
	for index, member := range members {
		if ages[index] <= maxFreshAge {
			if !member.silence.Exists() {
				continue
			} else if fence.InspectLiveness(w.Fence, member.GetServerIdentity()).MayRejoin { // Otherwise an election of etcd has reset the age.
				updates.Go(func() error { return deleteSilence(ctx, w.Client, member.Incarnation) }) // The member may be unable to commit.
				continue
			}
		}
		peer := cmp.Or(previous[member.Incarnation], &silentPeer{duration: -elapsed})
		if peer.duration += elapsed; peer.revision != member.silence.ModRevision {
			peer.revision, peer.seenAt = member.silence.ModRevision, now
		}
		w.peers[member.Incarnation] = peer
		updates.Go(func() error { return w.advanceSilence(ctx, member, ages[index], peer) })
	}
	err = updates.Wait()
	for _, peer := range w.peers {
		if due := peer.getConfirmationTime(); peer.revision != 0 && due > now {
			w.nextCheckAt = min(w.nextCheckAt, due)
		}
	}
	return err
}

// advanceSilence takes the next step for a member whose lease has age.
func (w *silenceWatcher) advanceSilence(ctx context.Context, member Member, age time.Duration, peer *silentPeer) (err error) {
	switch grace := max(w.Grace, MinGrace); {
	case peer.duration >= grace-maxFreshAge-HeartbeatInterval && age > grace:
		slog.Warn("revoking a lease that is not renewed", "node", member.NodeName, "incarnation", member.Incarnation)
		return w.Client.RevokeLease(ctx, member.Lease)
	case !member.silence.Exists():
		peer.revision, err = storeSilence(ctx, w.Client, member, "")
		peer.seenAt = w.Now()
	case !meta.IsSilenceConfirmed(member.silence):
		if w.checkedAt < peer.getConfirmationTime() {
			return nil
		} else if _, err = storeSilence(ctx, w.Client, member, meta.ConfirmedSilence); err == nil {
			slog.Warn("a member is silent; it is fenced once another node needs what it holds", "node", member.NodeName, "incarnation", member.Incarnation, "grace", grace)
		}
	case !fence.InspectLiveness(w.Fence, member.GetServerIdentity()).MayRejoin:
		_, err = w.expireSilentMember(ctx, member.Incarnation, maxFreshAge, "its process has ended")
		return err
	}
	if errors.Is(err, kv.ErrStoreFull) {
		return nil // No fence could be recorded either.
	}
	return ignoreConflict(err)
}

// listWatchedMembers returns members that have their alive key, and the ages of their leases. It returns none if the nearest are
// fresh, or if this node's own lease is overdue, because the store is then the likely cause.
func (w *silenceWatcher) listWatchedMembers(ctx context.Context) (watched []Member, ages []time.Duration, err error) {
	if areFresh, err := w.areNearestFresh(ctx); areFresh || err != nil {
		return nil, nil, err
	}
	freshCount, isOwnLeaseFresh := 0, false
	for page, err := range w.scanMembersFromSelf(ctx) {
		if err != nil {
			return nil, nil, err
		}
		page = slices.DeleteFunc(page, func(member Member) bool { return !member.IsAlive || !member.HasLongLease })
		pageAges, err := readLeaseAges(ctx, w.Client, page)
		if err != nil {
			return nil, nil, err
		}
		for index, age := range pageAges {
			if page[index].Incarnation == w.ID {
				isOwnLeaseFresh = age <= maxFreshAge
			} else if watched, ages = append(watched, page[index]), append(ages, age); age <= maxFreshAge {
				freshCount++
			}
			if !isOwnLeaseFresh {
				return nil, nil, nil
			} else if freshCount == watchedPeerCount {
				return watched, ages, nil
			}
		}
	}
	return watched, ages, nil
}

// scanMembersFromSelf yields pages of the members in the cyclic order of their ids. A listing of all would cost nodes times silent members.
func (w *silenceWatcher) scanMembersFromSelf(ctx context.Context) iter.Seq2[[]Member, error] {
	return func(yield func([]Member, error) bool) {
		pageSize := minWatchPageSize
		for _, ids := range []struct{ first, end uint64 }{{w.ID, math.MaxUint64}, {0, w.ID}} {
			for ; ids.first < ids.end; pageSize = min(2*pageSize, maxWatchPageSize) {
				page, nextID, err := readMemberPage(ctx, w.Client, ids.first, ids.end, pageSize)
				if !yield(page, err) || err != nil {
					return
				}
				ids.first = nextID
			}
		}
	}
}

// areNearestFresh reports whether the next watchedPeerCount members have fresh long leases and no silence key.
func (w *silenceWatcher) areNearestFresh(ctx context.Context) (bool, error) {
	all := meta.ClassMember.GetSpan()
	snapshot, err := w.Client.ReadAlone(ctx,
		kv.Query{Span: kv.Span{Start: meta.ClassMember.Key(w.ID + 1), End: all.End}, Limit: watchedPeerCount},
		kv.Query{Span: kv.Span{Start: all.Start, End: meta.ClassMember.Key(w.ID)}, Limit: watchedPeerCount},
	)
	if err != nil {
		return false, err
	}
	pairs, silences := slices.Concat(snapshot.Results[0].Pairs, snapshot.Results[1].Pairs), *w.silences.Load()
	var nearest []Member
	for _, pair := range pairs[:min(len(pairs), watchedPeerCount)] {
		peer, err := meta.DecodeMember(pair)
		if err != nil || !peer.HasLongLease || hasSilence(silences, peer.Incarnation) {
			return false, err
		}
		nearest = append(nearest, Member{Member: peer})
	}
	ages, err := readLeaseAges(ctx, w.Client, nearest)
	return err == nil && !slices.ContainsFunc(ages, func(age time.Duration) bool { return age > maxFreshAge }), err
}

func hasSilence(silences []kv.Pair, id uint64) bool {
	return slices.ContainsFunc(silences, func(pair kv.Pair) bool { return meta.GetKeyNumber(pair.Key, 0) == id })
}
