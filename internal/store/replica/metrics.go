package replica

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

func newHistogram(name, help string, start float64) prometheus.Histogram {
	return promauto.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: prometheus.ExponentialBuckets(start, 2, 16)})
}

var (
	logWriteSeconds    = newHistogram("leasefs_store_log_write_seconds", "Duration of one synced write of the Raft log.", 64e-6)
	entryWaitSeconds   = newHistogram("leasefs_store_entry_wait_seconds", "Time for which the first write of a log entry waited for the entry's start.", 16e-6)
	replicationSeconds = newHistogram("leasefs_store_replication_seconds", "Time from the start of a log entry to its commit.", 64e-6)
	roundTripSeconds   = newHistogram("leasefs_store_heartbeat_round_trip_seconds", "Time in which a quorum has answered a heartbeat.", 64e-6)
	applySeconds       = newHistogram("leasefs_store_apply_seconds", "Duration of applying one group of log entries.", 16e-6)
	checkpointSeconds  = newHistogram("leasefs_store_checkpoint_seconds", "Duration of one checkpoint of the state.", 1e-3)
	batchSizes         = newHistogram("leasefs_store_batch_requests", "Write requests per log entry.", 1)
	coldWrites         = promauto.NewCounter(prometheus.CounterOpts{Name: "leasefs_store_cold_writes_total", Help: "Writes whose keys the leader read from disk before it proposed them."})
	speculatedWrites   = promauto.NewCounter(prometheus.CounterOpts{Name: "leasefs_store_speculated_writes_total", Help: "Writes that the leader executed while they were replicated."})
	decidedEntries     = promauto.NewCounter(prometheus.CounterOpts{Name: "leasefs_store_decided_entries_total", Help: "Log entries that a follower applied with the leader's outcomes of their compares."})
	leaderChanges      = promauto.NewCounter(prometheus.CounterOpts{Name: "leasefs_store_leader_changes_total", Help: "Changes of the known leader, including to none."})
	entriesRead        = promauto.NewCounter(prometheus.CounterOpts{Name: "leasefs_store_catch_up_entries_total", Help: "Log entries that the leader read from its disk for a follower that is catching up."})
	snapshotsReceived  = promauto.NewCounter(prometheus.CounterOpts{Name: "leasefs_store_snapshots_installed_total", Help: "Snapshots installed from the leader."})
)

var (
	localDelaySeconds    = promauto.NewGauge(prometheus.GaugeOpts{Name: "leasefs_store_local_delay_seconds", Help: "Part of a commit that this replica's wake-ups and log writes would cause, in the last second."})
	catchUpRate          = promauto.NewGauge(prometheus.GaugeOpts{Name: "leasefs_store_catch_up_bytes_per_second", Help: "Limit on what the leader sends to followers that are catching up; 0 if none applies."})
	commitLatencySeconds = promauto.NewGauge(prometheus.GaugeOpts{Name: "leasefs_store_commit_latency_seconds", Help: "Mean latency of a commit in the last second, by which the leader is chosen; 0 on a follower."})
)
