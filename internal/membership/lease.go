package membership

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// leaseSet has the leases to which an incarnation's alive key may be attached: one, except while it
// is being replaced. Only replaceLease changes it after the join.
type leaseSet struct {
	// term is a Raft term of the store in which the lease was granted, or an earlier one.
	term uint64
	// joinLease is the first lease, which is no longer renewed once it is replaced.
	joinLease int64

	mutex sync.Mutex
	ids   []int64
}

func (s *leaseSet) list() []int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.ids)
}

func (s *leaseSet) set(ids ...int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.ids = ids
}

// renewLeases gives up early, because the client's timeouts grow with each retry: after a long outage
// one unanswered attempt would outlast the lease that the new leader has just extended.
func renewLeases(ctx context.Context, client *kv.Client, ids ...int64) error {
	ctx, cancel := context.WithTimeout(ctx, leaseTTL/4)
	defer cancel()
	for _, id := range ids {
		if err := client.RenewLease(ctx, id); err != nil && ctx.Err() == nil {
			return err
		}
	}
	return nil
}

// replaceLease moves the alive key to a new lease after an election. An etcd leader that resumes from
// a stop revokes the leases that it believes have expired, and its successor commits that although it
// has been renewing them. The stopped leader does not know the new lease. See journal/review.md.
func (i *Incarnation) replaceLease(ctx context.Context) error {
	term := i.Client.GetTerm()
	if term == i.leases.term {
		return nil
	}
	aliveKey := meta.ClassAlive.Key(i.ID)
	alive, err := i.Client.ReadKey(ctx, aliveKey)
	if err != nil || !alive.Exists() {
		return err
	}
	lease, err := i.Client.GrantLease(ctx, longLeaseTTL)
	if err != nil {
		return err
	}
	previous := i.leases.list()
	i.leases.set(append(previous, lease)...)
	var operation kv.Operation
	operation.RequireRevision(aliveKey, alive.ModRevision)
	i.putMemberKeys(&operation, lease, alive.Value)
	// After an error the key may have moved, so both leases are renewed until a later attempt succeeds.
	if _, err = i.Client.Apply(ctx, &operation); err == nil {
		i.leases.term = term
		i.leases.set(lease)
	}
	return err
}

func (i *Incarnation) putMemberKeys(operation *kv.Operation, lease int64, aliveValue []byte) {
	operation.PutWithLease(meta.ClassAlive.Key(i.ID), aliveValue, lease)
	operation.Put(meta.ClassMember.Key(i.ID), meta.Member{
		NodeName: i.NodeName, Version: i.Version, Lease: lease, JoinLease: i.leases.joinLease, FenceIdentity: i.Writer.Identity(), HasMarker: true,
		DiskBytes: i.DiskBytes, HasLongLease: true, Predecessor: i.Predecessor,
	}.Encode())
}

func (i *Incarnation) revokeLeases(ctx context.Context) (err error) {
	for _, id := range slices.Compact(append(i.leases.list(), i.leases.joinLease)) {
		err = errors.Join(err, i.Client.RevokeLease(ctx, id))
	}
	return err
}

// deleteAliveKey has the effect of the expiry of a member's lease, whichever lease it has by then.
func deleteAliveKey(ctx context.Context, client *kv.Client, id uint64) error {
	var operation kv.Operation
	operation.Delete(meta.ClassAlive.Key(id))
	_, err := client.Apply(ctx, &operation)
	return err
}
