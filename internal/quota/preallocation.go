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
// The first preallocation of a volume always creates that key, and nothing deletes it.
const (
	// A preallocation is small up to 1/smallPreallocationShare of the volume, or up to smallPreallocationBlocks.
	smallPreallocationShare  = 1 << 18
	smallPreallocationBlocks = 1 << 20 / disk.BlockSize
	// announcedShare is the inverse of the share of the remaining space from which a preallocation outdates the credits.
	announcedShare = 8
	// orderedShare is the inverse of the share of the remaining space or quota from which preallocations commit one
	// at a time. Otherwise all of several concurrent ones would fail their confirmation, although some fit.
	orderedShare = 1024
)

// Preallocation is the Request of a fallocate.
type Preallocation struct {
	Request
	// ReservesNothing is set for a hole punch, which needs no confirmation.
	ReservesNothing bool

	// orderRevision is that of the order key at the admission. It applies only if isOrdered.
	orderRevision int64
	isOrdered     bool
}

func getOrderKey() string { return meta.ClassPreallocation.Key(0) }

// PlanCommit adds the conditions under which the admission holds, and reports whether there are any.
func (p *Preallocation) PlanCommit(operation *kv.Operation) bool {
	if p.isOrdered {
		operation.RequireRevision(getOrderKey(), p.orderRevision)
		operation.Put(getOrderKey(), nil)
	}
	return p.isOrdered
}

// NeedsConfirmation reports whether ConfirmPreallocation must follow the publication of a preallocation.
func (t *Tracker) NeedsConfirmation(request Request) bool {
	volume := t.getVolumeLimit()
	amount := volume.getChargedAmount(request, meta.Account{})
	return amount > max(int64(volume.totalBlocks/smallPreallocationShare), smallPreallocationBlocks) ||
		(amount > 0 && !volume.hasAnnouncementKey)
}

// AdmitPreallocation is Admit, except that a request that needs confirmation must fit the exact usage.
func (t *Tracker) AdmitPreallocation(ctx context.Context, request *Preallocation) error {
	if err := t.Admit(ctx, request.Request); err != nil || request.ReservesNothing || !t.NeedsConfirmation(request.Request) {
		return err
	}
	accounts := request.Owner.ListAccounts()
	for reclamation := t.startReclamationWait(); ; {
		exact, err := t.readExactUsage(ctx, accounts[:]...)
		if err != nil {
			return err
		}
		if mustWait, err := t.checkPreallocation(request, exact); !mustWait || reclamation.hasExpired() {
			return err
		} else if err := reclamation.sleep(ctx); err != nil {
			return err
		}
	}
}

// checkPreallocation has the results of applyRenewal, and prepares request for PlanCommit.
func (t *Tracker) checkPreallocation(request *Preallocation, exact exactUsage) (mustWait bool, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	request.orderRevision, request.isOrdered = exact.orderRevision, false
	for _, account := range request.Owner.ListAccounts() {
		key, usage, amount := request.getCreditKey(account), exact.counters[account].AccountUsage, t.volume.getChargedAmount(request.Request, account)
		usage.UnwrittenBlocks += amount
		limit := t.getLimit(key, usage)
		switch remaining := limit - usage.Blocks; {
		case limit == 0 || amount == 0:
		case remaining+usage.OrphanBlocks < amount:
			return false, key.getErrno()
		case remaining < amount:
			err = key.getErrno()
		case remaining/orderedShare < amount:
			request.isOrdered = true
		}
	}
	return err != nil, err
}

// ConfirmPreallocation fails like Admit if the caller must withdraw a preallocation that it has published. It takes
// no lock of an inode.
func (t *Tracker) ConfirmPreallocation(ctx context.Context, request Request) error {
	usage, err := t.checkExactUsage(ctx, request)
	volume := t.getVolumeLimit()
	waitsForPolls := volume.isNearlyFull(usage) &&
		(!volume.isEnforced || !volume.hasPreallocations || volume.getChargedAmount(request, meta.Account{}) > (int64(volume.totalBlocks)-usage.Blocks)/announcedShare)
	if err != nil || (!waitsForPolls && volume.hasAnnouncementKey) {
		return err
	}
	var operation kv.Operation
	operation.Put(meta.ClassPreallocation.Key(), nil)
	if _, err := t.incarnation.Committer.Commit(&operation); err != nil || !waitsForPolls {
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
		if limit := t.getLimit(key, usage); limit != 0 && usage.Blocks > limit && t.volume.getChargedAmount(request, account) > 0 {
			err = key.getErrno()
		}
	}
	return exact.counters[meta.Account{}].AccountUsage, err
}
