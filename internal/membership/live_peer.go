package membership

import (
	"context"
	"errors"
	"fmt"

	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/meta"
)

// livePeerFailureLimit exceeds 1 so that one peer's broken fence device does not block every mount.
const livePeerFailureLimit = 3

// checkLivePeer verifies that this node's fence device knows a running member. One suffices, because each
// member has passed the same check against an older one.
func checkLivePeer(ctx context.Context, config Config, members []Member) error {
	checker, isChecker := config.Fence.(fence.LivePeerChecker)
	if !isChecker {
		return nil
	}
	var failures []error
	for _, member := range members {
		if !member.IsAlive || len(failures) == livePeerFailureLimit {
			continue
		}
		checkErr := checker.CheckLivePeer(ctx, member.FenceIdentity)
		// A fence follows the end of the lease, so a member that is still alive was not fenced before the check.
		alive, err := config.Client.ReadKey(ctx, meta.ClassAlive.Key(member.Incarnation))
		switch {
		case err != nil:
			return errors.Join(checkErr, err)
		case !alive.Exists():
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
