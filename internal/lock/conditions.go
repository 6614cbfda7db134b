package lock

import (
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// GetSharedKey returns the key of an incarnation's shared lock.
func GetSharedKey(inode, incarnation uint64) string {
	return meta.ClassLock.Key(inode, meta.LockShared, incarnation)
}

// ListKeys returns the query for the shared locks and waiters of an inode.
func ListKeys(inode uint64) kv.Query {
	return kv.Query{Span: kv.Prefix(meta.ClassLock.Key(inode)), KeysOnly: true}
}

// ListSharedKeys returns the query for the shared locks of an inode.
func ListSharedKeys(inode uint64) kv.Query {
	return kv.Query{Span: kv.Prefix(meta.ClassLock.Key(inode, meta.LockShared)), KeysOnly: true}
}

// RequireNoWaiter adds the condition under which a shared lock may be granted without a ticket.
func RequireNoWaiter(operation *kv.Operation, inode uint64) {
	operation.RequireEmpty(kv.Prefix(meta.ClassLock.Key(inode, meta.LockWaiting)))
}

// RequireUncontended adds the condition that the inode has no waiter, and no shared lock except
// that of sharedHolder, which may be 0.
func RequireUncontended(operation *kv.Operation, inode, sharedHolder uint64) {
	requireNoOtherKey(operation, meta.ClassLock.BuildSpan(operation, inode), inode, sharedHolder, GetSharedKey)
}

// RequireNoSharedHolder is RequireUncontended, except that it allows waiters.
func RequireNoSharedHolder(operation *kv.Operation, inode, sharedHolder uint64) {
	requireNoOtherKey(operation, meta.ClassLock.BuildSpan(operation, inode, meta.LockShared), inode, sharedHolder, GetSharedKey)
}

func requireNoOtherKey(operation *kv.Operation, all kv.Span, inode, holder uint64, getKey func(inode, holder uint64) string) {
	if holder == 0 {
		operation.RequireEmpty(all)
		return
	}
	ownKey := getKey(inode, holder)
	operation.RequireEmpty(kv.Span{Start: all.Start, End: ownKey})
	operation.RequireEmpty(all.After(ownKey))
}
