package membership

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// livePeerFailureLimit exceeds 1 so that one peer's broken fence device does not block every mount.
	livePeerFailureLimit = 3
	// peerLeaveTimeout is long enough for a member that really is off to notice that, or to lose its lease.
	peerLeaveTimeout = leaseTTL + 2*writeProbeInterval
)

// checkLivePeer verifies that this node's fence device knows a running member. One suffices, because each
// member has passed the same check against an older one.
func checkLivePeer(ctx context.Context, config Config, members []Member) error {
	checker, isChecker := config.Fence.(fence.LivePeerChecker)
	if !isChecker {
		return nil
	}
	// A predecessor has passed this check with the same options, and a slow agent would stall its mount.
	if slices.ContainsFunc(members, func(member Member) bool { return member.Incarnation == config.Predecessor && member.IsRetired }) {
		return nil
	}
	var failures []error
	for _, member := range members {
		if !member.IsAlive || member.Incarnation == config.Predecessor || len(failures) == livePeerFailureLimit {
			continue
		}
		if isAlive, err := ReadIsAlive(ctx, config.Client, member.Incarnation); err != nil {
			return err
		} else if !isAlive {
			continue
		}
		checkErr := checker.CheckLivePeer(ctx, member.FenceIdentity)
		if errors.Is(checkErr, fence.ErrPeerKeyMissing) && isOnMembersDisk(ctx, config, checker, members) {
			return nil
		}
		// A fence follows the end of the lease, so a member that is still alive was not fenced before the check.
		timeout := time.Duration(0)
		if errors.Is(checkErr, fence.ErrPeerReportedOff) {
			timeout = peerLeaveTimeout
		}
		hasLeft, err := waitForLeaseEnd(ctx, config, member, timeout)
		switch {
		case err != nil:
			return errors.Join(checkErr, err)
		case hasLeft:
		case checkErr == nil:
			return nil
		case errors.Is(checkErr, fence.ErrPeerReportedOff):
			return fmt.Errorf("this node could not fence node %q: it is running, but %w", member.NodeName, checkErr)
		default:
			failures = append(failures, fmt.Errorf("this node could not fence node %q: %w", member.NodeName, checkErr))
		}
	}
	return errors.Join(failures...)
}

// isOnMembersDisk reports whether this node continues a member's mount, or its disk lists the key of any running member.
// A member without a key has then not yet noticed a loss of the reservation.
func isOnMembersDisk(ctx context.Context, config Config, checker fence.LivePeerChecker, members []Member) bool {
	return config.Predecessor != 0 || slices.ContainsFunc(members, func(member Member) bool {
		return member.IsAlive && checker.CheckLivePeer(ctx, member.FenceIdentity) == nil
	})
}

func waitForLeaseEnd(ctx context.Context, config Config, member Member, timeout time.Duration) (hasEnded bool, err error) {
	for deadline := config.Now() + timeout; ; {
		isAlive, err := ReadIsAlive(ctx, config.Client, member.Incarnation)
		if err != nil || !isAlive || config.Now() >= deadline {
			return !isAlive, err
		}
		if err := wait.Sleep(ctx, HeartbeatInterval); err != nil {
			return false, err
		}
	}
}
