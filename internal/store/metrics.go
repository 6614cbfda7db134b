package store

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/leasefs/leasefs/internal/store/catchup"
)

// activeServer is the server that the process's metrics and health check describe.
var activeServer atomic.Pointer[server]

var (
	readRequests = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "leasefs_store_reads_total", Help: "Read-only requests answered from the local state: inline if short and cached, otherwise by a handler.",
	}, []string{"path"})
	inlineReads       = readRequests.WithLabelValues("inline")
	handlerReads      = readRequests.WithLabelValues("handler")
	forwardedRequests = promauto.NewCounter(prometheus.CounterOpts{Name: "leasefs_store_forwarded_total", Help: "Requests forwarded to the leader."})
	delayedWrites     = promauto.NewCounter(prometheus.CounterOpts{Name: "leasefs_store_delayed_writes_total", Help: "Writes that waited for a read lease."})
	writeSeconds      = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "leasefs_store_write_seconds", Help: "Duration of write requests on the leader.", Buckets: prometheus.ExponentialBuckets(64e-6, 2, 16),
	})
)

// RegisterGauges adds the gauges of this process's replica to the default registry. Call it once.
func RegisterGauges() {
	register := func(name, help string, read func(*server) float64) {
		promauto.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			if current := activeServer.Load(); current != nil {
				return read(current)
			}
			return 0
		})
	}
	register("leasefs_store_is_leader", "1 if this replica serves as the leader, and can commit.", func(current *server) float64 {
		if current.replica.GetStatus().Serving && current.replica.CheckProgress() == nil {
			return 1
		}
		return 0
	})
	register("leasefs_store_send_interval_seconds", "Interval that this leader asks nodes to keep between packets, because its network queues.", func(current *server) float64 {
		return current.replica.Pacing.GetInterval().Seconds()
	})
	register("leasefs_store_revision", "Revision of the applied state.", func(current *server) float64 {
		return float64(current.replica.Engine.GetRevision())
	})
	register("leasefs_store_disk_bytes", "Size of the state on disk, without the Raft log.", func(current *server) float64 {
		return float64(current.replica.Engine.GetStatistics().DiskBytes)
	})
	register("leasefs_store_apply_cache_misses", "Pebble seeks by the apply loop since the start.", func(current *server) float64 {
		return float64(current.replica.Engine.GetStatistics().CacheMissCount)
	})
}

// CheckHealth returns nil if this process's replica has recovered, knows a leader, has caught up with it, and can write.
func CheckHealth() error {
	current := activeServer.Load()
	if current == nil {
		return errors.New("the replica is starting")
	}
	if err := current.checkRecovered(); err != nil {
		return err
	}
	if current.replica.GetStatus().Leader == 0 {
		return errors.New("the cluster has no leader")
	}
	if err := current.replica.CheckProgress(); err != nil {
		return err
	}
	if !current.replica.IsCaughtUp() {
		return fmt.Errorf("the replica has not caught up to within %s of the leader", catchup.MaxLag)
	}
	return nil
}
