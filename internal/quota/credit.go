package quota

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/kv"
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
	// reclaimTimeout is how long a write waits for the reclamation of unlinked files, which may instead be open.
	reclaimTimeout = 5 * time.Second
	reclaimPoll    = 100 * time.Millisecond
	// mergeDelay is the time after which the merged counters of a healthy cluster include a change.
	mergeDelay = 1500 * time.Millisecond
	// creditLifetime ends the polling of the counter of an idle account.
	creditLifetime = time.Minute
)

var minCredits = [...]int64{Blocks: 16 << 20 / disk.BlockSize, Inodes: 256}

// getRemaining returns how much more the limits allow. Orphans do not count as inodes, so no create waits for them.
func (r Resource) getRemaining(limits meta.Limits, usage meta.AccountUsage) (remaining int64, isLimited bool) {
	if r == Blocks {
		return limits.Bytes/disk.BlockSize - usage.Blocks, limits.Bytes != 0
	}
	return limits.Inodes - usage.Inodes + usage.OrphanInodes, limits.Inodes != 0
}

type creditKey struct {
	account  meta.Account
	resource Resource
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
	// Inode is the file that will buffer the blocks, or 0.
	Inode uint64
	// PreviousOwner is set for a change of owner. Its accounts already include Amount.
	PreviousOwner *meta.Owner
}

// HasLimits reports whether any owner may have a limit.
func (t *Tracker) HasLimits() bool { return t.hasLimits.Load() }

// IsLimited reports whether Admit can refuse a resource to owner.
func (t *Tracker) IsLimited(owner meta.Owner, resource Resource) bool {
	return len(t.appendLimitedKeys(make([]creditKey, 0, 3), Request{Owner: owner, Resource: resource})) > 0
}

func (t *Tracker) appendLimitedKeys(keys []creditKey, request Request) []creditKey {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index, account := range request.Owner.ListAccounts() {
		_, isLimited := request.Resource.getRemaining(t.limits[account], meta.AccountUsage{})
		usesReserve := account.Kind == meta.AccountVolume && request.Owner.UID == 0
		if isLimited && !usesReserve && (request.PreviousOwner == nil || request.PreviousOwner.ListAccounts()[index] != account) {
			keys = append(keys, creditKey{account, request.Resource})
		}
	}
	return keys
}

// Admit returns syscall.EDQUOT if the request exceeds a limit, and syscall.ENOSPC if it needs the reserve of root.
// The caller must hold no lock that PublishFunc takes.
func (t *Tracker) Admit(ctx context.Context, request Request) error {
	if request.Amount <= 0 {
		return nil
	}
	for _, key := range t.appendLimitedKeys(make([]creditKey, 0, 3), request) {
		if c, isDebited := t.tryDebit(key, request); !isDebited {
			if err := t.renewAndDebit(ctx, key, c, request); err != nil {
				return err
			}
		}
	}
	return nil
}

// CheckNotExceeded fails like Admit if the linked files of owner were beyond a limit on blocks at the last merge.
// It waits only for the store.
func (t *Tracker) CheckNotExceeded(ctx context.Context, owner meta.Owner) error {
	accounts := owner.ListAccounts()
	counters, err := readMergedCounters(ctx, t.incarnation.Client, accounts[:])
	keys := t.appendLimitedKeys(nil, Request{Owner: owner, Resource: Blocks})
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, key := range keys {
		usage := counters[key.account].AccountUsage
		if remaining, isLimited := Blocks.getRemaining(t.limits[key.account], usage); isLimited && remaining+usage.OrphanBlocks < 0 {
			return key.getErrno()
		}
	}
	return err
}

func (t *Tracker) tryDebit(key creditKey, request Request) (c *credit, isDebited bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if c = t.credits[key]; c == nil {
		c = &credit{unpublished: map[uint64]struct{}{}}
		t.credits[key] = c
	}
	if isDebited = c.balance >= request.Amount; isDebited {
		c.debit(request)
	}
	return c, isDebited
}

