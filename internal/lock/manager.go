package lock

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

// Manager has the waits of one incarnation for others.
//
// A waiter first commits a key, then reads what blocks it, and reads again after each wake-up. A wake-up is a key
// under its recall prefix, which it watches. Whoever removes a blocker wakes the waiters that it knows of in the same
// commit, and then reads the keys to wake any other. A wake-up proves nothing, and a lost one costs a HeartbeatInterval.
type Manager struct {
	incarnation *membership.Incarnation
	// lastPosition tells apart the queue keys of the incarnation.
	lastPosition atomic.Uint64
	// receivedWakeUps has the latest revision of each key that is deleted after wakeUpDeletionDelay.
	receivedWakeUps sync.Map

	// mutex also guards the waiters of each ticketQueue.
	mutex        sync.Mutex
	ticketQueues map[uint64]*ticketQueue

	listenerMutex sync.Mutex
	listeners     map[topic][]*listener
}

// NewManager returns a Manager that receives wake-ups once FollowRecalls has been called.
func NewManager(incarnation *membership.Incarnation) *Manager {
	return &Manager{incarnation: incarnation, ticketQueues: map[uint64]*ticketQueue{}, listeners: map[topic][]*listener{}}
}

// topic identifies what a wake-up is about. subtopic is 0 for the queue of lockNumber.
type topic struct{ lockNumber, subtopic uint64 }

// wakeUpNumber replaces the inode in the ClassRecall key of a wake-up.
const wakeUpNumber = 0

// wakeUpDeletionDelay lets the wake-ups of one topic share a deletion, and keeps that out of the way of the woken request.
const wakeUpDeletionDelay = time.Second

func addWakeUps(operation *kv.Operation, t topic, recipients ...uint64) {
	for _, id := range recipients {
		operation.Put(meta.ClassRecall.Key(id, wakeUpNumber, t.lockNumber, t.subtopic), nil)
	}
}

func isWakeUp(recallKey string) bool { return meta.GetKeyNumber(recallKey, 1) == wakeUpNumber }

// sendWakeUps wakes the recipients that are not in woken.
func (m *Manager) sendWakeUps(t topic, recipients, woken []uint64) {
	recipients = slices.DeleteFunc(recipients, func(id uint64) bool { return slices.Contains(woken, id) })
	slices.Sort(recipients)
	for ids := range slices.Chunk(slices.Compact(recipients), kv.MaxWidth) {
		var operation kv.Operation
		addWakeUps(&operation, t, ids...)
		_, _ = m.incarnation.Committer.Commit(&operation)
	}
}

// receiveWakeUp ignores the report of a known version, which each periodic read of the prefix repeats.
func (m *Manager) receiveWakeUp(wakeUp kv.Pair) {
	key := wakeUp.Key
	knownRevision, isScheduled := m.receivedWakeUps.Swap(key, wakeUp.ModRevision)
	if knownRevision != wakeUp.ModRevision {
		m.wakeListeners(topic{meta.GetKeyNumber(key, 2), meta.GetKeyNumber(key, 3)})
	}
	if isScheduled {
		return
	}
	go func() {
		if wait.Sleep(m.incarnation.Lifetime, wakeUpDeletionDelay) == nil {
			var deletion kv.Operation
			deletion.Delete(key)
			m.receivedWakeUps.Delete(key)
			m.incarnation.Committer.Defer(&deletion, nil)
		}
	}()
}

func (m *Manager) wakeListeners(t topic) {
	m.listenerMutex.Lock()
	defer m.listenerMutex.Unlock()
	for _, l := range m.listeners[t] {
		l.wakeUpCount.Add(1)
		wait.Signal(l.wakeUps)
	}
}

// sweepWakeUps deletes the wake-ups that were sent after the sweep of their recipient's tombstone. They have no
// condition, because they must not fail the operation that carries them.
func (m *Manager) sweepWakeUps(ctx context.Context) error {
	for pair, err := range m.incarnation.Client.Scan(ctx, kv.Prefix(meta.ClassRecall.Key())) {
		if err != nil {
			return err
		} else if !isWakeUp(pair.Key) {
			continue
		}
		if isRevoked, _ := m.incarnation.IsRevoked(ctx, meta.GetKeyNumber(pair.Key, 0)); isRevoked {
			var deletion kv.Operation
			deletion.Delete(pair.Key)
			m.incarnation.Committer.Defer(&deletion, nil)
		}
	}
	return nil
}

// commitRelease commits an operation that gives up a queue position, in the background if the store is full.
func (m *Manager) commitRelease(operation *kv.Operation) {
	if _, err := m.incarnation.Committer.Commit(operation); err != nil {
		m.incarnation.Committer.DeferRelease(operation)
	}
}

