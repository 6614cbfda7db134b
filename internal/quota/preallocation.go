package quota

import (
	"context"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

// A small preallocation is admitted like a write. A large one can take all free space at once, while other nodes
// have old credits or enforce no limit. So it is first published, and then confirmed by a read of the exact usage.
// If it leaves little space, it rewrites the announcement key before that read, and waits for the next poll of each node.
const (
	// A preallocation is small up to 1/smallPreallocationShare of the volume, or up to smallPreallocationBlocks.
	smallPreallocationShare  = 1 << 18
	smallPreallocationBlocks = 1 << 20 / disk.BlockSize
	// announcedShare is the inverse of the share of the remaining space from which a preallocation outdates the credits.
	announcedShare = 8
)

// NeedsConfirmation reports whether ConfirmPreallocation must follow the publication of a preallocation.
func (t *Tracker) NeedsConfirmation(request Request) bool {
	volume := t.getVolumeLimit()
	return request.Amount > max(int64(volume.totalBlocks/smallPreallocationShare), smallPreallocationBlocks) ||
		(request.Amount > 0 && volume.isEnforced && !volume.hasPreallocations)
}

// AdmitPreallocation is Admit, except that a request that needs confirmation must always fit the volume.
func (t *Tracker) AdmitPreallocation(ctx context.Context, request Request) error {
	if err := t.Admit(ctx, request); err != nil || !t.NeedsConfirmation(request) {
		return err
	}
	for deadline := t.incarnation.Now() + reclaimTimeout; ; {
		exact, err := t.readExactUsage(ctx, meta.Account{})
		if err != nil {
			return err
		}
		key, usage := request.getCreditKey(meta.Account{}), exact.counters[meta.Account{}]
		remaining := t.getVolumeLimit().getBlockLimit(key.isRoot, true) - usage.Blocks
		if remaining >= request.Amount {
			return nil
		} else if remaining+usage.OrphanBlocks < request.Amount || t.incarnation.Now() >= deadline {
			return key.getErrno()
		} else if err := wait.Sleep(ctx, reclaimPoll); err != nil {
			return err
		}
	}
}

// ConfirmPreallocation fails like Admit if the caller must withdraw a preallocation that it has published. It takes
// no lock of an inode.
func (t *Tracker) ConfirmPreallocation(ctx context.Context, request Request) error {
	usage, err := t.checkExactUsage(ctx, request)
	volume := t.getVolumeLimit()
	if err != nil || !volume.isNearlyFull(usage) ||
		(volume.isEnforced && volume.hasPreallocations && request.Amount <= (int64(volume.totalBlocks)-usage.Blocks)/announcedShare) {
		return err
	}
	var operation kv.Operation
	operation.Put(meta.ClassPreallocation.Key(), nil)
	if _, err := t.incarnation.Committer.Commit(&operation); err != nil {
		return err
	} else if err := t.incarnation.Committer.SpillInlineLogs(t.incarnation.Client.GetRevision()); err != nil {
		return err
	} else if err := wait.Sleep(ctx, 2*pollInterval); err != nil {
		return err
	}
	_, err = t.checkExactUsage(ctx, request)
	return err
}

// checkExactUsage returns the usage of the volume, and fails like Admit if an account of the owner is beyond its limit.
func (t *Tracker) checkExactUsage(ctx context.Context, request Request) (meta.AccountUsage, error) {
	accounts := request.Owner.ListAccounts()
	exact, err := t.readExactUsage(ctx, accounts[:]...)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, account := range accounts {
		key, usage := request.getCreditKey(account), exact.counters[account].AccountUsage
		if limit := t.getLimit(key, usage); limit != 0 && usage.Blocks > limit {
			err = key.getErrno()
		}
	}
	return exact.counters[meta.Account{}].AccountUsage, err
}
