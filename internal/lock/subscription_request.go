package lock

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
)

const (
	// subscriptionRequestSuffix follows the sender in the ClassRecall key of RequestSubscriptions.
	subscriptionRequestSuffix = 5
	// MinSharedRoundMembers is the number of members from which the writers share one notification of all of them.
	MinSharedRoundMembers = 64
	// requestStallTimeout is how long RequestSubscriptions waits for the next acknowledgement. Only the time between answered reads counts.
	requestStallTimeout = 8 * time.Second
)

// ErrSharedRoundDue reports a Round with MayShare that would notify all members, and has sent nothing.
var ErrSharedRoundDue = errors.New("the round of notifications concerns all members of a large cluster")

// IsSubscriptionRequest reports whether RequestSubscriptions has written a ClassRecall key.
func IsSubscriptionRequest(recallKey string) bool {
	return meta.GetKeyNumber(recallKey, 3) == subscriptionRequestSuffix
}

// RequestSubscriptions returns once each member, including this one, has committed PlanAcknowledgement, has lost its lease, is
// skipped, or is in stalled. Those are alive, and none has acknowledged for requestStallTimeout, so an overload or a death does not end the wait.
// It sends all keys before it waits, so that the leases of dead members end together. An incarnation must make one call at a time.
func (m *Manager) RequestSubscriptions(ctx context.Context) (stalled []uint64, err error) {
	acknowledgements := m.addListener(getAcknowledgementTopic(meta.RootInode, 0))
	defer acknowledgements.close()
	snapshot, err := m.incarnation.Client.Read(ctx, kv.Query{Span: kv.Prefix(meta.ClassAlive.Key()), KeysOnly: true})
	if err != nil {
		return nil, err
	}
	var pending []uint64
	for _, pair := range snapshot.Results[0].Pairs {
		pending = append(pending, meta.GetKeyNumber(pair.Key, 0))
	}
	var stalledFor time.Duration
	for step := (*notification).send; ; step = (*notification).readAcknowledgements {
		var remaining []uint64
		for recipients := range slices.Chunk(pending, kv.MaxWidth) {
			n := notification{sender: m.incarnation, inode: meta.RootInode, pending: recipients, endsWithLease: true, suffix: subscriptionRequestSuffix}
			if err := step(&n, ctx); err != nil {
				return nil, err
			}
			remaining = append(remaining, n.pending...)
		}
		if len(remaining) < len(pending) {
			stalledFor = 0
		}
		if pending = remaining; len(pending) == 0 {
			return nil, nil
		} else if stalledFor >= requestStallTimeout {
			if areAlive, err := m.readAreAlive(ctx, pending); areAlive || err != nil {
				return pending, err
			}
		}
		start := m.incarnation.Now()
		acknowledgements.minWakeUpCount, acknowledgements.followers = int64(len(pending)), pending
		if err := acknowledgements.waitForWakeUp(ctx, membership.HeartbeatInterval, pending); err != nil {
			return nil, err
		}
		acknowledgements.wakeUpCount.Store(0)
		for _, skip := range acknowledgements.skips {
			pending = removeElement(pending, skip.GetMember())
		}
		stalledFor += min(m.incarnation.Now()-start, membership.HeartbeatInterval)
	}
}

func (m *Manager) readAreAlive(ctx context.Context, ids []uint64) (bool, error) {
	for _, id := range ids {
		if isAlive, err := membership.ReadIsAlive(ctx, m.incarnation.Client, id); !isAlive || err != nil {
			return false, err
		}
	}
	return true, nil
}
