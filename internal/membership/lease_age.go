package membership

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// The store would expire the lease of a node that nobody needs, and etcd counts its own stalls against each lease. So a
// member takes a long lease, which the other members end. Safety does not depend on when a lease ends.
const (
	longLeaseTTL = time.Hour
	// maxFreshAge is the highest age of a lease that is renewed in each HeartbeatInterval.
	maxFreshAge         = time.Second
	leaseAgeConcurrency = 16
)

// readLeaseAges returns the age of each member's lease, or 0 if that is not a long one.
func readLeaseAges(ctx context.Context, client *kv.Client, members []Member) ([]time.Duration, error) {
	ages := make([]time.Duration, len(members))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(leaseAgeConcurrency)
	for index, member := range members {
		if member.HasLongLease {
			group.Go(func() (err error) {
				ages[index], err = client.ReadLeaseAge(ctx, member.Lease)
				return err
			})
		}
	}
	return ages, group.Wait()
}

// ReadIsAlive returns the current Member.IsAlive of incarnation id.
func ReadIsAlive(ctx context.Context, client *kv.Client, id uint64) (bool, error) {
	members, err := readMembers(ctx, client, id)
	if err == nil {
		err = markExpiredMembers(ctx, client, members)
	}
	return len(members) > 0 && members[0].IsAlive, err
}

// markExpiredMembers replaces IsAlive with IsSilent after a confirmed silence, or where a long lease is older than leaseTTL,
// because no peer may be left to confirm it.
func markExpiredMembers(ctx context.Context, client *kv.Client, members []Member) error {
	ages, err := readLeaseAges(ctx, client, members)
	for index, age := range ages {
		if member := &members[index]; member.IsAlive && (age > leaseTTL || (age > maxFreshAge && meta.IsSilenceConfirmed(member.silence))) {
			member.IsAlive, member.IsSilent = false, true
		}
	}
	return err
}
