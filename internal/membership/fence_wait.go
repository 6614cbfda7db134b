package membership

import (
	"context"
	"fmt"
	"time"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/wait"
)

// fenceWaitTimeout covers the expiry of a lease, a fence and its takeover.
const fenceWaitTimeout = 3 * leaseTTL

// WaitForFences returns nil once each member has renewed its lease since the call, so that every node that
// died earlier is recorded as fenced. It fails after fenceWaitTimeout, or if no live member is left to fence.
func WaitForFences(ctx context.Context, client *kv.Client) error {
	start := time.Now()
	for renewedAfter, term := start, client.GetTerm(); ; {
		members, err := ListMembers(ctx, client)
		if err != nil {
			return err
		}
		var nodeNames []string
		hasLiveMember := false
		for _, member := range members {
			maxAge, age := time.Since(renewedAfter), kv.MissingLeaseAge
			if member.IsAlive {
				hasLiveMember = true
				if age, err = client.ReadLeaseAge(ctx, member.Lease); err != nil {
					return err
				}
			}
			if age > maxAge {
				nodeNames = append(nodeNames, member.NodeName)
			}
		}
		// An election resets the age of each lease.
		if _, err := readMembers(ctx, client); err != nil {
			return err
		} else if current := client.GetTerm(); current != term {
			renewedAfter, term = time.Now(), current
		} else if len(nodeNames) == 0 {
			return nil
		} else if !hasLiveMember || time.Since(start) > fenceWaitTimeout {
			return fmt.Errorf("nodes %q do not renew their leases and are not yet fenced; run 'leasefs fence' for each", nodeNames)
		}
		if err := wait.Sleep(ctx, pendingFencePollInterval); err != nil {
			return err
		}
	}
}
