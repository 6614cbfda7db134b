package membership

import (
	"context"
	"fmt"
	"time"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// fenceWaitTimeout covers the expiry of a lease, a fence and its takeover.
	fenceWaitTimeout = 3 * leaseTTL
	// leaseSampleInterval exceeds the resolution of a lease's age, so that the age of a lease without renewals grows between two samples.
	leaseSampleInterval = 1100 * time.Millisecond
)

// WaitForFences returns nil once each member that precedes the call has renewed its lease since, so that every node that
// died earlier is recorded as fenced. It fails after fenceWaitTimeout, or if no live member is left to fence.
func WaitForFences(ctx context.Context, client *kv.Client) error {
	start, term := time.Now(), client.GetTerm()
	var previousAges map[int64]time.Duration
	earlierMembers, err := readMembers(ctx, client)
	if err != nil {
		return err
	}
	isUnproven := map[uint64]bool{}
	for _, member := range earlierMembers {
		isUnproven[member.Incarnation] = true
	}
	for {
		members, err := ListMembers(ctx, client)
		if err != nil {
			return err
		}
		ages := map[int64]time.Duration{}
		for _, member := range members {
			if member.IsAlive {
				if ages[member.Lease], err = client.ReadLeaseAge(ctx, member.Lease); err != nil {
					return err
				}
			}
		}
		// An election resets the age of each lease. The read updates the client's term.
		if _, err := readMembers(ctx, client); err != nil {
			return err
		} else if current := client.GetTerm(); current != term {
			term, previousAges, ages = current, nil, nil
		}
		var nodeNames []string
		hasLiveMember := false
		for _, member := range members {
			hasLiveMember = hasLiveMember || member.IsAlive
			if member.IsAlive && (!isUnproven[member.Incarnation] || isRenewedBetween(previousAges, ages, member.Lease)) {
				delete(isUnproven, member.Incarnation)
			} else {
				nodeNames = append(nodeNames, member.NodeName)
			}
		}
		if len(nodeNames) == 0 {
			return nil
		} else if !hasLiveMember || time.Since(start) > fenceWaitTimeout {
			return fmt.Errorf("nodes %q do not renew their leases and are not yet fenced; run 'leasefs fence' for each", nodeNames)
		}
		previousAges = ages
		if err := wait.Sleep(ctx, leaseSampleInterval); err != nil {
			return err
		}
	}
}

// isRenewedBetween compares two samples of one term that are leaseSampleInterval apart. One sample proves nothing: etcd's new
// leader extends each lease by its election timeout, which makes the age too low or negative, and an age stops growing at leaseTTL.
func isRenewedBetween(previousAges, ages map[int64]time.Duration, lease int64) bool {
	previousAge, hasPreviousAge := previousAges[lease]
	age, hasAge := ages[lease]
	return hasPreviousAge && hasAge && age >= 0 && age <= previousAge && age < leaseTTL
}
