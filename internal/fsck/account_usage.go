package fsck

import (
	"context"
	"fmt"
	"sync"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/quota"
)

// KindAccountUsage is a counter of a user, a group or the volume that differs from the sum of its inodes.
const KindAccountUsage Kind = "account-usage"

// accountSums has the usage of the scanned inodes. It is safe for concurrent use.
type accountSums struct {
	mutex     sync.Mutex
	byAccount map[meta.Account]meta.AccountUsage
}

func (s *accountSums) addInodes(inodes []*meta.Inode) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, inode := range inodes {
		for _, account := range inode.GetOwner().ListAccounts() {
			s.byAccount[account] = s.byAccount[account].Add(inode.GetUsage())
		}
	}
}

// checkMetadataAndUsage also compares the counters of the accounts that did not change during the scan. It omits
// that if there are other violations, because those explain a difference and their repair causes a recount.
func (c *checker) checkMetadataAndUsage(ctx context.Context, report *Report) error {
	before, err := quota.ReadUsage(ctx, c.client)
	if err != nil {
		return err
	}
	startRevision := c.client.GetRevision()
	c.accounts.byAccount = map[meta.Account]meta.AccountUsage{}
	for account := range before.Counters {
		c.accounts.byAccount[account] = meta.AccountUsage{}
	}
	if err := c.checkMetadata(ctx, report); err != nil || !before.IsComplete || len(c.findings.violations) > 0 {
		return err
	}
	after, err := quota.ReadUsage(ctx, c.client)
	if err != nil {
		return err
	}
	for account, expected := range c.accounts.byAccount {
		if counter := after.Counters[account]; counter.Revision <= startRevision && counter.AccountUsage != expected {
			c.findings.add(KindAccountUsage, account.GetKey(meta.ClassAccountUsage), 0,
				fmt.Sprintf("the counters of %s are %+v, but its inodes add up to %+v", account, counter.AccountUsage, expected))
		}
	}
	return nil
}

// invalidateUsage precedes a repair, which does not log its usage changes.
func (r *repairer) invalidateUsage(ctx context.Context) error {
	if !r.isCounted {
		return nil
	}
	r.isCounted = false
	var operation kv.Operation
	quota.PlanRecount(&operation)
	return r.offline.Commit(ctx, &operation)
}

// recountUsage follows the quota.PlanRecount of issueIncarnation or invalidateUsage. A node would count too, but
// meanwhile it would admit writes to blocks that uncounted files have reserved or stored.
func (r *repairer) recountUsage(ctx context.Context, _ []Violation) error {
	merger := quota.Merger{
		Client: r.client,
		Commit: func(operation *kv.Operation) (int64, error) {
			if err := r.offline.Commit(ctx, operation); err != nil {
				return 0, err
			}
			state, err := r.client.ReadKey(ctx, meta.ClassUsageState.Key())
			return state.ModRevision, err
		},
		NewLogKey: func(class meta.Class) string {
			r.logSequence++
			return class.Key(r.incarnation, r.logSequence)
		},
	}
	err := merger.Merge(ctx)
	r.isCounted = err == nil
	return err
}

// completeUsage counts the usage unless the stored count is complete. An interrupted run can have left it incomplete without a violation.
func (r *repairer) completeUsage(ctx context.Context) error {
	if r.offline.Volume.FormatVersion < meta.FormatVersion { // A count is no reason to convert a volume without violations. Its nodes count the usage.
		return nil
	}
	if usage, err := quota.ReadUsage(ctx, r.client); err != nil || usage.IsComplete {
		return err
	}
	if r.incarnation == 0 {
		if err := r.issueIncarnation(ctx); err != nil {
			return err
		}
	}
	return r.recountUsage(ctx, nil)
}
