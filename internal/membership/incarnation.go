package membership

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/disk/outage"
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

	// leaseTTL is the age from which commands and joining nodes treat a lease as expired.
	leaseTTL = 5 * time.Second
)

// Config is what a node needs to join a volume or to fence a member.
type Config struct {
	Client   *kv.Client
	Fence    fence.Method
	Disk     DiskReader
	NodeName string
	Version  string
	// Grace is how long this node lets a silent member keep its lease if nobody needs what it holds. It is at least MinGrace.
	Grace time.Duration
	// Predecessor, unless it is 0, is an incarnation of this node that has retired. It may have the same fence identity.
	Predecessor uint64
	// DiskBytes is the first meta.Member.DiskBytes. ReadDiskBytes, if not nil, returns the later ones.
	DiskBytes     int64
	ReadDiskBytes func() (int64, error)
	// AssumesFenced lets a recovery ignore nodes that neither the store nor the disk records.
	AssumesFenced bool
	// RecoveryDisk is Disk without a fence. Only a recovery writes to it.
	RecoveryDisk DiskWriter
	// Resync, unless it is nil, lets other members skip this one while it is silent. It runs afterwards, without validity, and must
	// drop all that they may have changed after validRevision. An error ends the incarnation.
	Resync func(incarnation *Incarnation, validRevision int64) error
	// Now reads CLOCK_BOOTTIME.
	Now func() time.Duration

	// addStripeLabels is nil without SetDiskBytes.
	addStripeLabels func(context.Context, *kv.Client, fence.Writer) error
	// NoteIncarnation, unless it is nil, receives each id before it can become a member, even if its Join then fails.
	NoteIncarnation func(id uint64)
	// NoteAbandonedLease, unless it is nil, receives the lease of a Join that has failed but can still commit, until its revocation.
	NoteAbandonedLease func(lease int64)
}

// Incarnation is one membership of a node, from its join until it is fenced or leaves.
type Incarnation struct {
	Config
	ID        uint64
	Committer *kv.Committer
	Writer    fence.Writer
	// Lifetime ends when the incarnation is known to be over.
	Lifetime context.Context
	// DiskOutage follows the writes of WriteData and of the probes, and the reads that their callers report.
	DiskOutage outage.Tracker

	// startedAt and endedAt are the boot times of the start and the end of Lifetime.
	startedAt time.Duration
	endedAt   atomic.Int64

	volume     meta.Volume
	end        context.CancelFunc
	leases     leaseSet
	tasks      sync.WaitGroup
	validUntil atomic.Int64
	// rank is the number of older live incarnations that are not silent, up to monitorCount.
	rank atomic.Int32
	// heartbeats wakes the monitor after a successful heartbeat.
	heartbeats chan struct{}
	// renewed is closed and replaced after each successful heartbeat.
	renewed atomic.Pointer[chan struct{}]
	// advancing keeps a leave and a periodic AdvanceGeneration from conflicting. No other lock is held when it is taken.
	advancing wait.Mutex
	// hasSlot is set once every later recovery finds the meta.MemberSlot of the incarnation.
	hasSlot atomic.Bool
	// isSlotDeferred is set if the incarnation has started to serve before that.
	isSlotDeferred atomic.Bool
	// revoked has the ids of members that are known to be gone.
	revoked idSet
	// silences has the pairs of meta.ClassSilence at the last heartbeat that has listed them. The next listingSkipCount do not.
	silences         atomic.Pointer[[]kv.Pair]
	listingSkipCount atomic.Int32
	// reconnectDeadline is the boot time until which other members may be recovering from an outage that this one has had too.
	reconnectDeadline atomic.Int64
	lastAlive         atomic.Pointer[aliveMember]
	// refusalDeadline is refusalTimeout after the last write for which isRefusedByDisk held.
	refusalDeadline atomic.Int64

	logSequences logSequences
	skip         skipState
}

// GetValidUntil returns the boot time until which caches under this incarnation's locks are valid.
func (i *Incarnation) GetValidUntil() time.Duration { return time.Duration(i.validUntil.Load()) }

// IsValid reports whether WaitUntilValid would return nil at once.
func (i *Incarnation) IsValid() bool { return i.Lifetime.Err() == nil && i.Now() < i.GetValidUntil() }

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

// IsCoordinator reports whether this is the oldest live incarnation, which does the volume's shared
// background work. Two nodes can both believe so, and that work must tolerate it.
func (i *Incarnation) IsCoordinator() bool { return i.rank.Load() == 0 }

// Repeat runs task in the background every interval until Lifetime ends, and logs its failures.
// Close waits for it.
func (i *Incarnation) Repeat(name string, interval time.Duration, task func(context.Context) error) {
	i.tasks.Go(func() {
		i.Client.Repeat(i.Lifetime, interval, func() {
			if err := task(i.Lifetime); err != nil && i.Lifetime.Err() == nil && !errors.Is(err, kv.ErrConflict) {
				slog.Warn("background task failed", "task", name, "error", err)
			}
		})
	})
}

// End gives up the incarnation. Pending and later commits fail.
func (i *Incarnation) End() { i.end() }

func (i *Incarnation) start() {
	renewed := make(chan struct{})
	i.renewed.Store(&renewed)
	i.rank.Store(monitorCount)
	i.silences.Store(new([]kv.Pair))
	i.heartbeats = make(chan struct{}, 1)
	i.Lifetime, i.end = context.WithCancel(context.Background())
	i.startedAt = i.Now()
	context.AfterFunc(i.Lifetime, func() { i.endedAt.Store(int64(i.Now())) })
	i.Committer = kv.NewCommitter(i.Lifetime, i.Client, meta.ClassAlive.Key(i.ID), meta.ClassSequence.Key(i.ID), i.end)
	i.Committer.CheckValue = i.volume.CheckRecord
	i.startLogs()
	i.Repeat("renew lease", HeartbeatInterval, func(ctx context.Context) error { return renewLeases(ctx, i.Client, i.leases.list()...) })
	i.Repeat("replace lease", HeartbeatInterval, i.replaceLease)
	i.Repeat("heartbeat", HeartbeatInterval, i.sendHeartbeat)
	i.Repeat("check members", 0, (&monitor{Incarnation: i}).checkAfterHeartbeat)
	i.Repeat("check leases", 0, (&silenceWatcher{Incarnation: i}).checkWhenDue)
	i.startQuiescing()
	i.startWriteProbes()
	metrics.Incarnations.Inc()
}

// IsRevoked reports whether the fence or leave of another incarnation is recorded.
func (i *Incarnation) IsRevoked(ctx context.Context, id uint64) (bool, error) {
	if id == i.ID {
		return false, nil
	}
	if i.revoked.contains(id) {
		return true, nil
	}
	snapshot, err := i.Client.Read(ctx, kv.Query{Span: kv.Key(meta.ClassMember.Key(id)), KeysOnly: true})
	if err != nil || snapshot.Results[0].GetFirst().Exists() {
		return false, err
	}
	i.revoked.add(id)
	return true, nil
}

// IsKnownRevoked is IsRevoked without a read: false may be out of date.
func (i *Incarnation) IsKnownRevoked(id uint64) bool { return i.revoked.contains(id) }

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

func (s *idSet) remove(id uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.ids, id)
}