func (m *Manager) isOtherMember(id uint64) bool {
	return id != 0 && id != m.incarnation.ID && !m.incarnation.IsKnownRevoked(id)
}

// translateError returns kv.ErrFenced for a failure after the end of the incarnation.
func (m *Manager) translateError(err error) error {
	if err != nil && m.incarnation.Lifetime.Err() != nil {
		return kv.ErrFenced
	}
	return err
}

// listener receives the wake-ups of one topic until it is closed.
type listener struct {
	manager     *Manager
	topic       topic
	wakeUps     chan struct{}
	wakeUpCount atomic.Int64
	// checkedAt is the boot time of the last check for fenced blockers.
	checkedAt time.Duration
	// hasSilentBlocker is the result of that check.
	hasSilentBlocker bool
	// followers are the blockers that the check may skip, and skips is its result, or nil if the last wait has made no check.
	followers      []uint64
	skips          []membership.Skip
	minWakeUpCount int64
	// hasTimedOut means that the last wait has ended without a wake-up.
	hasTimedOut bool
}

func (m *Manager) addListener(t topic) *listener {
	l := &listener{manager: m, topic: t, wakeUps: make(chan struct{}, 1), checkedAt: m.incarnation.Now()}
	m.listenerMutex.Lock()
	defer m.listenerMutex.Unlock()
	m.listeners[t] = append(m.listeners[t], l)
	return l
}

func (l *listener) close() {
	m := l.manager
	m.listenerMutex.Lock()
	defer m.listenerMutex.Unlock()
	if m.listeners[l.topic] = removeElement(m.listeners[l.topic], l); len(m.listeners[l.topic]) == 0 {
		delete(m.listeners, l.topic)
	}
}

// startCheck discards a pending wake-up, and precedes a check of everything that it can be about. isPoll means that
// neither a wake-up nor a silent blocker has prompted the check.
func (l *listener) startCheck() (isPoll bool) {
	isPoll, l.hasTimedOut = l.hasTimedOut && !l.hasSilentBlocker, false
	select {
	case <-l.wakeUps:
		return false
	default:
		return isPoll
	}
}

// expectSilence makes the next wait short if the last heartbeat has found one of blockers silent.
func (l *listener) expectSilence(blockers []uint64) {
	l.hasSilentBlocker = l.hasSilentBlocker || len(l.manager.selectSilentMembers(blockers)) > 0
}

func (m *Manager) selectSilentMembers(ids []uint64) []uint64 {
	return slices.DeleteFunc(m.incarnation.ListSilentMembers(), func(id uint64) bool { return !slices.Contains(ids, id) })
}

// waitForWakeUp returns after a wake-up that brings wakeUpCount to minWakeUpCount, or after timeout.
// Once in a HeartbeatInterval it checks the liveness of blockers, and it returns earlier while one is silent.
func (l *listener) waitForWakeUp(ctx context.Context, timeout time.Duration, blockers []uint64) error {
	if l.hasSilentBlocker {
		timeout = min(timeout, membership.GetSilentPollInterval(len(blockers)))
	}
	incarnation, timer := l.manager.incarnation, time.NewTimer(max(timeout, time.Millisecond))
	defer timer.Stop()
	l.hasTimedOut, l.skips = false, nil
	for isWoken := false; !isWoken && !l.hasTimedOut; {
		select {
		case <-l.wakeUps:
			isWoken = l.wakeUpCount.Load() >= l.minWakeUpCount
		case <-timer.C:
			l.hasTimedOut = true
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if now := incarnation.Now(); l.hasTimedOut || now-l.checkedAt >= membership.HeartbeatInterval {
		l.checkedAt = now
		var err error
		if isTimeLease(l.topic.lockNumber) { // It expires without a fence.
			err = checkLiveness(ctx, incarnation, blockers)
		} else {
			l.skips, l.hasSilentBlocker, err = incarnation.CheckFollowers(ctx, blockers, l.followers)
		}
		if err != nil {
			return err
		}
	}
	return incarnation.WaitUntilValid(ctx)
}

// checkLiveness updates Incarnation.IsKnownRevoked for ids.
func checkLiveness(ctx context.Context, incarnation *membership.Incarnation, ids []uint64) error {
	var reads errgroup.Group // Concurrent reads share a request.
	for _, id := range slices.Compact(slices.Sorted(slices.Values(ids))) {
		reads.Go(func() error {
			_, err := incarnation.IsRevoked(ctx, id)
			return err
		})
	}
	return reads.Wait()
}

func removeElement[T comparable](elements []T, removed T) []T {
	return slices.DeleteFunc(elements, func(element T) bool { return element == removed })
}
