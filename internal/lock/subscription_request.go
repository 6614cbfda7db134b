package lock

import (
	"context"
	"errors"
	"slices"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
)

const (
	// subscriptionRequestSuffix follows the sender in the ClassRecall key of RequestSubscriptions.
	subscriptionRequestSuffix = 5
	// MinSharedRoundMembers is the number of members from which the writers share one notification of all of them.
	MinSharedRoundMembers = 64
)

// ErrSharedRoundDue reports a Round with MayShare that would notify all members, and has sent nothing.
var ErrSharedRoundDue = errors.New("the round of notifications concerns all members of a large cluster")

// IsSubscriptionRequest reports whether RequestSubscriptions has written a ClassRecall key.
func IsSubscriptionRequest(recallKey string) bool {
	return meta.GetKeyNumber(recallKey, 3) == subscriptionRequestSuffix
}

// RequestSubscriptions returns once each member, including this one, has committed PlanAcknowledgement or has lost its lease.
// It sends all keys before it waits, so that the leases of dead members end together. An incarnation must make one call at a time.
func (m *Manager) RequestSubscriptions(ctx context.Context) error {
	acknowledgements := m.addListener(getAcknowledgementTopic(meta.RootInode, 0))
	defer acknowledgements.close()
	snapshot, err := m.incarnation.Client.Read(ctx, kv.Query{Span: kv.Prefix(meta.ClassAlive.Key()), KeysOnly: true})
	if err != nil {
		return err
	}
	var pending []uint64
	for _, pair := range snapshot.Results[0].Pairs {
		pending = append(pending, meta.GetKeyNumber(pair.Key, 0))
	}
	for step := (*notification).send; ; step = (*notification).readAcknowledgements {
		var remaining []uint64
		for recipients := range slices.Chunk(pending, kv.MaxWidth) {
			n := notification{sender: m.incarnation, inode: meta.RootInode, pending: recipients, endsWithLease: true, suffix: subscriptionRequestSuffix}
			if err := step(&n, ctx); err != nil {
				return err
			}
			remaining = append(remaining, n.pending...)
		}
		if pending = remaining; len(pending) == 0 {
			return nil
		}
		acknowledgements.minWakeUpCount = int64(len(pending))
		if err := acknowledgements.waitForWakeUp(ctx, membership.HeartbeatInterval, pending); err != nil {
			return err
		}
		acknowledgements.wakeUpCount.Store(0)
	}
}
