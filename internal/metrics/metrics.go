// Package metrics declares the Prometheus metrics of a node, in the default registry.
package metrics

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// The metrics of a node.
var (
	RequestFailures = newCounter("leasefs_request_failures_total", "FUSE requests that failed with EIO.")

	PathCalls         = newCounter("leasefs_exec_calls_total", "Calls that programs under 'leasefs exec' passed with a whole path.")
	DeclinedPathCalls = newCounter("leasefs_exec_declined_calls_total", "Calls with a whole path that were left to the mount.")

	StoreReadDuration   = newHistogram("leasefs_store_read_duration_seconds", "Duration of batched store reads.", nil)
	StoreCommitDuration = newHistogram("leasefs_store_commit_duration_seconds", "Duration of batched store transactions.", nil)
	StoreReadWait       = newHistogram("leasefs_store_read_wait_seconds", "Time until a queued read is sent.", nil)
	StoreCommitWait     = newHistogram("leasefs_store_commit_wait_seconds", "Time until an operation that a caller awaits is sent.", nil)
	StoreQueries        = newCounter("leasefs_store_queries_total", "Queries in store reads.")
	StoreOperations     = newCounter("leasefs_store_operations_total", "Operations in store transactions.")
	StoreConflicts      = newCounter("leasefs_store_conflicts_total", "Operations whose conditions failed.")
	StoreRetries        = newCounter("leasefs_store_retries_total", "Store requests that were sent again.")
	PrefetchedNames     = newCounter("leasefs_prefetched_names_total", "Names that were read ahead of their lookups.")
	PrefetchMisses      = newCounter("leasefs_prefetch_misses_total", "Predicted lookups that still waited for the store.")
	WatchEvents         = newCounter("leasefs_watch_events_total", "Events received from the store.")

	DiskReadDuration  = newHistogram("leasefs_disk_read_duration_seconds", "Duration of disk reads.", nil)
	DiskWriteDuration = newHistogram("leasefs_disk_write_duration_seconds", "Duration of synchronous disk writes.", nil)
	DiskReadBytes     = newCounter("leasefs_disk_read_bytes_total", "Bytes read from the disk.")
	DiskWrittenBytes  = newCounter("leasefs_disk_written_bytes_total", "Bytes written to the disk.")
	SkippedBytes      = newCounter("leasefs_disk_skipped_bytes_total", "Free bytes that allocations have skipped, because their NBD server is slow.")
	ChecksumErrors    = newCounter("leasefs_checksum_errors_total", "Chunks that failed their checksum.")

	Recalls           = newCounter("leasefs_recalls_total", "Recalls that this node served.")
	LockWaitDuration  = newHistogram("leasefs_lock_wait_duration_seconds", "Time spent in inode lock queues.", nil)
	LocksHeld         = newGauge("leasefs_locks_held", "Inode locks that this node holds.")
	DirtyBytes        = newGauge("leasefs_dirty_bytes", "Buffered bytes that are not yet on the disk.")
	CachedBytes       = newGauge("leasefs_cached_bytes", "Bytes in the data cache.")
	FailedPublication = newCounter("leasefs_failed_publications_total", "Publications that lost buffered writes.")

	Incarnations  = newCounter("leasefs_incarnations_total", "Times that this node joined the volume.")
	Members       = newGauge("leasefs_members", "Members of the volume, including those not yet fenced.")
	DeadMembers   = newGauge("leasefs_dead_members", "Members without a lease that are not yet fenced.")
	FenceFailures = newCounter("leasefs_fence_failures_total", "Failed attempts to fence another member.")
	CapacityBytes = newGauge("leasefs_capacity_bytes", "Data capacity of the volume.")
	UsedBytes     = newGauge("leasefs_used_bytes", "Allocated bytes of the volume.")
)

func newCounter(name, help string) prometheus.Counter {
	return promauto.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
}

func newGauge(name, help string) prometheus.Gauge {
	return promauto.NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
}

// NewRequestHistogram registers the durations of one FUSE operation.
func NewRequestHistogram(operation string) *Histogram {
	return newHistogram("leasefs_request_duration_seconds", "Duration of FUSE requests.", prometheus.Labels{"operation": operation})
}
