package kv

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/store/readlease"
)

const writeBucketCount = 1024

// ReadLease is the store's promise that no other client changes the existing keys of the queries
// with AsksForLease, until Duration after the call of Read. The zero value promises nothing.
type ReadLease struct {
	Duration time.Duration
	mark     readlease.Mark
}

// leaseHolder is the client as a holder of read leases. The store does not delay a commit that
// carries id, so each one is in writes from before it is sent until it can no longer take effect.
type leaseHolder struct {
	id     atomic.Uint64
	writes *readlease.WriteTracker
}

// replaceID makes commits that were sent earlier wait for the leases that are granted from now on.
func (h *leaseHolder) replaceID() { h.id.Store(rand.Uint64() | 1) }

// HasWritten reports whether this client may have changed key since the read that returned lease.
func (c *Client) HasWritten(key string, lease ReadLease) bool {
	return !c.holder.writes.IsUnwrittenSince(key, lease.mark)
}
