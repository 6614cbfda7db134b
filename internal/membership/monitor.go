package membership

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/metrics"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// monitorCount is how many of the oldest live members check for dead ones after every heartbeat.
	monitorCount = 3
	// takeoverDelay is how long a fencer has to record a fence before one more node starts its own.
	// It doubles with every second takeover, at most maxTakeoverDoublings times.
	takeoverDelay        = ValidityWindow * 3 / 2
	maxTakeoverDoublings = 3
	// failedTakeoverDelay leaves the next takeovers to nodes that check less often than the one that failed.
	failedTakeoverDelay = time.Minute
	fenceRetryInterval  = 2 * time.Second
)

// monitor finds members without a lease and decides which node fences them. Safety does not depend
// on that choice: concurrent fences are correct, but they disturb a real disk and prolong an overload.
//
// The coordinator fences every dead member at once, and retries until it succeeds. Any other node makes one
// attempt, and only if it wins a takeover, so the attempts per member do not grow with the node count.
// A check visits all members, so nodes outside the oldest monitorCount share about two checks in each
// heartbeat interval. They matter when none of the oldest can fence.
type monitor struct {
	*Incarnation
	// skipCount is the number of heartbeats until the next check by a node outside the oldest.
	skipCount int64
	// fencing has the ids of the members that this node is fencing, and awaited those of its pending takeovers.
	fencing, awaited idSet
}

// checkAfterHeartbeat waits for a successful heartbeat, and then checks the members if that is due. While one is silent, the
// coordinator checks more often, because a call waits from the end of that lease until the fence.
func (m *monitor) checkAfterHeartbeat(ctx context.Context) error {
	var poll <-chan time.Time
	if m.IsCoordinator() && len(*m.silences.Load()) > 0 && m.Now() < m.GetValidUntil() {
		poll = time.After(SilentPollInterval)
	}
	select {
	case <-poll:
	case <-m.heartbeats:
	case <-ctx.Done():
		return ctx.Err()
	}
	if m.skipCount--; m.skipCount >= 0 && m.rank.Load() >= monitorCount {
		metrics.DeadMembers.Set(0) // An outdated count would raise an alert.
		return nil
	}
	snapshot, err := m.Client.ReadAlone(ctx,
		kv.Query{Span: kv.Prefix(meta.ClassAlive.Key()), CountOnly: true},
		kv.Query{Span: kv.Prefix(meta.ClassMember.Key()), CountOnly: true},
	)
	if err != nil {
		return err
	}
	aliveCount, memberCount := snapshot.Results[0].Count, snapshot.Results[1].Count
	m.skipCount = rand.N(max(aliveCount, 1))
	m.Client.NoteMemberCount(memberCount)
	metrics.Members.Set(float64(memberCount))
	metrics.DeadMembers.Set(float64(memberCount - aliveCount))
	if memberCount > aliveCount {
		return m.startRecoveries(ctx)
	}
	return nil
}

// startRecoveries handles each member without a lease in the background. Close does not wait for
// that: a fence can block behind the victim's hung write.
func (m *monitor) startRecoveries(ctx context.Context) error {
	members, err := readMembers(ctx, m.Client)
	observedAt, isCoordinator := m.Now(), m.IsCoordinator()
	for _, member := range members {
		switch id := member.Incarnation; {
		case member.IsAlive || id == m.ID || m.IsKnownRevoked(id):
		case isCoordinator && m.fencing.add(id):
			go m.fenceUntilRevoked(ctx, member.Member, observedAt)
		case !isCoordinator && m.awaited.add(id):
			go m.takeOverFence(ctx, member.Member, observedAt)
		}
	}
	return err
}

func (m *monitor) fenceUntilRevoked(ctx context.Context, member meta.Member, observedAt time.Duration) {
	defer m.fencing.remove(member.Incarnation)
	for delay := time.Duration(0); wait.Sleep(ctx, delay) == nil; delay = fenceRetryInterval {
		if m.fenceUnlessRevoked(ctx, member, observedAt) == nil {
			return
		}
	}
}

// takeOverFence waits for the current fencer, and then fences member unless another node has taken over meanwhile.
func (m *monitor) takeOverFence(ctx context.Context, member meta.Member, observedAt time.Duration) {
	id := member.Incarnation
	defer m.awaited.remove(id)
	if wait.Sleep(ctx, takeoverDelay<<min(member.TakeoverCount/2, maxTakeoverDoublings)) != nil || !m.fencing.add(id) {
		return
	}
	isWinner := updateMember(ctx, m.Client, id, func(latest *meta.Member) bool {
		latest.TakeoverCount++
		return latest.TakeoverCount == member.TakeoverCount+1
	}) == nil
	hasFailed := isWinner && m.fenceUnlessRevoked(ctx, member, observedAt) != nil
	if m.fencing.remove(id); hasFailed {
		_ = wait.Sleep(ctx, failedTakeoverDelay)
	}
}

func (m *monitor) fenceUnlessRevoked(ctx context.Context, member meta.Member, observedAt time.Duration) error {
	release, err := fence.AcquireSlot(ctx, m.Fence) // Another node may fence member during this wait.
	if err != nil {
		return err
	}
	defer release()
	if isRevoked, err := m.IsRevoked(ctx, member.Incarnation); isRevoked || err != nil {
		return err
	}
	err = fenceMember(ctx, m.Config, member, observedAt)
	if err == nil {
		m.revoked.add(member.Incarnation)
	}
	return err
}
