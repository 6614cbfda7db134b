package records

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

const lockRenewalInterval = meta.OfflineLockTTL / 10

// ErrVolumeInUse reports that an offline change lost its exclusive access.
var ErrVolumeInUse = errors.New("a node joined the volume or another command changed it; run the command again")

// Offline changes a volume that has no members. It is not safe for concurrent use.
//
// Its meta.ClassOfflineLock key fails every join and every other command. The key expires if the process pauses, so
// safety does not rest on it. Other commands rewrite the incarnation counter, and a join leaves a member key or a
// tombstone. Every commit requires that there is none of those changes, and rewrites the counter too, so none takes
// effect twice. A retry therefore conflicts with its own first attempt; a random token tells that case apart.
type Offline struct {
	// LastIncarnation is the value that each commit stores in the counter. It must never be lowered.
	LastIncarnation uint64
	// Volume is the volume record, which only CommitVolume changes meanwhile.
	Volume meta.Volume

	client         *kv.Client
	revision       atomic.Int64
	volumeRevision int64

	lockValue   []byte
	lease       int64
	stopRenewal context.CancelFunc
	renewal     sync.WaitGroup
}

// StartOffline locks the volume for command until Close. It fails if the volume has a member, alive or not yet fenced,
// or if another offline command runs. It aborts the creation of snapshots, because an offline change can free blocks
// at once. A counter that does not decode counts as 0.
func StartOffline(ctx context.Context, client *kv.Client, command string) (*Offline, error) {
	o := &Offline{client: client, lockValue: []byte(command + "\n" + rand.Text())}
	if err := kv.RetryConflicts(func() error { return o.tryLock(ctx) }); err != nil {
		return nil, err
	}
	ctx, o.stopRenewal = context.WithCancel(ctx)
	o.renewal.Go(func() {
		wait.Repeat(ctx, lockRenewalInterval, func() { _ = o.renewLock(ctx) }) // The next renewal retries.
	})
	return o, nil
}

func (o *Offline) tryLock(ctx context.Context) error {
	state, results, err := meta.ReadVolumeState(ctx, o.client, kv.List(meta.ClassMember.Key()))
	if err != nil {
		return err
	}
	if members := results[0].Pairs; len(members) > 0 {
		member, _ := meta.DecodeMember(members[0]) // The name only improves the message.
		return fmt.Errorf("the volume has %d members, such as node %q; unmount all nodes, and run 'leasefs fence' for those that are dead", len(members), member.NodeName)
	}
	revision := state.Lock.ModRevision
	if !bytes.Equal(state.Lock.Value, o.lockValue) { // Otherwise an attempt whose reply was lost took effect.
		if err := state.WaitForUnlock(ctx); err != nil {
			return err
		} else if o.lease, err = o.client.GrantLease(ctx, meta.OfflineLockTTL); err != nil {
			return err
		}
		var operation kv.Operation
		operation.RequireEmpty(meta.ClassMember.GetSpan())
		operation.PutWithLease(meta.ClassOfflineLock.Key(), o.lockValue, o.lease)
		operation.DeleteSpan(meta.ClassSnapshotCreator.GetSpan())
		if revision, err = state.CommitUnlessLocked(ctx, &operation); err != nil {
			return err
		}
	}
	o.LastIncarnation, _ = meta.DecodeCounter(state.Counter.Value)
	o.Volume, o.volumeRevision = state.Volume, state.VolumeRevision
	o.revision.Store(revision)
	return nil
}

// renewLock also takes an expired lock again, unless the volume has changed meanwhile.
func (o *Offline) renewLock(ctx context.Context) error {
	key := meta.ClassOfflineLock.Key()
	lock, err := o.client.ReadKey(ctx, key)
	if err != nil {
		return err
	}
	var operation kv.Operation
	if !lock.Exists() {
		o.requireExclusive(&operation)
		o.lease, err = o.client.GrantLease(ctx, meta.OfflineLockTTL)
	} else if bytes.Equal(lock.Value, o.lockValue) {
		err = o.client.RenewLease(ctx, o.lease)
	} else {
		err = ErrVolumeInUse
	}
	if err != nil {
		return err
	}
	operation.RequireRevision(key, lock.ModRevision)
	operation.PutWithLease(key, o.lockValue, o.lease)
	_, err = o.client.Apply(ctx, &operation)
	return err
}

// Close releases the lock.
func (o *Offline) Close(ctx context.Context) {
	o.stopRenewal()
	o.renewal.Wait()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), meta.OfflineLockTTL)
	defer cancel()
	_ = o.client.RevokeLease(ctx, o.lease) // After a failure the lease expires.
}

// requireExclusive adds the conditions that no other program has changed the volume since the last commit.
func (o *Offline) requireExclusive(operation *kv.Operation) {
	revision := o.revision.Load()
	operation.RequireRevision(meta.ClassIncarnation.Key(), revision)
	operation.RequireNoneNewer(meta.ClassMember.GetSpan(), revision) // The command can commit a member record of its own.
	operation.RequireNoneNewer(meta.ClassTombstone.GetSpan(), revision)
}

// Commit applies operation, which must leave room for four conditions and two writes.
func (o *Offline) Commit(ctx context.Context, operation *kv.Operation) error {
	if err := operation.CheckValues(o.Volume.CheckRecord); err != nil {
		return err
	}
	token := rand.Text()
	o.requireExclusive(operation)
	operation.RequireRevision(meta.ClassVolume.Key(), o.volumeRevision)
	operation.Put(meta.ClassIncarnation.Key(), meta.EncodeCounter(o.LastIncarnation, o.Volume.FormatVersion))
	operation.Put(meta.ClassCommitToken.Key(), []byte(token))
	revision, err := o.client.Apply(ctx, operation)
	if errors.Is(err, kv.ErrConflict) {
		revision, err = o.findCommit(ctx, token)
	}
	if err == nil {
		o.revision.Store(revision)
	}
	return err
}

// CommitVolume is Commit that also stores Volume.
func (o *Offline) CommitVolume(ctx context.Context, operation *kv.Operation) error {
	operation.Put(meta.ClassVolume.Key(), o.Volume.Encode())
	err := o.Commit(ctx, operation)
	if err == nil {
		o.volumeRevision = o.revision.Load()
	}
	return err
}

// GetVolumeRevision returns the revision of the volume record.
func (o *Offline) GetVolumeRevision() int64 { return o.volumeRevision }

// findCommit returns the revision of the commit that stored token, or ErrVolumeInUse.
func (o *Offline) findCommit(ctx context.Context, token string) (revision int64, err error) {
	pair, err := o.client.ReadKey(ctx, meta.ClassCommitToken.Key())
	if err == nil && string(pair.Value) != token {
		err = ErrVolumeInUse
	}
	return pair.ModRevision, err
}
