package membership

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/fence"
)

const (
	writeProbeInterval = time.Second
	// WriteProbeOffset is that of a reserved block, whose content nobody reads.
	WriteProbeOffset = 2 * disk.BlockSize
)

// startWriteProbes ends the incarnation once it has lost its disk access, also if it writes no file. A name can be off
// while its member is alive: after a late fence, a fence for another volume, or a restart of the disk server. Such a
// member fails the check of every node that joins, and keeps its host's other nodes from switching the name on.
// A disk that has lost its reservation gets it back only when a member joins again.
func (i *Incarnation) startWriteProbes() {
	if identity := i.Writer.Identity(); !identity.IsReusable() && !identity.HasInitiators() {
		return
	}
	i.Repeat("probe disk access", writeProbeInterval, func(context.Context) error {
		err := i.writeProbeBlock()
		if errors.Is(err, fence.ErrFenced) {
			slog.Error("this node has lost its disk access; failing pending calls and dropping caches", "incarnation", i.ID, "error", err)
			i.end()
		}
		return err
	})
}
