package quota

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/leasefs/leasefs/internal/meta"
)

// minFillCredit bounds the rate of writebacks, in blocks between two of them.
const minFillCredit = 2048

// maxFillPause covers a writeback that needs a kernel lock which a faulting thread holds.
const maxFillPause = 10 * time.Second

// ErrFillsPaused tells a fill to try again soon. It must not just wait, because it holds the inode's mutex, and only a
// further attempt tells a recall that its locked pages are not valid.
var ErrFillsPaused = errors.New("the credit for mapped holes is being renewed")

// fillCredit bounds the pages of holes that the kernel gets for one owner between two reads of the exact usage. Stores are
// invisible, so when it is used up, the node publishes the dirty pages before that read. Meanwhile fills get
// ErrFillsPaused. A page that is still clean then stays writable without a request. Tracker.mutex guards it.
type fillCredit struct {
	balance int64
	// inodes have had fills since the last publication began.
	inodes       map[uint64]struct{}
	isPublishing bool
	// pausedUntil is a boot time, and applies only if isPublishing.
	pausedUntil time.Duration
	// isRenewed means that the usage was read after the last publication.
	isRenewed bool
}

// AdmitPageFill fails like Admit if the linked files of the owner are beyond a limit on blocks, or with ErrFillsPaused.
// With request.IsPreallocated, only the limit of the volume applies. It waits only for the store.
func (t *Tracker) AdmitPageFill(ctx context.Context, request Request) error {
	if !request.IsPreallocated {
		if err := t.CheckNotExceeded(ctx, request.Owner); err != nil {
			return err
		}
	}
	if isDebited, err := t.tryDebitFill(request); isDebited || err != nil {
		return err
	}
	accounts := request.Owner.ListAccounts()
	exact, err := t.readExactUsage(ctx, accounts[:]...)
	if err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var credits []int64
	for _, next := range t.appendCharges(nil, request) {
		usage := exact.counters[next.account].AccountUsage
		if t.isExceeded(next.creditKey, usage) {
			return next.getErrno()
		}
		credits = append(credits, t.computeShare(next.creditKey, usage, exact.memberCount))
	}
	c := t.fillCredits[request.Owner]
	if !c.isRenewed && len(credits) > 0 {
		c.balance, c.isRenewed = max(slices.Min(credits), t.volume.getMinFillCredit(exact.memberCount)), true
	}
	return t.debitFill(c, request)
}

// getMinFillCredit keeps the sum of the minimum credits of memberCount nodes within the blocks that writes leave free
// beside preallocations.
func (v volumeLimit) getMinFillCredit(memberCount int64) int64 {
	if !v.hasPreallocations {
		return minFillCredit
	}
	return min(minFillCredit, v.getRewriteBlocks()/(rewriteShare*memberCount))
}

func (t *Tracker) tryDebitFill(request Request) (isDebited bool, _ error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	c := t.fillCredits[request.Owner]
	if c == nil {
		c = &fillCredit{inodes: map[uint64]struct{}{}}
		t.fillCredits[request.Owner] = c
	}
	if !c.isRenewed {
		return false, nil
	}
	return true, t.debitFill(c, request)
}

// debitFill requires mutex.
func (t *Tracker) debitFill(c *fillCredit, request Request) error {
	if c.isPublishing && t.incarnation.Now() < c.pausedUntil {
		return ErrFillsPaused
	}
	c.inodes[request.Inode] = struct{}{}
	if c.balance -= request.Amount; c.balance > 0 || c.isPublishing {
		return nil
	}
	numbers := slices.Sorted(maps.Keys(c.inodes))
	clear(c.inodes)
	c.isPublishing, c.pausedUntil = true, t.incarnation.Now()+maxFillPause
	go func() {
		t.publisher.PublishPages(numbers)
		t.mutex.Lock()
		defer t.mutex.Unlock()
		c.isPublishing, c.isRenewed = false, false
	}()
	return nil
}

// isExceeded requires mutex.
func (t *Tracker) isExceeded(key creditKey, usage meta.AccountUsage) bool {
	return usage.Blocks-usage.OrphanBlocks > t.getLimit(key, usage)
}
