package appendbuffer

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/meta"
)

// A change that must follow other nodes' appends waits for two renewals of each active appender key, and ends shared append
// mode. So a node that sees the gate close repeatedly keeps its key passive while it appends at a low rate. The order of changes depends
// only on the key, so a wrong guess only costs time.

const (
	// gateClosureWindow is the longest interval between repeated closures of the gate, and how long the key then stays passive.
	gateClosureWindow = 5 * time.Second
	// A node that exceeds either limit between two maintenance passes buffers its appends.
	maxPassiveAppendCount     = 32
	maxPassivePublicationTime = 300 * time.Millisecond
)

// gateHistory decides whether an appender key stays passive. It is safe for concurrent use, except as noted.
type gateHistory struct {
	// The first three are guarded by Buffer.publishing. gateRevision is the gate's creation revision at the last pass, or 0 without a gate.
	gateRevision int64
	// revisionExpiresAt and closureExpiresAt are the boot times until which gateRevision and the last closure count.
	revisionExpiresAt, closureExpiresAt time.Duration
	// passiveUntil is a boot time.
	passiveUntil atomic.Int64
	// appendCount and publicationTime start at 0 after each maintenance pass.
	appendCount, publicationTime atomic.Int64
}

func (h *gateHistory) prefersPassiveKey(now time.Duration) bool {
	return int64(now) < h.passiveUntil.Load() && h.appendCount.Load() <= maxPassiveAppendCount && h.publicationTime.Load() <= int64(maxPassivePublicationTime)
}

// finishPass returns prefersPassiveKey for the interval that has ended.
func (h *gateHistory) finishPass(now time.Duration) (prefersPassiveKey bool) {
	prefersPassiveKey = h.prefersPassiveKey(now)
	h.appendCount.Store(0)
	h.publicationTime.Store(0)
	return prefersPassiveKey
}

// sampleGate requires publishing. It reads the gate, because another appender may have reopened that before this node's publication.
func (a *Appender) sampleGate(ctx context.Context, b *Buffer) {
	h := &b.gateHistory
	if count := h.appendCount.Load(); count == 0 || count > maxPassiveAppendCount {
		return
	}
	gate, err := a.incarnation.Client.ReadKey(ctx, meta.ClassAppendGate.Key(b.inode.GetNumber()))
	if err != nil {
		return
	}
	now := a.incarnation.Now()
	if !gate.Exists() || (now < h.revisionExpiresAt && gate.CreateRevision != h.gateRevision) {
		if now < h.closureExpiresAt {
			h.passiveUntil.Store(int64(now + gateClosureWindow))
		}
		h.closureExpiresAt = now + gateClosureWindow
	}
	h.gateRevision, h.revisionExpiresAt = gate.CreateRevision, now+gateClosureWindow
}
