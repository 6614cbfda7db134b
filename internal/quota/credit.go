package quota

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

// Resource is what a limit applies to.
type Resource int

// The resources.
const (
	Blocks Resource = iota
	Inodes
)

const (
	// creditShare is the inverse of the share of a limit that all credits together can have, unless minCredits allows more.
	creditShare = 200
	// mergeDelay is the time after which the merged counters of a healthy cluster include a change.
	mergeDelay = 1500 * time.Millisecond
	// creditLifetime ends the polling of the counter of an idle account.
	creditLifetime = time.Minute
)

// ErrFillsPaused tells a page fill to try again soon, while Admit runs in the background. The fill must not just wait: Admit
// publishes other files, and only a further attempt tells a recall that the fill's locked pages are not valid.
var ErrFillsPaused = errors.New("the credit for mapped holes is being renewed")

var minCredits = [...]int64{Blocks: 16 << 20 / disk.BlockSize, Inodes: 256}

// getUsed does not count orphans as inodes, so no create waits for them.
func (r Resource) getUsed(usage meta.AccountUsage) int64 {
	if r == Blocks {
		return usage.Blocks
	}
	return usage.Inodes - usage.OrphanInodes
}

type creditKey struct {
	account  meta.Account
	resource Resource
	// These are set only with the account of the volume.
	isRoot, isPartialChunkCopy, isPreallocated bool
}

// getLimit returns 0 for no limit. It requires mutex.
func (t *Tracker) getLimit(key creditKey, usage meta.AccountUsage) int64 {
	switch limits := t.limits[key.account]; {
	case key.resource == Inodes:
		return limits.Inodes
	case key.account.Kind == meta.AccountVolume:
		return t.volume.getBlockLimit(key, usage)
	case limits.Bytes > 0 && limits.Bytes < disk.BlockSize:
		return -1 // No block fits.
	default:
		return limits.Bytes / disk.BlockSize
	}
}

// isEnforced requires mutex.
func (t *Tracker) isEnforced(key creditKey) bool {
	if key.account.Kind == meta.AccountVolume && (!t.volume.isEnforced || (key.isRoot && !t.volume.hasPreallocations && !t.volume.mayBeOvercommitted)) {
		return false
	}
	return t.getLimit(key, meta.AccountUsage{}) != 0
}

func (k creditKey) getErrno() error {
	if k.account.Kind == meta.AccountVolume {
		return syscall.ENOSPC
	}
	return syscall.EDQUOT
}

// credit is how much of a limited resource the node admits without a read of the store. A renewal first publishes
// what the last credit admitted, and then reads the exact usage. So that read misses at most one credit of each
// other node, and the calls in progress. Tracker.mutex guards all fields but renewing.
type credit struct {
	renewing wait.Mutex

	balance, memberCount int64
	// renewedAt is a boot time.
	renewedAt time.Duration
	// unpublished has the inodes with writes that were admitted since the last renewal.
	unpublished map[uint64]struct{}
	// reclaimDeadline is the boot time that ends the wait for awaitedOrphans blocks of unlinked files.
	reclaimDeadline time.Duration
	awaitedOrphans  int64
}

// Request asks for more of a resource.
type Request struct {
	Owner    meta.Owner
	Resource Resource
	Amount   int64
	// ReplacedBlocks are rewritten elsewhere. If a snapshot holds them, they stay in the volume.
	ReplacedBlocks int64
	// IsPartialChunkCopy means that Amount is 0, and that meta.BlockRanges.IsPartialChunk holds for the replaced chunks.
	IsPartialChunkCopy bool
	// IsPreallocated means that the usage already includes Amount. It is charged only if the volume may be overcommitted.
	IsPreallocated bool
	// Inode is the file that will buffer the blocks, or 0.
	Inode uint64
	// PreviousOwner is set for a change of owner. Its accounts already include Amount.
	PreviousOwner *meta.Owner
}

