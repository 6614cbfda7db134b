package quota

import (
	"context"

	"github.com/leasefs/leasefs/internal/meta"
)

// A write to a stored chunk takes new blocks, and the old ones are reusable only after its publication and their merge.
// No usage counts that second copy, so beside preallocations a credit bounds it to a part of the unreserved free blocks.

// rewriteShare is the inverse of that part. The rest is for the overshoot and for the areas that nodes own.
const rewriteShare = 2

// WaitForRewriteCredit delays a write that stores blockCount blocks of an inode again, until earlier rewrites have left
// room for it. It refuses no write. The caller must hold no lock that Publisher takes.
func (t *Tracker) WaitForRewriteCredit(ctx context.Context, inode uint64, blockCount int64) error {
	c, debited := &t.rewriteCredit, charge{amount: blockCount, inode: inode}
	if volume := t.getVolumeLimit(); blockCount == 0 || !volume.limitsRewrites() || t.tryDebitRewrite(debited) {
		return nil
	} else if err := c.renewing.Lock(ctx); err != nil {
		return err
	}
	defer c.renewing.Unlock()
	if t.tryDebitRewrite(debited) {
		return nil
	} else if err := t.publishAdmitted(ctx, c); err != nil {
		return err
	}
	for reclamation := t.startReclamationWait(); ; {
		exact, err := t.readExactUsage(ctx, meta.Account{})
		if err != nil || t.tryRenewRewriteCredit(debited, exact, reclamation.hasExpired()) {
			return err
		} else if err := reclamation.sleep(ctx); err != nil {
			return err
		}
	}
}

func (v volumeLimit) limitsRewrites() bool { return v.isEnforced && v.hasPreallocations }

// ExceedsRewriteLimit reports whether a buffer that may rewrite blockCount blocks must be published. It applies
// to the writeback of mapped pages, which takes no credit because a recall may wait for it.
func (t *Tracker) ExceedsRewriteLimit(blockCount int64) bool {
	volume := t.getVolumeLimit()
	return volume.limitsRewrites() && blockCount >= volume.getKeptBlocks()/(2*rewriteShare)
}

func (t *Tracker) tryDebitRewrite(debited charge) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isCovered := t.rewriteCredit.balance >= debited.amount
	if isCovered {
		t.rewriteCredit.debit(debited)
	}
	return isCovered
}

// tryRenewRewriteCredit reports false if the write has to wait for the merge of freed blocks. With isForced it never has to.
func (t *Tracker) tryRenewRewriteCredit(debited charge, exact exactUsage, isForced bool) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	keptBlocks := t.volume.getKeptBlocks()
	availableBlocks := exact.unreservedBlocks
	if usage := exact.counters[meta.Account{}].AccountUsage; t.volume.mayBeOvercommitted && t.volume.staysOvercommitted(usage) {
		availableBlocks += max(usage.UnwrittenBlocks, 0) // Writes to them need admission, which leaves keptBlocks free.
	}
	remaining := max(availableBlocks/rewriteShare, availableBlocks-keptBlocks) - exact.unmergedFreeBlocks
	if remaining < debited.amount && exact.unmergedFreeBlocks > 0 && !isForced {
		return false
	}
	// Other writes can take all but keptBlocks before the credit is used.
	t.rewriteCredit.balance = max(min(remaining, keptBlocks/rewriteShare)/exact.memberCount, debited.amount)
	t.rewriteCredit.debit(debited)
	return true
}
