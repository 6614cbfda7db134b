package scenario

import (
	"context"
	"fmt"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/kv"
)

// waitForHorizons fails the run if the handles that are still open keep a read horizon below the current revision.
func (s *simulation) waitForHorizons(client *kv.Client) {
	var target int64
	s.waitUntil(func() string {
		safeRevision, _, err := alloc.ReadSafeRevision(context.Background(), client)
		if s.requireNoError(err, "read horizons"); target == 0 {
			target = client.GetRevision()
		}
		if safeRevision < target {
			return fmt.Sprintf("a read horizon stays at revision %d, below %d", safeRevision, target)
		}
		return ""
	})
}