func (r Request) getCreditKey(account meta.Account) creditKey {
	isVolume := account.Kind == meta.AccountVolume
	return creditKey{account, r.Resource, isVolume && r.Owner.UID == 0, isVolume && r.IsPartialChunkCopy, isVolume && r.IsPreallocated}
}

// charge is the part of a Request that one credit pays.
type charge struct {
	creditKey
	amount int64
	inode  uint64
}

// HasLimits reports whether any owner may have a limit.
func (t *Tracker) HasLimits() bool { return t.hasLimits.Load() }

// MayBeOvercommitted reports whether the volume may lack the space for its preallocated blocks.
func (t *Tracker) MayBeOvercommitted() bool { return t.getVolumeLimit().mayBeOvercommitted }

// IsLimited reports whether Admit can refuse a resource to owner.
func (t *Tracker) IsLimited(owner meta.Owner, resource Resource) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.appendCharges(make([]charge, 0, 3), Request{Owner: owner, Resource: resource, Amount: 1})) > 0
}

// appendCharges requires mutex.
func (t *Tracker) appendCharges(charges []charge, request Request) []charge {
	for index, account := range request.Owner.ListAccounts() {
		next := charge{request.getCreditKey(account), t.volume.getChargedAmount(request, account), request.Inode}
		if next.amount > 0 && t.isEnforced(next.creditKey) && (request.PreviousOwner == nil || request.PreviousOwner.ListAccounts()[index] != account) {
			charges = append(charges, next)
		}
	}
	return charges
}

// TryAdmit admits the request if the current credits cover it.
func (t *Tracker) TryAdmit(request Request) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var credits [3]*credit
	charges := t.appendCharges(make([]charge, 0, len(credits)), request)
	for index, next := range charges {
		if credits[index] = t.credits[next.creditKey]; credits[index] == nil || credits[index].balance < next.amount {
			return false
		}
	}
	for index, next := range charges {
		credits[index].debit(next)
	}
	return true
}

// Admit returns syscall.EDQUOT if the request exceeds a limit, and syscall.ENOSPC if it needs the reserve of root or
// preallocated blocks. The caller must hold no lock that Publisher takes.
func (t *Tracker) Admit(ctx context.Context, request Request) error {
	if t.TryAdmit(request) {
		return nil
	}
	t.mutex.Lock()
	charges := t.appendCharges(nil, request)
	t.mutex.Unlock()
	for _, next := range charges {
		if c, isDebited := t.tryDebit(next); !isDebited {
			if err := t.renewAndDebit(ctx, c, next); err != nil {
				return err
			}
		}
	}
	return nil
}

func (t *Tracker) tryDebit(debited charge) (c *credit, isDebited bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if c = t.credits[debited.creditKey]; c == nil {
		c = &credit{unpublished: map[uint64]struct{}{}}
		t.credits[debited.creditKey] = c
	}
	if isDebited = c.balance >= debited.amount; isDebited {
		c.debit(debited)
	}
	return c, isDebited
}

func (c *credit) debit(debited charge) {
	if c.balance -= debited.amount; debited.inode != 0 {
		c.unpublished[debited.inode] = struct{}{}
	}
}

func (t *Tracker) renewAndDebit(ctx context.Context, c *credit, debited charge) error {
	if err := c.renewing.Lock(ctx); err != nil {
		return err
	}
	defer c.renewing.Unlock()
	if _, isDebited := t.tryDebit(debited); isDebited {
		return nil
	}
	if err := t.publishAdmitted(ctx, c); err != nil {
		return err
	}
	for reclamation := t.startReclamationWait(); ; {
		exact, err := t.readExactUsage(ctx, debited.account)
		if err != nil {
			return err
		}
		if mustWait, err := t.applyRenewal(debited, exact.counters[debited.account].AccountUsage, exact.memberCount); !mustWait || reclamation.hasExpired() {
			return err
		} else if err := reclamation.sleep(ctx); err != nil {
			return err
		} else if reclamation.isExtended {
			t.mutex.Lock()
			c.reclaimDeadline = reclamation.deadline
			t.mutex.Unlock()
		}
	}
}

