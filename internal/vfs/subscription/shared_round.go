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
// A shared round waits for files that the change does not concern. So it runs in the background, and after sharedRoundTimeout each
// change notifies all members itself.
const (
	// sharedRoundTimeout outlasts the revocation of a dead member's lease.
	sharedRoundTimeout = 8 * time.Second
	// sharedRoundTakeoverDelay is the time after which a node starts a round although that of another has not ended.
	sharedRoundTakeoverDelay = 2 * time.Second
	sharedRoundPollInterval  = 25 * time.Millisecond
)

// sharedRounds has this incarnation's wait for a shared round. Its mutex is a leaf.
type sharedRounds struct {
	mutex sync.Mutex
	// coveredRevision is the start of a round that has ended.
	coveredRevision int64
	running         *sharedRoundWait
}

type sharedRoundWait struct {
	// deadline is a boot time.
	deadline time.Duration
	// err is set before done is closed.
	err  error
	done chan struct{}
}

// startWaitUnlessCovered returns nil if a round has covered revision.
func (m *Manager) startWaitUnlessCovered(revision int64) *sharedRoundWait {
	s := &m.sharedRounds
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.coveredRevision >= revision {
		return nil
	} else if s.running == nil {
		running := &sharedRoundWait{deadline: m.incarnation.Now() + sharedRoundTimeout, done: make(chan struct{})}
		s.running = running
		go func() {
			coveredRevision, err := m.joinOrLeadRound(m.incarnation.Lifetime, revision)
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.coveredRevision, s.running, running.err = max(s.coveredRevision, coveredRevision), nil, err
			close(running.done)
		}()
	}
	return s.running
}

// tryWaitForSharedRound reports whether each member has acknowledged a round that began after this node's commits, or has lost its lease.
func (m *Manager) tryWaitForSharedRound(ctx context.Context) bool {
	for revision := m.incarnation.Client.GetRevision(); ; {
		running := m.startWaitUnlessCovered(revision)
		if running == nil {
			return true
		}
		select {
		case <-running.done:
			if running.err != nil {
				return false
			}
		case <-time.After(running.deadline - m.incarnation.Now()):
			return false
		case <-ctx.Done():
			return false
		}
	}
}

// joinOrLeadRound returns the start of a round that has ended, which is at least revision, or 0 and an error.
func (m *Manager) joinOrLeadRound(ctx context.Context, revision int64) (int64, error) {
	var seenRevision int64
	var seenAt time.Duration
	for {
		snapshot, err := m.incarnation.Client.Read(ctx, kv.Get(meta.SharedRoundStartKey), kv.Get(meta.SharedRoundEndKey))
		if err != nil {
			return 0, err
		}
		start, end := snapshot.Results[0].GetFirst(), snapshot.Results[1].GetFirst()
		// A value from before revision can be that of another store, from which the volume was migrated or restored.
		if covered, err := meta.DecodeNumber(end.Value); err == nil && end.ModRevision > revision && int64(covered) >= revision {
			return int64(covered), nil
		} else if start.ModRevision != seenRevision {
			seenRevision, seenAt = start.ModRevision, m.incarnation.Now()
		}
		if start.ModRevision <= end.ModRevision || m.incarnation.Now()-seenAt > sharedRoundTakeoverDelay {
			if covered, err := m.leadRound(ctx, start); !errors.Is(err, kv.ErrConflict) {
				return covered, err
			}
		}
		if err := wait.Sleep(ctx, sharedRoundPollInterval); err != nil {
			return 0, err
		}
	}
}

// leadRound returns kv.ErrConflict if another node has rewritten start. Rounds may overlap, so that test only saves work.
func (m *Manager) leadRound(ctx context.Context, start kv.Pair) (int64, error) {
	var operation, completion kv.Operation
	operation.RequireRevision(meta.SharedRoundStartKey, start.ModRevision)
	operation.Put(meta.SharedRoundStartKey, nil)
	revision, err := m.incarnation.Committer.Commit(&operation)
	if err != nil {
		return 0, err
	} else if err := m.config.Locks.RequestSubscriptions(ctx); err != nil {
		return 0, err
	}
	completion.Put(meta.SharedRoundEndKey, meta.EncodeNumber(uint64(revision)))
	if _, err := m.incarnation.Committer.Commit(&completion); err != nil {
		return 0, err
	}
	return revision, nil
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
