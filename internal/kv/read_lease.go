package kv

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/kvproto/readlease"
	"github.com/leasefs/leasefs/internal/kvproto/wire"
)

const (
	writeBucketCount = 1024
	// leasedRoundTrips is how many round trips a lease covers beyond readlease.MinDuration: its own request,
	// and a commit or a read of the disk, each after a wait for the one in flight.
	leasedRoundTrips = 6
	// maxLeaseQueueTime covers a send interval. Callers derive delays from a lease's duration, which an outage must not prolong.
	maxLeaseQueueTime = 250 * time.Millisecond
	// latencySmoothing is the inverse of a sample's weight in a latencyAverage.
	latencySmoothing = 8
)

// LeaseScope tells in which case a Query asks for a ReadLease on its single key.
type LeaseScope = wire.LeaseScope

// The values of LeaseScope other than 0.
const (
	LeaseIfPresent = wire.LeaseIfPresent
	LeaseAlways    = wire.LeaseAlways
)

// ReadLease is the store's promise that no other client writes a key until Duration after the call of Read or
// Commit. The zero value promises nothing.
type ReadLease struct {
	Duration time.Duration
	mark     readlease.Mark
	// IsRecorded means that GetFormerHolders reports the lease to later writers.
	IsRecorded bool
}

// addQueueTime takes a time that has passed between the call and the start of its request, from which the store's promise counts.
func (l *ReadLease) addQueueTime(duration time.Duration) {
	if l.Duration > 0 {
		l.Duration += min(duration, maxLeaseQueueTime)
	}
}

// latencyAverage is a moving average that may lose concurrent samples.
type latencyAverage struct{ nanoseconds atomic.Int64 }

func (a *latencyAverage) addSample(latency time.Duration) {
	average := a.nanoseconds.Load()
	a.nanoseconds.Store(average + (int64(min(latency, readlease.MaxDuration))-average)/latencySmoothing)
}

// leaseHolder is the client as a holder of read leases. The store does not delay a commit that
// carries id, so each one is in writes from before it is sent until it can no longer take effect.
type leaseHolder struct {
	id, member            atomic.Uint64
	horizon, safeRevision atomic.Int64
	// hasSeenHistory means that some replica records its leases.
	hasSeenHistory             atomic.Bool
	writes                     *readlease.WriteTracker
	readLatency, commitLatency latencyAverage
}

// replaceID makes commits that were sent earlier wait for the leases that are granted from now on.
func (h *leaseHolder) replaceID() { h.id.Store(readlease.NewHolderID(h.member.Load())) }

// SetMember makes the store report the client's leases as those of member, for the requests that start after the call.
func (c *Client) SetMember(member uint64) {
	c.holder.member.Store(member)
	c.holder.replaceID()
}

// ReleaseLeases lets the store forget the leases that this client has read before the revision horizon, with the next commit that asks
// for former holders. All clients whose leases matter to this one have released theirs before safeRevision.
func (c *Client) ReleaseLeases(horizon, safeRevision int64) {
	c.holder.horizon.Store(horizon)
	c.holder.safeRevision.Store(safeRevision)
}

// Timing has the recent latencies of a client's requests, and the duration of the leases that it asks for.
type Timing struct{ ReadLatency, CommitLatency, LeaseDuration time.Duration }

// GetTiming returns estimates, on which no answer may depend.
func (c *Client) GetTiming() Timing {
	interval, _ := c.pacer.getInterval()
	pacingDelay := interval / 2
	readLatency, commitLatency := pacingDelay+time.Duration(c.holder.readLatency.nanoseconds.Load()), time.Duration(c.holder.commitLatency.nanoseconds.Load())
	return Timing{readLatency, commitLatency, min(readlease.MinDuration+leasedRoundTrips*readLatency, readlease.MaxDuration)}
}

func (c *Client) appendLeaseHolder(request *txnEncoder) {
	request.AppendInteger(wire.FieldReadLease, int64(c.holder.id.Load()))
	request.AppendInteger(wire.FieldHolderMember, int64(c.holder.member.Load()))
	request.AppendInteger(wire.FieldLeaseDuration, int64(c.GetTiming().LeaseDuration))
}

// setLeases sets the Lease of each result.
func (r *txnResponse) setLeases(queries []Query, mark readlease.Mark) {
	for index := 0; r.leaseDuration > 0 && index < len(queries); index++ {
		if index/8 < len(r.leasedQueries) && r.leasedQueries[index/8]>>(index%8)&1 != 0 {
			r.results[index].Lease = ReadLease{r.leaseDuration, mark, true}
		}
	}
}

// AskForLease follows a Put of key. If the operation commits and the store grants a lease, it is stored in result.
// The caller must not let another operation write key at the same time.
func (o *Operation) AskForLease(key string, result *ReadLease) {
	if index := slices.IndexFunc(o.writes, func(w write) bool { return !w.isDelete && w.span.Start == key }); index >= 0 {
		o.writes[index].readLease = result
	}
}

// setLeases follows the end of the operation's commit in the holder's writes.
func (o *Operation) setLeases(duration, queueTime time.Duration, holder *leaseHolder) {
	for index := 0; duration > 0 && index < len(o.writes); index++ {
		if result := o.writes[index].readLease; result != nil {
			*result = ReadLease{duration, holder.writes.GetMark(), false}
			result.addQueueTime(queueTime)
		}
	}
}

// AskForFormerHolders adds a query for the recorded leases on values that begin with the varint subject, and that were
// written at minRevision or later.
func (o *Operation) AskForFormerHolders(subject uint64, minRevision int64) {
	o.holderQueries = readlease.AppendHolderQuery(o.holderQueries, subject, minRevision)
}

// GetFormerHolders follows a commit. The result includes each other client that has got a lease which the operation
// asks for, and has not released it. It has all groups if the store may have forgotten a lease since the safe revision.
func (o *Operation) GetFormerHolders() readlease.Holders {
	if len(o.holderQueries) == 0 || o.formerHolders == nil {
		return readlease.Holders{}
	}
	return *o.formerHolders
}

func (b *batch) appendHolderQueries(request *txnEncoder, holder *leaseHolder) {
	var queries []byte
	for _, s := range b.submissions {
		if queries == nil && len(s.operation.holderQueries) > 0 {
			queries = readlease.AppendHorizons(nil, holder.horizon.Load(), holder.safeRevision.Load())
		}
		queries = append(queries, s.operation.holderQueries...)
	}
	request.AppendBytes(wire.FieldFormerHolders, wire.ViewAsString(queries))
}

// getFormerHolders interprets the response to a batch. A report is missing from etcd, which grants no leases,
// and after a lost response. The result is nil if there is no holder.
func (h *leaseHolder) getFormerHolders(response *txnResponse) *readlease.Holders {
	if response.formerHolders != 0 {
		h.hasSeenHistory.Store(true)
	} else if !response.succeeded || h.hasSeenHistory.Load() {
		return &readlease.AllHolders
	}
	if response.formerHolders&^readlease.Reported == 0 {
		return nil
	}
	return new(readlease.DecodeHolders(response.formerHolders, response.formerMembers))
}

// HasWritten reports whether this client may have changed key since the request that returned lease.
func (c *Client) HasWritten(key string, lease ReadLease) bool {
	return !c.holder.writes.IsUnwrittenSince(key, lease.mark)
}
