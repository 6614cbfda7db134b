package lock

import (
	"context"
	"errors"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

// The unlock of a contended flock stores a reservation as the key of the node at the head of the queue. To other nodes that is an
// exclusive delegation, so none is granted a lock before it has recalled that. Its owner can therefore claim it: it answers its request
// at once, and replaces the reservation with the lock while the program runs. Any other reader on that node deletes the reservation,
// or waits for the running claim. So a request that was cancelled meanwhile has never held a lock.

// reservations is guarded by AdvisoryTable.mutex.
type reservations struct {
	// endedRevision is the latest revision of a reservation, of any inode, whose claim or deletion has begun.
	endedRevision int64
	// claims has a channel for each inode with a running claim, which is closed after its commit.
	claims map[uint64]chan struct{}
}

// commitWithReservation commits operation, which leaves next. It adds a reservation if only the head of the queue can proceed.
func (a Advisory) commitWithReservation(operation *kv.Operation, next *advisoryState, successors []uint64) (revision int64, err error) {
	if len(next.own)+len(next.foreign) > 0 || len(successors) != 1 || next.queue[0].Incarnation != successors[0] || !next.queue[0].IsFlock || !next.queue[0].IsExclusive {
		return a.incarnation.Committer.Commit(operation)
	}
	reserving, all, ownKey := operation.Clone(), kv.Prefix(meta.ClassAdvisory.Key(a.inode)), a.getOwnKey()
	reserving.RequireNoneNewer(kv.Span{Start: all.Start, End: ownKey}, next.revision)
	reserving.RequireNoneNewer(all.After(ownKey), next.revision)
	reserving.RequirePresent(next.queue[0].key)
	reserving.RequirePresent(meta.ClassMember.Key(successors[0]))
	reserving.Put(meta.ClassAdvisory.Key(a.inode, successors[0]), meta.NewReservation().Encode())
	if revision, err = a.incarnation.Committer.Commit(reserving); errors.Is(err, kv.ErrConflict) {
		return a.incarnation.Committer.Commit(operation)
	}
	return revision, err
}

// tryClaim reports whether the reservation in state has granted change, which it then stores in the background.
func (a Advisory) tryClaim(state *advisoryState, change lockChange) bool {
	if !state.isReserved || !change.locks[0].IsFlock || a.incarnation.Now() >= a.incarnation.GetValidUntil() || a.incarnation.Lifetime.Err() != nil {
		return false
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	r := &a.reservations
	if state.ownRevision <= r.endedRevision {
		return false
	}
	stored := make(chan struct{})
	r.endedRevision, r.claims[a.inode] = state.ownRevision, stored
	wait.Go(func() {
		change.isClaim = true
		for { // Only the end of the incarnation can cause a conflict.
			_, err := a.storeOwnLocks(state, change, &kv.Operation{})
			if err == nil || errors.Is(err, kv.ErrConflict) || wait.Sleep(a.incarnation.Lifetime, kv.StoreFullRetryDelay) != nil {
				break
			}
		}
		a.mutex.Lock()
		defer a.mutex.Unlock()
		delete(r.claims, a.inode)
		close(stored)
	})
	return true
}

func (a Advisory) findClaim() chan struct{} {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.reservations.claims[a.inode]
}

// endReservation returns once the reservation that was written at revision is claimed and replaced, or deleted.
func (a Advisory) endReservation(ctx context.Context, revision int64) error {
	a.mutex.Lock()
	a.reservations.endedRevision = max(a.reservations.endedRevision, revision)
	a.mutex.Unlock()
	if stored := a.findClaim(); stored != nil {
		select {
		case <-stored:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	var operation kv.Operation
	operation.RequireRevision(a.getOwnKey(), revision)
	operation.Delete(a.getOwnKey())
	if _, err := a.incarnation.Committer.Commit(&operation); !errors.Is(err, kv.ErrConflict) {
		return err
	}
	return nil
}
