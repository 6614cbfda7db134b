// Package reclaim frees the space of orphans: inodes without a link, and files whose truncation was interrupted.
//
// An orphan is deleted once every read horizon has passed its unlink and it has no pin. A node that has it open has either a hold from
// before the unlink, or a pin; retained.go covers a fenced one. Until then the store lists the orphan, so that another incarnation
// can adopt it. A logged orphan is in an inline log or an orphan log, and one write deletes it. Any other orphan
// has an orphan key. A logged orphan gets one if it is pinned or has changed.
//
// Lock order: Reclaimer.mutex is the only lock, and nothing is called under it.
package reclaim

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
)

const (
	concurrency = 8
	// intervalPerMember spaces a node's passes, each of which lists all horizons, so that all nodes
	// together make at most 100 a second.
	intervalPerMember = 10 * time.Millisecond
)

// keyedOrphan is an inode whose orphan key was written at revision or later.
type keyedOrphan struct {
	number   uint64
	revision int64
}

// Transactions is package txn, which lists each orphan through PlanUnlink and makes all of the Reclaimer's changes.
type Transactions interface {
	PlanOrphanChange(operation *kv.Operation, previous, next *meta.Inode)
	CommitOrphans(operation *kv.Operation) (revision int64, err error)
}

// Reclaimer reclaims the orphans of one incarnation in the background.
type Reclaimer struct {
	incarnation  *membership.Incarnation
	allocator    *alloc.Allocator
	transactions Transactions
	// trimLinkedFile frees the excess extent blocks of a file under its exclusive lock.
	trimLinkedFile func(ctx context.Context, number uint64) error

	// Only runPass uses these. nextPassAt is a boot time.
	nextPassAt  time.Duration
	mayHaveLogs bool
	// unscanned has the sorted numbers of the pinned orphans that the current scan of the pins has yet to reach.
	unscanned []uint64
	// lastRetainer is the incarnation that the latest warning of pinForRetainer names.
	lastRetainer atomic.Uint64

	mutex sync.Mutex
	// logged has the version of each logged orphan that its unlink wrote.
	logged []*meta.Inode
	keyed  []keyedOrphan
	// pinned has the keyed orphans that wait for the next scan of the pins.
	pinned []uint64
}

// New returns a Reclaimer, whose Start must precede any other call.
func New(incarnation *membership.Incarnation, allocator *alloc.Allocator, trimLinkedFile func(ctx context.Context, number uint64) error) *Reclaimer {
	return &Reclaimer{incarnation: incarnation, allocator: allocator, trimLinkedFile: trimLinkedFile}
}

// Start reclaims orphans until the incarnation ends.
func (r *Reclaimer) Start(transactions Transactions) {
	r.transactions = transactions
	r.incarnation.Repeat("reclaim orphans", alloc.HorizonInterval/2, r.runPass)
}

// isLoggable reports whether one write deletes the orphan, and no writer is about to change or link it.
func isLoggable(record *meta.Inode) bool {
	return record.ExtentBlockLimit <= 1 && !record.SharedAppend && record.Writer == 0 && !record.Preallocation.HasSpilledRanges
}

// PlanUnlink lists an orphan in the operation that writes record without links. The caller must hold the read
// horizon from before the commit until it has called AddUnlinked.
func (r *Reclaimer) PlanUnlink(operation *kv.Operation, record *meta.Inode) {
	if isLoggable(record) {
		meta.LogOrphanInline(operation, record.Number)
	} else {
		PutOrphanKey(operation, record.Number, r.incarnation.ID)
	}
}

// PutOrphanKey adds the write of the key that makes owner responsible for an inode's unreferenced space.
func PutOrphanKey(operation *kv.Operation, number, owner uint64) {
	operation.Put(meta.ClassOrphan.Key(number), meta.EncodeNumber(owner))
}

// AddUnlinked queues the record of PlanUnlink, which has the revision of the commit.
func (r *Reclaimer) AddUnlinked(record *meta.Inode) {
	if isLoggable(record) {
		r.addLogged(record)
	} else {
		r.AddKeyed(record.Number, record.Revision)
	}
}

// AddKeyed queues an inode whose orphan key was written at revision or later.
func (r *Reclaimer) AddKeyed(number uint64, revision int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.keyed = append(r.keyed, keyedOrphan{number, revision})
}

func (r *Reclaimer) addLogged(records ...*meta.Inode) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.logged = append(r.logged, records...)
}

func (r *Reclaimer) countOrphans() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.logged) + len(r.keyed)
}

// takeOrphans dequeues the orphans up to safeRevision.
func (r *Reclaimer) takeOrphans(safeRevision int64) (logged []*meta.Inode, keyed []keyedOrphan) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return extractMatches(&r.logged, func(record *meta.Inode) bool { return record.Revision <= safeRevision }),
		extractMatches(&r.keyed, func(orphan keyedOrphan) bool { return orphan.revision <= safeRevision })
}

// extractMatches removes the elements for which isMatch reports true, and returns them.
func extractMatches[T any](elements *[]T, isMatch func(T) bool) (matches []T) {
	*elements = slices.DeleteFunc(*elements, func(element T) bool {
		if !isMatch(element) {
			return false
		}
		matches = append(matches, element)
		return true
	})
	return matches
}

func (r *Reclaimer) runPass(ctx context.Context) error {
	if err := r.requeueUnpinned(ctx); err != nil {
		return err
	}
	if r.incarnation.Now() < r.nextPassAt || (!r.mayHaveLogs && r.countOrphans() == 0) {
		return nil
	}
	var bound orphanBound
	var err error
	if bound.safeRevision, bound.memberCount, bound.retained, err = alloc.ReadOrphanBound(ctx, r.incarnation.Client); err != nil {
		return err
	}
	r.nextPassAt = r.incarnation.Now() + time.Duration(bound.memberCount)*intervalPerMember
	logged, keyed := r.takeOrphans(bound.safeRevision)
	r.mayHaveLogs = r.mayHaveLogs || len(logged) > 0
	if err = r.reclaimLogged(ctx, logged, bound); err == nil && r.mayHaveLogs {
		err = r.deleteLogs(ctx, bound.safeRevision)
	}
	var group errgroup.Group
	group.SetLimit(concurrency)
	for _, orphan := range keyed {
		group.Go(func() error { return r.reclaimOrRequeue(ctx, orphan, bound) })
	}
	return errors.Join(err, group.Wait())
}
