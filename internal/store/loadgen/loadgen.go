// Package loadgen loads a server of the etcd v3 API with the requests of a file system that
// publishes small files. It checks every transaction's outcome and every value that it reads.
package loadgen

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/kvproto/frame"
	"github.com/leasefs/leasefs/internal/store"
)

// Options describes one run.
type Options struct {
	Endpoints []string
	TLS       *tls.Config
	// Clients is the number of connections, each with one write and one read in flight at most.
	Clients int
	// FileRate is the open-loop rate in files/s. With 0, each client sends its next write at once.
	FileRate int
	// BatchFiles is the number of new files per write transaction.
	BatchFiles int
	// Directories is the number of directories that receive files at one time.
	Directories int
	// DirectoryFiles is the number of files after which a directory is replaced; 0 means never.
	DirectoryFiles int
	// Retention is how long a file exists. With 0, files are only created, with 2 keys each.
	Retention time.Duration
	// ColdFiles is the number of files that are written before the first run on a store. For ColdShare of
	// the new files, a random one of them is read and then deleted.
	ColdFiles int
	ColdShare float64
	// ReadsPerWrite is the number of read transactions per write transaction.
	ReadsPerWrite int
	Duration      time.Duration
	// Timeout is the time after which a request is sent again.
	Timeout time.Duration
}

// Latency summarizes a distribution, in milliseconds.
type Latency struct {
	P50 float64 `json:"p50_ms"`
	P99 float64 `json:"p99_ms"`
	Max float64 `json:"max_ms"`
}

// Report is the result of a run. In an open-loop run, write latency counts from the scheduled time.
type Report struct {
	Files           int64   `json:"files"`
	FilesPerSecond  float64 `json:"files_per_second"`
	WritesPerSecond float64 `json:"writes_per_second"`
	ReadsPerSecond  float64 `json:"reads_per_second"`
	Write           Latency `json:"write_latency"`
	Read            Latency `json:"read_latency"`
	// Retries counts writes that were sent again after an error.
	Retries int `json:"retries"`
}

func newHistogram() *hdrhistogram.Histogram { return hdrhistogram.New(1, time.Hour.Microseconds(), 2) }

func summarizeLatency(histogram *hdrhistogram.Histogram) Latency {
	return Latency{float64(histogram.ValueAtPercentile(50)) / 1e3, float64(histogram.ValueAtPercentile(99)) / 1e3, float64(histogram.Max()) / 1e3}
}

// Run generates load under a new random key prefix, and leaves the keys of the remaining files.
func Run(ctx context.Context, options Options) (Report, error) {
	if options.Clients < 1 || options.BatchFiles < 1 || options.Directories < 1 || min(options.Duration, options.Timeout) <= 0 ||
		min(options.FileRate, options.DirectoryFiles, options.ReadsPerWrite, options.ColdFiles) < 0 || options.ColdShare < 0 || options.Retention < 0 {
		return Report{}, errors.New("clients, batch, directories, duration and timeout must be positive, and no option may be negative")
	}
	prefix := fmt.Sprintf("bench%06x/", rand.Uint32()>>8)
	clients := make([]*client, options.Clients)
	for index := range clients {
		clients[index] = newClient(options, prefix, index)
		defer clients[index].disconnect()
		if err := clients[index].connect(ctx); err != nil {
			return Report{}, err
		}
		aliveKey := clients[index].buildKey(classAlive, uint64(index))
		if _, _, err := clients[index].sendTxn(ctx, &pb.TxnRequest{Compare: []*pb.Compare{buildVersionCompare(aliveKey, 0)}, Success: []*pb.RequestOp{buildPut(aliveKey, nil)}}); err != nil {
			return Report{}, err
		}
	}
	if options.ColdFiles > 0 {
		if err := populateColdFiles(ctx, clients, options.ColdFiles); err != nil {
			return Report{}, err
		}
	}
	group, groupContext := errgroup.WithContext(ctx)
	start := time.Now()
	for _, current := range clients {
		group.Go(func() error { return current.runLoad(groupContext, start) })
	}
	err := group.Wait()
	seconds := time.Since(start).Seconds()
	var report Report
	writes, reads := newHistogram(), newHistogram()
	for _, current := range clients {
		writes.Merge(current.writeLatency)
		reads.Merge(current.readLatency)
		report.Files, report.Retries = report.Files+current.fileCount, report.Retries+current.retryCount
	}
	report.FilesPerSecond = float64(report.Files) / seconds
	report.WritesPerSecond, report.ReadsPerSecond = float64(writes.TotalCount())/seconds, float64(reads.TotalCount())/seconds
	report.Write, report.Read = summarizeLatency(writes), summarizeLatency(reads)
	return report, err
}

func (current *client) connect(ctx context.Context) error {
	address, err := store.FindLeader(ctx, current.options.Endpoints, current.options.TLS)
	if err != nil {
		return err
	}
	current.disconnect()
	if current.connection, err = store.Dial(address, current.options.TLS); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, current.options.Timeout)
	defer cancel()
	// After an error the next transaction fails too, and connects again.
	if status, _ := pb.NewMaintenanceClient(current.connection).Status(ctx, &pb.StatusRequest{}); frame.IsAnnounced(status.GetVersion()) {
		current.frames = frame.NewClient(address, current.options.TLS)
	}
	return nil
}

func (current *client) disconnect() {
	if current.frames != nil {
		current.frames.Close()
		current.frames = nil
	}
	if current.connection != nil {
		_ = current.connection.Close() // fails only if it is closed already
	}
}
