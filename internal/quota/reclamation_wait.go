package quota

import (
	"context"
	"time"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// reclaimTimeout is how long a write waits for the reclamation of unlinked files, which may instead be open.
	reclaimTimeout = 5 * time.Second
	reclaimPoll    = 100 * time.Millisecond
	// stallTimeout is the time after which an unchanged read horizon counts as stalled.
	stallTimeout = 4 * alloc.HorizonInterval
)

// reclamationWait starts its reclaimTimeout again while the read horizon is stalled, as it is until the fence of a
// dead node, because nothing can be reclaimed meanwhile.
type reclamationWait struct {
	incarnation *membership.Incarnation
	// deadline and advancedAt are boot times. The latter is when the lowest horizon was first seen at safeRevision.
	deadline, advancedAt time.Duration
	safeRevision         int64
	isExtended           bool
}

func (t *Tracker) startReclamationWait() reclamationWait {
	now := t.incarnation.Now()
	return reclamationWait{incarnation: t.incarnation, deadline: now + reclaimTimeout, advancedAt: now}
}

func (w *reclamationWait) hasExpired() bool { return w.incarnation.Now() >= w.deadline }

func (w *reclamationWait) sleep(ctx context.Context) error {
	if err := wait.Sleep(ctx, reclaimPoll); err != nil {
		return err
	} else if err := w.incarnation.ExpireSilentMembers(ctx); err != nil {
		return err
	}
	safeRevision, _, err := alloc.ReadSafeRevision(ctx, w.incarnation.Client)
	now := w.incarnation.Now()
	if now-w.advancedAt > stallTimeout {
		w.deadline, w.isExtended = now+reclaimTimeout, true
	}
	if safeRevision != w.safeRevision {
		w.safeRevision, w.advancedAt = safeRevision, now
	}
	return err
}
