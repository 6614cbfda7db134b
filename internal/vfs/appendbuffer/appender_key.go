package appendbuffer

import (
	"context"
	"errors"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/retention"
)

// Shared appends hold no lock, so a node buffers them only under a meta.ClassAppender key. Each maintenance pass
// publishes the appends or stores their loss, and then renews the key, or deletes it if there were none.
// The key of a revoked node marks the file, so it also stands for the entry of an unfinished handle, and the sync that finishes that deletes it.
//
// An append returns before its publication only under an active key. A key becomes active only in shared append mode, and
// meta.PassiveAppender after a pass without appends, or as gateHistory decides. Changes that must not overtake an append wait for the active keys.

// lockRegisteredAppends returns with mutex held, once the incarnation's appender key exists. With announces, it first writes the
// meta.ClassUnsavedAppend key, which the next publication deletes. With activates, it makes one attempt to set mayDelayAppends.
func (a *Appender) lockRegisteredAppends(ctx context.Context, b *Buffer, announces, activates bool) error {
	for b.mutex.Lock(); b.registeredAppender.Load() != a || (announces && !b.isAnnounced.Load()) || (activates && !b.mayDelayAppends.Load()); b.mutex.Lock() {
		b.mutex.Unlock()
		if err := a.registerAppender(ctx, b, announces, activates); err != nil && (!activates || !errors.Is(err, kv.ErrConflict)) {
			return err
		}
		announces, activates = false, false
	}
	b.isActive.Store(true)
	b.isIdle.Store(false)
	return nil
}

// registerAppender returns kv.ErrConflict if activates and the file has left shared append mode.
func (a *Appender) registerAppender(ctx context.Context, b *Buffer, announces, activates bool) error {
	if err := b.publishing.Lock(ctx); err != nil {
		return err
	}
	defer b.publishing.Unlock()
	b.isActive.Store(true)
	registers := b.registeredAppender.Load() != a
	announces, activates = announces && !b.isAnnounced.Load(), activates && (registers || !b.mayDelayAppends.Load())
	if !registers && !announces && !activates {
		return nil
	}
	var operation kv.Operation
	if activates {
		operation.RequirePresent(meta.ClassCompactionOwner.Key(b.inode.GetNumber()))
	}
	if registers || activates { // Any other write would count as a renewal. An activation does, but no buffered append has returned before it.
		a.planAppenderKey(b, &operation, activates)
	}
	if announces {
		operation.Put(meta.ClassUnsavedAppend.Key(b.inode.GetNumber(), a.incarnation.ID), nil)
	}
	_, err := a.config.Transactions.Commit(&operation)
	if err == nil {
		if registers || activates {
			b.mayDelayAppends.Store(activates)
		}
		b.registeredAppender.Store(a)
		b.isAnnounced.CompareAndSwap(false, announces)
	}
	return err
}

func (a *Appender) planAppenderKey(b *Buffer, operation *kv.Operation, isActiveKey bool) {
	var value []byte
	if !isActiveKey {
		value = []byte(meta.PassiveAppender)
	}
	operation.Put(meta.ClassAppender.Key(b.inode.GetNumber(), a.incarnation.ID), value)
}

// deactivateIfIdle requires publishing. It reports whether the key must stay active. With prefersPassiveKey, an empty buffer counts as idle.
func (b *Buffer) deactivateIfIdle(prefersPassiveKey bool) (isActiveKey bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if (prefersPassiveKey || b.isIdle.Load()) && len(b.data) == 0 {
		b.mayDelayAppends.Store(false)
	}
	return b.mayDelayAppends.Load()
}

// planWithdrawal requires publishing. It deletes any meta.ClassUnsavedAppend key, and the caller clears isAnnounced after the commit.
func (a *Appender) planWithdrawal(b *Buffer, operation *kv.Operation) {
	if b.isAnnounced.Load() {
		operation.Delete(meta.ClassUnsavedAppend.Key(b.inode.GetNumber(), a.incarnation.ID))
	}
}

// runPass publishes the appends and stores their loss. It then commits the renewal or deletion of the appender key that plan adds, if that
// key exists. It requires passes, so the second renewal that a waiter sees comes from a pass that began after its wait.
func (a *Appender) runPass(ctx context.Context, b *Buffer, plan func(*kv.Operation)) {
	if retention.GetCause(a.Publish(ctx, b)) != retention.None { // Any other failure is a loss, or has ended the incarnation.
		return
	}
	if a.files.StoreLoss(ctx, b.inode); b.publishing.Lock(ctx) != nil {
		return
	}
	defer b.publishing.Unlock()
	if b.registeredAppender.Load() != a || b.completeness.HasLoss() {
		return
	}
	var operation kv.Operation
	plan(&operation)
	a.commitAppenderKey(b, &operation)
}

// maintain is the periodic pass, which also deactivates or deletes an idle key.
func (a *Appender) maintain(ctx context.Context, b *Buffer) {
	if b.passes.Lock(ctx) != nil {
		return
	}
	defer b.passes.Unlock()
	a.runPass(ctx, b, func(operation *kv.Operation) {
		a.sampleGate(ctx, b)
		prefersPassiveKey := b.gateHistory.finishPass(a.incarnation.Now())
		if b.isIdle.Store(!b.isActive.Swap(false)); !b.isIdle.Load() || !a.planUnregistration(b, operation) {
			a.planAppenderKey(b, operation, b.deactivateIfIdle(prefersPassiveKey))
		}
	})
}

