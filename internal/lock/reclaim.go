package lock

import (
	"context"
	"errors"
	"slices"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// The advisory key of a revoked incarnation stays while its process may join again, unless a grant conflicts with it. That grant
// deletes it. So its presence proves that nobody has had one of its locks since.

// ErrLockPassedOn reports that another node may have been granted a lock of a revoked incarnation.
var ErrLockPassedOn = errors.New("the lock has passed on")

// Reclaim gives this incarnation, which must have none on the inode, the locks that the revoked incarnation previous has held.
func (a Advisory) Reclaim(ctx context.Context, previous uint64, locks meta.AdvisoryLocks) error {
	pair, err := a.incarnation.Client.ReadKey(ctx, meta.ClassAdvisory.Key(a.inode, previous))
	if err != nil {
		return err
	} else if !pair.Exists() {
		return ErrLockPassedOn
	} else if stored, err := meta.DecodeAdvisoryLocks(pair); err != nil {
		return err
	} else if !includesLocks(stored, locks) { // The reply to a release was lost.
		return ErrLockPassedOn
	}
	var operation kv.Operation
	operation.RequireRevision(pair.Key, pair.ModRevision)
	operation.RequireRevision(a.getOwnKey(), 0)
	operation.Delete(pair.Key)
	operation.Put(a.getOwnKey(), locks.Encode())
	if _, err = a.incarnation.Committer.Commit(&operation); errors.Is(err, kv.ErrConflict) {
		return ErrLockPassedOn
	}
	return err
}

// includesLocks reports whether stored keeps out every request that locks do.
func includesLocks(stored, locks meta.AdvisoryLocks) bool {
	exclusive := slices.DeleteFunc(slices.Clone(stored), func(held meta.AdvisoryLock) bool { return !held.IsExclusive })
	return !slices.ContainsFunc(locks, func(held meta.AdvisoryLock) bool {
		if stored.IsDelegation() {
			return held.IsExclusive && len(exclusive) == 0
		} else if held.IsExclusive {
			return len(RemoveRanges(meta.AdvisoryLocks{held}, exclusive)) > 0
		}
		return len(RemoveRanges(meta.AdvisoryLocks{held}, stored)) > 0
	})
}

// deleteRevokedConflicts is part of each grant, whose result is locks.
func (a Advisory) deleteRevokedConflicts(operation *kv.Operation, state *advisoryState, locks meta.AdvisoryLocks) {
	var holders []uint64
	for _, revoked := range state.revoked {
		conflicts := func(granted meta.AdvisoryLock) bool {
			return revoked.conflictsWith(HeldLock{granted, a.incarnation.ID})
		}
		if !slices.Contains(holders, revoked.Incarnation) && slices.ContainsFunc(locks, conflicts) {
			holders = append(holders, revoked.Incarnation)
			operation.Delete(meta.ClassAdvisory.Key(a.inode, revoked.Incarnation))
		}
	}
}