func (c *credit) debit(request Request) {
	if c.balance -= request.Amount; request.Inode != 0 {
		c.unpublished[request.Inode] = struct{}{}
	}
}

func (t *Tracker) renewAndDebit(ctx context.Context, key creditKey, c *credit, request Request) error {
	if err := c.renewing.Lock(ctx); err != nil {
		return err
	}
	defer c.renewing.Unlock()
	if _, isDebited := t.tryDebit(key, request); isDebited {
		return nil
	}
	if err := t.publishAdmitted(ctx, c); err != nil {
		return err
	}
	for deadline := t.incarnation.Now() + reclaimTimeout; ; {
		logs, err := readLogs(ctx, t.incarnation.Client, getCounterQuery(key.account), kv.Query{Span: meta.ClassMember.GetSpan(), CountOnly: true})
		if err != nil {
			return err
		}
		usage, memberCount := logs.sumCounters()[key.account].AccountUsage, max(logs.results[1].Count, 1)
		if mustWait, err := t.applyRenewal(key, request, usage, memberCount); !mustWait || t.incarnation.Now() >= deadline {
			return err
		} else if err := wait.Sleep(ctx, reclaimPoll); err != nil {
			return err
		}
	}
}

func (t *Tracker) publishAdmitted(ctx context.Context, c *credit) error {
	t.mutex.Lock()
	admitted := c.unpublished
	c.balance, c.unpublished = 0, map[uint64]struct{}{}
	t.mutex.Unlock()
	t.publish(ctx, slices.Sorted(maps.Keys(admitted)))
	if ctx.Err() != nil {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		maps.Copy(c.unpublished, admitted)
	}
	return ctx.Err()
}

// applyRenewal debits the request from a new credit, or refuses it. mustWait means that the reclamation of orphans
// may reverse the refusal.
func (t *Tracker) applyRenewal(key creditKey, request Request, usage meta.AccountUsage, memberCount int64) (mustWait bool, _ error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	c, now := t.credits[key], t.incarnation.Now()
	remaining, isLimited := key.resource.getRemaining(t.limits[key.account], usage)
	if !isLimited {
		return false, nil
	} else if remaining >= request.Amount {
		c.memberCount, c.renewedAt, c.awaitedOrphans = memberCount, now, 0
		c.balance = max(t.computeCredit(key, usage), request.Amount)
		c.debit(request)
		return false, nil
	}
	if usage.OrphanBlocks != c.awaitedOrphans {
		c.awaitedOrphans, c.reclaimDeadline = usage.OrphanBlocks, now+reclaimTimeout
	}
	mustWait = key.resource == Blocks && remaining+usage.OrphanBlocks >= request.Amount && now < c.reclaimDeadline
	return mustWait, key.getErrno()
}

// computeCredit returns the node's share of what remains of a limit, up to the largest credit. It requires mutex.
func (t *Tracker) computeCredit(key creditKey, usage meta.AccountUsage) int64 {
	limits, memberCount := t.limits[key.account], t.credits[key].memberCount
	limit, _ := key.resource.getRemaining(limits, meta.AccountUsage{})
	remaining, _ := key.resource.getRemaining(limits, usage)
	return min(max(remaining, 0)/(2*memberCount), max(limit/creditShare/memberCount, minCredits[key.resource]))
}

// reduceCredits adapts old credits to what other nodes have used since, so that an idle node does not exceed a limit later.
func (t *Tracker) reduceCredits(ctx context.Context) error {
	var accounts []meta.Account
	renewedBefore := t.incarnation.Now() - mergeDelay
	t.visitCredits(renewedBefore, func(key creditKey, _ *credit) { accounts = append(accounts, key.account) })
	slices.SortFunc(accounts, func(x, y meta.Account) int { return cmp.Or(cmp.Compare(x.Kind, y.Kind), cmp.Compare(x.ID, y.ID)) })
	counters, err := readMergedCounters(ctx, t.incarnation.Client, slices.Compact(accounts))
	if err == nil {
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