func (t *Tracker) publishAdmitted(ctx context.Context, c *credit) error {
	t.mutex.Lock()
	admitted := c.unpublished
	c.balance, c.unpublished = 0, map[uint64]struct{}{}
	t.mutex.Unlock()
	t.publisher.PublishInodes(ctx, slices.Sorted(maps.Keys(admitted)))
	if ctx.Err() != nil {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		maps.Copy(c.unpublished, admitted)
	}
	return ctx.Err()
}

// applyRenewal debits the request from a new credit, or refuses it. mustWait means that the reclamation of orphans
// may reverse the refusal.
func (t *Tracker) applyRenewal(debited charge, usage meta.AccountUsage, memberCount int64) (mustWait bool, _ error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	key := debited.creditKey
	c, now := t.credits[key], t.incarnation.Now()
	remaining := t.getLimit(key, usage) - key.resource.getUsed(usage)
	if !t.isEnforced(key) {
		return false, nil
	} else if remaining >= debited.amount || (key.isRoot && !t.volume.keepsBlocks(usage)) {
		c.memberCount, c.renewedAt, c.awaitedOrphans = memberCount, now, 0
		c.balance = max(t.computeCredit(key, usage), debited.amount)
		c.debit(debited)
		return false, nil
	}
	if usage.OrphanBlocks != c.awaitedOrphans {
		c.awaitedOrphans, c.reclaimDeadline = usage.OrphanBlocks, now+reclaimTimeout
	}
	mustWait = key.resource == Blocks && remaining+usage.OrphanBlocks >= debited.amount && now < c.reclaimDeadline
	return mustWait, key.getErrno()
}

// computeCredit returns the node's share of what remains of a limit, up to the largest credit. It requires mutex.
func (t *Tracker) computeCredit(key creditKey, usage meta.AccountUsage) int64 {
	limit, memberCount := t.getLimit(key, usage), t.credits[key].memberCount
	remaining := limit - key.resource.getUsed(usage)
	return min(max(remaining, 0)/(2*memberCount), max(limit/creditShare/memberCount, minCredits[key.resource]))
}

// reduceCredits adapts old credits to what other nodes have used since, so that an idle node does not exceed a limit later.
func (t *Tracker) reduceCredits(ctx context.Context, volumeUsage meta.AccountUsage) error {
	var accounts []meta.Account
	renewedBefore := t.incarnation.Now() - mergeDelay
	t.visitCredits(renewedBefore, func(key creditKey, _ *credit) { accounts = append(accounts, key.account) })
	slices.SortFunc(accounts, func(x, y meta.Account) int { return cmp.Or(cmp.Compare(x.Kind, y.Kind), cmp.Compare(x.ID, y.ID)) })
	counters, err := readMergedCounters(ctx, t.incarnation.Client, slices.Compact(accounts))
	if err == nil {
		counters[meta.Account{}] = Counter{AccountUsage: volumeUsage}
		t.visitCredits(renewedBefore, func(key creditKey, c *credit) {
			c.balance = min(c.balance, t.computeCredit(key, counters[key.account].AccountUsage))
		})
	}
	t.expireCredits(renewedBefore - creditLifetime)
	return err
}

func (t *Tracker) expireCredits(renewedBefore time.Duration) {
	t.visitCredits(renewedBefore, func(_ creditKey, c *credit) { c.balance = 0 })
}

// visitCredits calls visit under mutex for each credit with a balance from boot time renewedBefore or earlier.
func (t *Tracker) visitCredits(renewedBefore time.Duration, visit func(creditKey, *credit)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for key, c := range t.credits {
		if c.balance > 0 && c.renewedAt <= renewedBefore {
			visit(key, c)
		}
	}
}
