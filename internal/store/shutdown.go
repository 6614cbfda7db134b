package store

import (
	"context"
	"log/slog"
	"time"

	"github.com/leasefs/leasefs/internal/kvproto/readlease"
	"github.com/leasefs/leasefs/internal/kvproto/wire"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	transferTimeout = 500 * time.Millisecond
	// forwardingPeriod is how long the former leader still forwards requests. The responses tell clients the new term.
	forwardingPeriod = 150 * time.Millisecond
)

// transferLeadership precedes a planned stop. The leader keeps serving while its read leases run out, so that its
// successor need not wait for them.
func (current *server) transferLeadership(ctx context.Context) {
	replicaStatus := current.replica.GetStatus()
	if !replicaStatus.Serving || !current.replica.HasSuccessor() {
		return
	}
	var allKeys readlease.KeySet
	allKeys.Add(wire.AllKeys)
	time.Sleep(current.readLeases.BeginWrite(replicaStatus.InheritingTerm, 0, &allKeys))
	transferContext, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	start := time.Now()
	if err := current.replica.TransferLeadership(transferContext, replicaStatus.Term); err != nil {
		slog.Warn("stopping without a leadership transfer", "error", err)
		return
	}
	slog.Info("leadership transferred", "duration", time.Since(start))
	_ = wait.Sleep(ctx, forwardingPeriod)
}
