package membership

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

// A follower of a change has only copies of what it changes: a shared lock, a subscription or a kernel. A call that waits for a silent
// follower skips it, instead of ending its lease. The value of the follower's alive key records that.
//
//	Value                 Meaning                                                     Written
//	empty                 The member cannot resync, and is fenced instead             At the join without Config.Resync, and by ForbidSkip
//	meta.SkippableMember                                                              At the join, and by the member before each resync
//	meta.SkippedMember    The member has no validity, and gets none before a resync   By a peer, while the silence is confirmed
//
// A resync starts after the end of meta.SkippedMember. So it covers each change that was committed before a read or a commit has found that value.

// skipState is this member's side of the protocol.
type skipState struct {
	// These two belong to the heartbeat. validRevision is that of the last one that has extended the validity.
	isResyncDue   bool
	validRevision int64
	resyncCount   atomic.Uint64
	// mutex is held across the commits that follow a change of isForbidden.
	mutex       wait.Mutex
	isForbidden atomic.Bool
}

// Skip is the alive key of a member, with the value meta.SkippedMember.
type Skip struct{ alive kv.Pair }

// GetMember returns the id of the skipped member.
func (s Skip) GetMember() uint64 { return meta.GetKeyNumber(s.alive.Key, 0) }

// Require adds the condition that the member has not begun its resync.
func (s Skip) Require(operation *kv.Operation) {
	operation.RequireRevision(s.alive.Key, s.alive.ModRevision)
}

// CountResyncs returns how often Config.Resync has succeeded. It advances before the validity returns.
func (i *Incarnation) CountResyncs() uint64 { return i.skip.resyncCount.Load() }

func (i *Incarnation) getInitialAliveValue() []byte {
	if i.Resync == nil {
		return nil
	}
	return []byte(meta.SkippableMember)
}

// planAliveValue replaces the alive key that member has been read with.
func planAliveValue(operation *kv.Operation, member Member, value string) {
	operation.RequireRevision(member.alive.Key, member.alive.ModRevision)
	operation.PutWithLease(member.alive.Key, []byte(value), member.Lease)
}

// skipMember requires that the silence of member is confirmed. A full store refuses it, and could not record a fence either.
func (i *Incarnation) skipMember(ctx context.Context, member Member) error {
	var operation kv.Operation
	operation.RequireRevision(member.silence.Key, member.silence.ModRevision)
	planAliveValue(&operation, member, meta.SkippedMember)
	_, err := i.Client.Apply(ctx, &operation)
	if err == nil {
		slog.Warn("skipping a silent member, which has only copies of what a call changes", "node", member.NodeName, "incarnation", member.Incarnation)
	} else if errors.Is(err, kv.ErrStoreFull) {
		return nil
	}
	return ignoreConflict(err)
}

// replaceOwnAliveValue returns once this member's alive key is absent or has another value than current.
func (i *Incarnation) replaceOwnAliveValue(ctx context.Context, current, next string) error {
	for {
		members, err := readMembers(ctx, i.Client, i.ID)
		if err != nil || len(members) == 0 || !members[0].IsAlive || string(members[0].alive.Value) != current {
			return err
		}
		var operation kv.Operation
		planAliveValue(&operation, members[0], next)
		if _, err := i.Client.Apply(ctx, &operation); !errors.Is(err, kv.ErrConflict) {
			return err
		}
	}
}

// resyncIfDue follows a heartbeat that has read alive. Unless hasResynced, that heartbeat may extend the validity.
func (i *Incarnation) resyncIfDue(ctx context.Context, alive kv.Pair) (hasResynced bool, _ error) {
	if string(alive.Value) == meta.SkippedMember {
		i.skip.isResyncDue = true
		if err := i.replaceOwnAliveValue(ctx, meta.SkippedMember, meta.SkippableMember); err != nil {
			return false, err
		}
	} else if !i.skip.isResyncDue {
		return false, nil
	}
	if err := i.Resync(i, i.skip.validRevision); err != nil {
		slog.Error("other nodes have skipped this one, and it cannot resync; failing pending calls and dropping caches", "incarnation", i.ID, "error", err)
		i.end()
		return false, kv.ErrFenced
	}
	slog.Warn("other nodes have skipped this one while it was silent; it has dropped its outdated copies", "incarnation", i.ID)
	i.skip.isResyncDue = false
	i.skip.resyncCount.Add(1)
	return true, nil
}

// ForbidSkip precedes Retire, after which no resync could run. It returns once no peer can skip this member, and no resync is due.
func (i *Incarnation) ForbidSkip() error {
	i.skip.isForbidden.Store(true)
	return i.storeSkipPermission()
}

// AllowSkip undoes ForbidSkip in the background. After a failure, a call that waits for this member fences it.
func (i *Incarnation) AllowSkip() {
	if i.skip.isForbidden.Swap(false) {
		go func() { _ = i.storeSkipPermission() }()
	}
}

func (i *Incarnation) storeSkipPermission() error {
	ctx := i.Lifetime
	if err := i.skip.mutex.Lock(ctx); err != nil {
		return err
	}
	defer i.skip.mutex.Unlock()
	if !i.skip.isForbidden.Load() {
		return i.replaceOwnAliveValue(ctx, "", string(i.getInitialAliveValue()))
	}
	for {
		if err := i.replaceOwnAliveValue(ctx, meta.SkippableMember, ""); err != nil {
			return err
		}
		alive, err := i.Client.ReadKey(ctx, meta.ClassAlive.Key(i.ID))
		if err == nil {
			err = i.WaitUntilValid(ctx)
		}
		if err != nil || len(alive.Value) == 0 {
			return err
		}
	}
}
