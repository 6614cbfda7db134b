// Package top turns consecutive scrapes of the nodes' monitoring servers into tables of rates and latencies.
package top

import (
	"bytes"
	"context"
	"encoding/json"
	"sync"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/leasefs/leasefs/internal/monitoring"
)

// HotInodesPath is the route on which a node serves a JSON array of HotInode.
const HotInodesPath = "/hot-inodes"

// HotInode counts a node's requests for one inode since it entered the node's memory.
type HotInode struct {
	Inode uint64 `json:"inode"`
	Count uint64 `json:"count"`
}

// Target is a node's monitoring server.
type Target struct {
	Name    string
	Address string
}

// Sample is one scrape of one node.
type Sample struct {
	name      string
	time      time.Time
	families  map[string]*dto.MetricFamily
	hotInodes []HotInode
	// Err is the reason for a failed scrape.
	Err error
}

// Scrape samples all targets concurrently, within timeout.
func Scrape(ctx context.Context, targets []Target, timeout time.Duration) []Sample {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	samples := make([]Sample, len(targets))
	var group sync.WaitGroup
	for index, target := range targets {
		group.Go(func() {
			sample := &samples[index]
			sample.name = target.Name
			sample.Err = sample.fetch(ctx, target.Address)
		})
	}
	group.Wait()
	return samples
}

func (s *Sample) fetch(ctx context.Context, address string) error {
	body, err := monitoring.Fetch(ctx, address, "/metrics")
	if err != nil {
		return err
	}
	s.time = time.Now()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	if s.families, err = parser.TextToMetricFamilies(bytes.NewReader(body)); err != nil {
		return err
	}
	if body, err = monitoring.Fetch(ctx, address, HotInodesPath); err != nil {
		return err
	}
	return json.Unmarshal(body, &s.hotInodes)
}

// getValue returns the sum of a counter or gauge over its labels.
func (s *Sample) getValue(name string) (sum float64) {
	for _, metric := range s.families[name].GetMetric() {
		sum += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
	}
	return sum
}
