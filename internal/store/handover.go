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
	// slowTransferTimeout covers the steps of a transfer on a machine that stalls between them.
	slowTransferTimeout  = time.Second
	slownessPollInterval = 100 * time.Millisecond
)

// handOverWhenNeeded transfers this replica's role each time that it is a slow leader. It returns when ctx ends, or after
// a last transfer once stopRequested is closed.
func (current *server) handOverWhenNeeded(ctx context.Context, stopRequested <-chan struct{}) {
	ticker := time.NewTicker(slownessPollInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-stopRequested:
			current.transferLeadership(ctx, transferTimeout)
			return
		case <-ticker.C:
			if current.replica.GetStatus().Serving && current.replica.TryDemote() {
				current.transferLeadership(ctx, slowTransferTimeout)
			}
		}
	}
}

// transferLeadership keeps serving while the read leases run out, so that the successor need not wait for them.
func (current *server) transferLeadership(ctx context.Context, timeout time.Duration) {
	replicaStatus := current.replica.GetStatus()
	if !replicaStatus.Serving || !current.replica.HasSuccessor() {
		return
	}
	var allKeys readlease.KeySet
	allKeys.Add(wire.AllKeys)
	time.Sleep(current.readLeases.BeginWrite(replicaStatus.InheritingTerm, 0, &allKeys))
	// A read that has confirmed the leadership may still try to grant a lease. That has expired for its client by the time of EndWrite.
	defer time.AfterFunc(2*readlease.MaxDuration, func() { current.readLeases.EndWrite(&allKeys) })
	transferContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	start := time.Now()
	if err := current.replica.TransferLeadership(transferContext, replicaStatus.Term); err != nil {
		slog.Warn("the leadership transfer has failed, so an election follows", "error", err)
		return
	}
	slog.Info("leadership transferred", "duration", time.Since(start))
	_ = wait.Sleep(ctx, forwardingPeriod)
}
