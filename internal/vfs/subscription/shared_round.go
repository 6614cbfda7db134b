package subscription

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

// A new leader of the store does not know who has had a read lease, so each change would notify all members. With N writers that takes
// N² notifications. Instead one writer has all members write the subscriptions that they have deferred, for all files. Each writer whose
// change precedes that round waits for its end, and then notifies only the subscribers of its own file.
//
// A shared round waits for files that the change does not concern, which could deadlock. So it runs in the background, and can end
// without some live members, which each writer then notifies itself. No timeout of a writer starts the N² notifications, because they
// would prolong the overload that has delayed the round.
const (
	// sharedRoundTakeoverDelay is the time after which a node starts a round although that of another has not ended.
	sharedRoundTakeoverDelay = 2 * time.Second
	// A node polls after a quarter of the time that it has waited, within these bounds.
	minSharedRoundPollInterval = 25 * time.Millisecond
	maxSharedRoundPollInterval = 200 * time.Millisecond
)

// sharedRounds has this incarnation's wait for a shared round. Its mutex is a leaf.
type sharedRounds struct {
	mutex sync.Mutex
	// latest is the round with the highest start among those that have ended a wait.
	latest  meta.SharedRoundEnd
	running *sharedRoundWait
}

type sharedRoundWait struct {
	// err is set before done is closed.
	err  error
	done chan struct{}
}

// startWaitUnlessCovered returns the wait, or nil and a round that has covered revision.
func (m *Manager) startWaitUnlessCovered(revision int64) (*sharedRoundWait, meta.SharedRoundEnd) {
	s := &m.sharedRounds
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.latest.StartRevision >= revision {
		return nil, s.latest
	} else if s.running == nil {
		running := &sharedRoundWait{done: make(chan struct{})}
		s.running = running
		go func() {
			end, err := m.joinOrLeadRound(m.incarnation.Lifetime, revision)
			s.mutex.Lock()
			defer s.mutex.Unlock()
			if s.running, running.err = nil, err; end.StartRevision > s.latest.StartRevision {
				s.latest = end
			}
			close(running.done)
		}()
	}
	return s.running, meta.SharedRoundEnd{}
}

// tryWaitForSharedRound reports whether each member outside stalled has acknowledged a round that began after this node's commits, or has lost its lease.
func (m *Manager) tryWaitForSharedRound(ctx context.Context) (stalled []uint64, hasEnded bool) {
	for revision := m.incarnation.Client.GetRevision(); ; {
		running, end := m.startWaitUnlessCovered(revision)
		if running == nil {
			return end.StalledMembers, true
		}
		select {
		case <-running.done:
			if running.err != nil {
				return nil, false
			}
		case <-ctx.Done():
			return nil, false
		}
	}
}

// joinOrLeadRound returns a round that has started at revision or later, or the zero value and an error.
func (m *Manager) joinOrLeadRound(ctx context.Context, revision int64) (meta.SharedRoundEnd, error) {
	var seenRevision int64
	var seenAt time.Duration
	for startedAt := m.incarnation.Now(); ; {
		snapshot, err := m.incarnation.Client.Read(ctx, kv.Get(meta.SharedRoundStartKey), kv.Get(meta.SharedRoundEndKey))
		if err != nil {
			return meta.SharedRoundEnd{}, err
		}
		start, end := snapshot.Results[0].GetFirst(), snapshot.Results[1].GetFirst()
		// A value from before revision can be that of another store, from which the volume was migrated or restored.
		if ended, err := meta.DecodeSharedRoundEnd(end.Value); err == nil && end.ModRevision > revision && ended.StartRevision >= revision {
			return ended, nil
		} else if start.ModRevision != seenRevision {
			seenRevision, seenAt = start.ModRevision, m.incarnation.Now()
		}
		if start.ModRevision <= end.ModRevision || m.incarnation.Now()-seenAt > sharedRoundTakeoverDelay {
			if ended, err := m.leadRound(ctx, start); !errors.Is(err, kv.ErrConflict) {
				return ended, err
			}
		}
		if err := wait.Sleep(ctx, min(max((m.incarnation.Now()-startedAt)/4, minSharedRoundPollInterval), maxSharedRoundPollInterval)); err != nil {
			return meta.SharedRoundEnd{}, err
		}
	}
}

// leadRound returns kv.ErrConflict if another node has rewritten start. Rounds may overlap, so that test only saves work.
func (m *Manager) leadRound(ctx context.Context, start kv.Pair) (meta.SharedRoundEnd, error) {
	var operation, completion kv.Operation
	operation.RequireRevision(meta.SharedRoundStartKey, start.ModRevision)
	operation.Put(meta.SharedRoundStartKey, nil)
	revision, err := m.incarnation.Committer.Commit(&operation)
	if err != nil {
		return meta.SharedRoundEnd{}, err
	}
	stalled, err := m.config.Locks.RequestSubscriptions(ctx)
	if err != nil {
		return meta.SharedRoundEnd{}, err
	}
	end := meta.SharedRoundEnd{StartRevision: revision, StalledMembers: stalled}
	completion.Put(meta.SharedRoundEndKey, end.Encode())
	if _, err := m.incarnation.Committer.Commit(&completion); err != nil {
		return meta.SharedRoundEnd{}, err
	}
	return end, nil
}

// ServeSubscriptionRequest acknowledges once each open file has its key or a current kernel. After a failure the key is reported again.
func (m *Manager) ServeSubscriptionRequest(request kv.Pair) {
	var files errgroup.Group
	files.SetLimit(kv.MaxWidth)
	for _, inode := range m.config.Table.ListAll() {
		if m.needsSubscription(m.files.GetSubscription(inode)) {
			files.Go(func() error { return m.subscribeOrRefresh(inode.GetNumber()) })
		}
	}
	if files.Wait() == nil {
		var operation kv.Operation
		lock.PlanAcknowledgement(&operation, request)
		_, _ = m.config.Transactions.Commit(&operation)
	}
}

// subscribeOrRefresh refreshes a file that gets no key because it is locked. The lock can be later than the change.
func (m *Manager) subscribeOrRefresh(number uint64) error {
	n := m.acquire(number)
	defer m.config.Table.Release(n.inode)
	if err := m.subscribe(m.incarnation.Lifetime, n); err != nil || !m.needsSubscription(n) {
		return err
	}
	return m.files.RefreshKernelCopy(m.incarnation.Lifetime, n.inode)
}