// RenewInBackground runs a pass for another node that waits for the appender key. Concurrent requests share one.
func (a *Appender) RenewInBackground(b *Buffer) {
	if !a.IsRegistered(b) || b.isRenewalQueued.Swap(true) {
		return
	}
	a.config.Table.Retain(b.inode)
	a.config.Tasks.Go(func() {
		defer a.config.Table.Release(b.inode)
		b.passes.MustLock()
		defer b.passes.Unlock()
		b.isRenewalQueued.Store(false)
		a.runPass(a.incarnation.Lifetime, b, func(operation *kv.Operation) { a.planAppenderKey(b, operation, b.mayDelayAppends.Load()) })
	})
}

// commitAppenderKey requires publishing. After a failure, the next maintenance pass tries again, unless isFenced.
func (a *Appender) commitAppenderKey(b *Buffer, operation *kv.Operation) (isFenced bool) {
	a.planWithdrawal(b, operation)
	defer b.isUnregistering.Store(false)
	_, err := a.config.Transactions.Commit(operation)
	if b.isKeyChangeRefused.Store(errors.Is(err, kv.ErrStoreFull)); err != nil {
		b.registeredAppender.Store(a)
	} else {
		b.isAnnounced.Store(false)
	}
	return errors.Is(err, kv.ErrFenced)
}

// planUnregistration deletes the appender key, unless it stands for appends that operation does not publish, their loss,
// or an unfinished handle. It requires publishing, and the caller restores registeredAppender if the commit fails, and then clears isUnregistering.
func (a *Appender) planUnregistration(b *Buffer, operation *kv.Operation) (isPlanned bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if isPlanned = len(b.data) == 0 && !b.completeness.NeedsEntry(b.inode.GetRecord(), a.incarnation.ID) && a.IsRegistered(b); isPlanned {
		b.isUnregistering.Store(true)
		b.registeredAppender.Store(nil)
		operation.Delete(meta.ClassAppender.Key(b.inode.GetNumber(), a.incarnation.ID))
	}
	return isPlanned
}

// Sync publishes the appends and deletes the appender key, usually in one commit.
func (a *Appender) Sync(ctx context.Context, b *Buffer) error {
	b.syncCount.Add(1)
	defer b.syncCount.Add(-1)
	if err := a.Publish(ctx, b); err != nil || !a.MayHaveKey(b) || b.isPending.Load() {
		return err
	} else if err := b.publishing.Lock(ctx); err != nil {
		return err
	}
	defer b.publishing.Unlock()
	var operation kv.Operation
	if a.planUnregistration(b, &operation) && a.commitAppenderKey(b, &operation) {
		return kv.ErrFenced // The revocation of the key marks the file.
	}
	return nil
}

// CheckKeyDeletion follows the Sync for an fsync or close. It returns a retained kv.ErrStoreFull if the store has kept an appender key
// that stands for nothing, because its revocation would mark the file.
func (a *Appender) CheckKeyDeletion(b *Buffer) error {
	if b.isKeyChangeRefused.Load() && a.MayHaveKey(b) && !b.isPending.Load() && !b.completeness.NeedsEntry(b.inode.GetRecord(), a.incarnation.ID) {
		return retention.Postpone(kv.ErrStoreFull)
	}
	return nil
}

// Register returns once the appender key exists.
func (a *Appender) Register(ctx context.Context, b *Buffer) error {
	activates := b.IsPreferred() && !b.gateHistory.prefersPassiveKey(a.incarnation.Now()) // The first append then needs no commit.
	err := a.lockRegisteredAppends(ctx, b, false, activates)
	if err == nil {
		b.mutex.Unlock()
	}
	return err
}

// IsRegistered reports whether this incarnation has an appender key for the file.
func (a *Appender) IsRegistered(b *Buffer) bool { return b.registeredAppender.Load() == a }

// MayHaveKey is IsRegistered, but stays true until the deletion of the key has committed.
func (a *Appender) MayHaveKey(b *Buffer) bool {
	return a.IsRegistered(b) || b.isUnregistering.Load() || a.IsRegistered(b) // A failed deletion can end between the first two.
}

// HasAppenderKey is IsRegistered for any incarnation.
func (b *Buffer) HasAppenderKey() bool { return b.registeredAppender.Load() != nil }

// IsIdle reports whether no append has come since before the last maintenance pass.
func (b *Buffer) IsIdle() bool { return b.isIdle.Load() }

// MaintainInBackground runs in each maintenance pass.
func (a *Appender) MaintainInBackground(ctx context.Context, b *Buffer) {
	if a.IsRegistered(b) {
		a.config.Cache.RunInBackground(b.inode, &b.isMaintained, func() { a.maintain(ctx, b) })
	}
}

// Unregister is a maintenance pass that deletes the appender key if it can.
func (a *Appender) Unregister(ctx context.Context, b *Buffer) {
	b.isActive.Store(false)
	a.maintain(ctx, b)
}

// PublishBeforeReturn is Publish for the call of an append. Other nodes' changes do not wait for a passive key, so appends that are
// retained under one are retried until the key is active, or they are in the inode's buffer under the exclusive lock. A retry for
// retention.NoBlocks would block the unlink that frees them.
func (a *Appender) PublishBeforeReturn(ctx context.Context, b *Buffer) error {
	start := a.incarnation.Now()
	defer func() { b.gateHistory.publicationTime.Add(int64(a.incarnation.Now() - start)) }()
	var err error
	_ = retention.Retry(ctx, func(cause retention.Cause) bool {
		return !b.mayDelayAppends.Load() && a.registerAppender(ctx, b, false, true) != nil && cause != retention.NoBlocks
	}, func() error {
		err = a.Publish(a.incarnation.Lifetime, b)
		return err
	})
	return err // The end of ctx does not undo the append.
}
