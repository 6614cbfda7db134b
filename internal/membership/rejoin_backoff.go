package membership

import (
	"context"
	"log/slog"
	"time"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// minStableLifetime is the lifetime from which a lost incarnation resets the backoff.
	minStableLifetime = 30 * time.Second
	// toleratedFlapCount is the number of consecutive short incarnations after which a node still joins at once.
	toleratedFlapCount = 2
	// The stability period starts at minStabilityPeriod, and doubles with each further flap.
	minStabilityPeriod = 4 * time.Second
	maxPeriodDoublings = 3
	// maxDelayFactor times the stability period bounds the delay, so that a node on a lossy network still joins.
	maxDelayFactor = 4
)

// RejoinBackoff delays the joins of a flapping node: one that goes silent soon after each join, so that the other
// members wait for one fence after another. The zero value is ready. It is not safe for concurrent use.
type RejoinBackoff struct {
	// lastID is the last incarnation that was counted.
	lastID    uint64
	flapCount int
}

// WaitAfter returns when the successor of lost, which is closed, may join, or when ctx ends. Only its first call for lost waits.
func (b *RejoinBackoff) WaitAfter(ctx context.Context, lost *Incarnation) {
	if lost.ID == b.lastID {
		return
	}
	b.lastID = lost.ID
	if lost.GetValidUntil()-lost.startedAt >= minStableLifetime {
		b.flapCount = 0
	}
	// An incarnation that has ended with valid caches, as after a restart of the disk server, has made nobody wait for its lease.
	if time.Duration(lost.endedAt.Load()) < lost.GetValidUntil() {
		return
	}
	if b.flapCount++; b.flapCount <= toleratedFlapCount {
		return
	}
	period := minStabilityPeriod << min(b.flapCount-toleratedFlapCount-1, maxPeriodDoublings)
	slog.Warn("this node keeps losing its lease; it joins again once it has reached the key store without a gap", "losses", b.flapCount, "period", period)
	ctx, cancel := context.WithTimeout(ctx, maxDelayFactor*period)
	defer cancel()
	waitUntilStable(ctx, lost.Config, period)
}

// waitUntilStable returns once heartbeats would have kept an incarnation valid for period, or when ctx ends.
func waitUntilStable(ctx context.Context, config Config, period time.Duration) {
	var stableSince, validUntil time.Duration
	for {
		sentAt := config.Now()
		readContext, cancel := context.WithTimeout(ctx, ValidityWindow)
		_, err := config.Client.ReadKey(readContext, meta.ClassIncarnation.Key())
		if cancel(); err == nil {
			now := config.Now()
			if now >= validUntil {
				stableSince = now
			}
			if validUntil = sentAt + ValidityWindow; now-stableSince >= period {
				return
			}
		}
		if wait.Sleep(ctx, HeartbeatInterval) != nil {
			return
		}
	}
}
