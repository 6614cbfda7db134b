// Package membership joins a node to a volume as an incarnation, tells it how long its caches are
// valid, and fences members whose lease has expired.
//
// A heartbeat that finds the alive key, and was sent at time t, proves that no other node records
// this incarnation's fence before t + ValidityWindow, because a fencer waits that long after it
// first sees the key missing. Lease expiry by itself frees nothing.
package membership

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/metrics"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// HeartbeatInterval is the time between heartbeats.
	HeartbeatInterval = 400 * time.Millisecond
	// ValidityWindow is how long caches stay valid after a successful heartbeat was sent.
	ValidityWindow = 2 * time.Second

	leaseTTL = 5 * time.Second
)

// Config is what a node needs to join a volume or to fence a member.
type Config struct {
	Client   *kv.Client
	Fence    fence.Method
	NodeName string
	// Now reads CLOCK_BOOTTIME.
	Now func() time.Duration
}

// Incarnation is one membership of a node, from its join until it is fenced or leaves.
type Incarnation struct {
	Config
	ID        uint64
	Committer *kv.Committer
	Writer    fence.Writer
	// Lifetime ends when the incarnation is known to be over.
	Lifetime context.Context

	end        context.CancelFunc
	leases     leaseSet
	tasks      sync.WaitGroup
	validUntil atomic.Int64
	isJanitor  atomic.Bool
	// renewed is closed and replaced after each successful heartbeat.
	renewed atomic.Pointer[chan struct{}]
	// recovering has the ids of members that this node is fencing, and voided those known to be gone.
	recovering, voided idSet
}

// GetValidUntil returns the boot time until which caches under this incarnation's locks are valid.
func (i *Incarnation) GetValidUntil() time.Duration { return time.Duration(i.validUntil.Load()) }

// WaitUntilValid returns nil at an instant when the incarnation's locks, pins and read horizon hold.
// It returns kv.ErrFenced if the incarnation is over.
func (i *Incarnation) WaitUntilValid(ctx context.Context) error {
	for {
		renewed := *i.renewed.Load()
		if i.Lifetime.Err() != nil {
			return kv.ErrFenced
		}
		if i.Now() < i.GetValidUntil() {
			return nil
		}
		select {
		case <-renewed:
		case <-i.Lifetime.Done():
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// IsJanitor reports whether this is the oldest live incarnation, which does the volume's shared
// background work. Two nodes can both believe so, and that work must tolerate it.
func (i *Incarnation) IsJanitor() bool { return i.isJanitor.Load() }

// Repeat runs task in the background every interval until Lifetime ends, and logs its failures.
// Close waits for it.
func (i *Incarnation) Repeat(name string, interval time.Duration, task func(context.Context) error) {
	i.tasks.Go(func() {
		wait.Repeat(i.Lifetime, interval, func() {
			if err := task(i.Lifetime); err != nil && i.Lifetime.Err() == nil && !errors.Is(err, kv.ErrConflict) {
				slog.Warn("background task failed", "task", name, "error", err)
			}
		})
	})
}

// End gives up the incarnation. Pending and later commits fail.
func (i *Incarnation) End() { i.end() }

// Close ends the incarnation, waits for its disk writes, and records that it has left, which voids
// its locks and areas at once. The caller must have stopped answering from its caches.
func (i *Incarnation) Close(ctx context.Context) error {
	i.end()
	i.Committer.Wait()
	i.tasks.Wait()
	err := i.Writer.Close()
	if err == nil {
		err = recordDeparture(ctx, i.Client, i.ID)
	}
	return errors.Join(err, i.revokeLeases(ctx))
}

func (i *Incarnation) start() {
	renewed := make(chan struct{})
	i.renewed.Store(&renewed)
	i.Lifetime, i.end = context.WithCancel(context.Background())
	i.Committer = kv.NewCommitter(i.Lifetime, i.Client, meta.ClassAlive.Key(i.ID), meta.ClassSequence.Key(i.ID), i.end)
	i.Repeat("renew lease", HeartbeatInterval, func(ctx context.Context) error { return renewLeases(ctx, i.Client, i.leases.list()...) })
	i.Repeat("replace lease", HeartbeatInterval, i.replaceLease)
	i.Repeat("heartbeat", HeartbeatInterval, i.sendHeartbeat)
	metrics.Incarnations.Inc()
}

func (i *Incarnation) sendHeartbeat(ctx context.Context) error {
	allAlive := kv.Prefix(meta.ClassAlive.Key())
	sentAt := i.Now()
	snapshot, err := i.Client.ReadAlone(ctx,
		kv.Get(meta.ClassAlive.Key(i.ID)),
		kv.Query{Span: allAlive, Limit: 1},
		kv.Query{Span: allAlive, CountOnly: true},
		kv.Query{Span: kv.Prefix(meta.ClassMember.Key()), CountOnly: true},
	)
	if errors.Is(err, kv.ErrStoreRolledBack) || (err == nil && !snapshot.Results[0].GetFirst().Exists()) {
		slog.Error("this node's lease is gone; failing pending calls and dropping caches", "incarnation", i.ID, "error", err)
		i.end()
		return nil
	} else if err != nil {
		return err
	}
	i.validUntil.Store(int64(sentAt + ValidityWindow))
	renewed := make(chan struct{})
	close(*i.renewed.Swap(&renewed))
	i.isJanitor.Store(meta.GetKeyNumber(snapshot.Results[1].GetFirst().Key, 0) == i.ID)

	aliveCount, memberCount := snapshot.Results[2].Count, snapshot.Results[3].Count
	metrics.Members.Set(float64(memberCount))
	metrics.DeadMembers.Set(float64(memberCount - aliveCount))
	if memberCount > aliveCount {
		return i.startRecoveries(ctx)
	}
	return nil
}

// IsVoid reports whether the fence or leave of another incarnation is recorded.
func (i *Incarnation) IsVoid(ctx context.Context, id uint64) (bool, error) {
	if id == i.ID {
		return false, nil
	}
	if i.voided.contains(id) {
		return true, nil
	}
	snapshot, err := i.Client.Read(ctx, kv.Query{Span: kv.Key(meta.ClassMember.Key(id)), KeysOnly: true})
	if err != nil || snapshot.Results[0].GetFirst().Exists() {
		return false, err
	}
	i.voided.add(id)
	return true, nil
}

// IsKnownVoid is IsVoid without a read: false may be out of date.
func (i *Incarnation) IsKnownVoid(id uint64) bool { return i.voided.contains(id) }

type idSet struct {
	mutex sync.Mutex
	ids   map[uint64]bool
}

func (s *idSet) contains(id uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.ids[id]
}

// add reports whether id is new to the set.
func (s *idSet) add(id uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ids == nil {
		s.ids = map[uint64]bool{}
	}
	isNew := !s.ids[id]
	s.ids[id] = true
	return isNew
}
