package scale

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/internal/vfs/cacheless"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

var nodeCountFlag = flag.Int("nodes", 8, "number of nodes in the larger cluster")

const (
	filesPerSecond = 300
	loadDuration   = time.Second
	retention      = 250 * time.Millisecond
	idleDuration   = 10 * time.Second
	directoryCount = 256
	// The geometry is that of 16 TiB.
	areaCount, areaBlocks = 1 << 17, 1 << 15
)

// Each node publishes, reads and deletes filesPerSecond, with a round trip of 1 ms to a store of unlimited speed.
func TestRequestsPerFileDoNotGrowWithTheNodeCount(t *testing.T) {
	if testing.Short() {
		t.Skip("-short omits the slowest tests")
	}
	slog.SetLogLoggerLevel(slog.LevelWarn)
	var small, large float64
	synctest.Test(t, func(t *testing.T) { small = countRequestsPerFile(t, 3) })
	synctest.Test(t, func(t *testing.T) { large = countRequestsPerFile(t, *nodeCountFlag) })
	require.Less(t, large, 1.2*small)
}

// traffic counts the transactions of all nodes, including read-only ones.
type traffic struct{ requestCount, requestBytes, replyBytes atomic.Int64 }

// takeCounts resets the counts, and returns them divided by divisor.
func (c *traffic) takeCounts(divisor float64) (requestCount float64, description string) {
	requestCount = float64(c.requestCount.Swap(0)) / divisor
	return requestCount, fmt.Sprintf("%.2f requests, %.0f bytes sent, %.0f received",
		requestCount, float64(c.requestBytes.Swap(0))/divisor, float64(c.replyBytes.Swap(0))/divisor)
}

type countingBackend struct {
	kv.Backend
	*traffic
}

func (b countingBackend) Txn(ctx context.Context, request []byte, timeout time.Duration) ([]byte, error) {
	reply, err := b.Backend.Txn(ctx, request, timeout)
	b.requestCount.Add(1)
	b.requestBytes.Add(int64(len(request)))
	b.replyBytes.Add(int64(len(reply)))
	return reply, err
}

func startNodes(t *testing.T, nodeCount int, counts *traffic) []*vfs.FileSystem {
	volume := memvolume.Format(t, areaCount)
	volume.AreaBlocks = areaBlocks
	nodes := make([]*vfs.FileSystem, nodeCount)
	for index := range nodes {
		config := volume.NewConfig(nil, nil)
		config.Client = kv.NewClient(countingBackend{&memstore.Connection{Store: volume.Store}, counts}, "")
		t.Cleanup(config.Client.Close)
		node, err := vfs.Start(t.Context(), vfs.Config{
			Membership: config, Volume: volume.Volume, Disk: volume.Disk, Kernel: cacheless.Kernel{}, WallClock: time.Now,
		})
		require.NoError(t, err)
		t.Cleanup(func() { assert.NoError(t, node.Close(context.Background())) })
		nodes[index] = node
	}
	return nodes
}

func countRequestsPerFile(t *testing.T, nodeCount int) float64 {
	var counts traffic
	nodes := startNodes(t, nodeCount, &counts)
	var directories []uint64
	for index := range directoryCount {
		directory, err := nodes[0].Make(t.Context(), vfs.NewInode{Parent: meta.RootInode, Name: fmt.Sprint(index), Mode: syscall.S_IFDIR | 0o755})
		require.NoError(t, err)
		directories = append(directories, directory.Inode)
	}
	counts.takeCounts(1)
	time.Sleep(idleDuration)
	_, description := counts.takeCounts(float64(nodeCount) * idleDuration.Seconds())
	t.Logf("%d nodes, each idle node in one second: %s", nodeCount, description)

	var files sync.WaitGroup
	random := rand.New(rand.NewPCG(1, 0))
	zipf := rand.NewZipf(random, 1.001, 1, directoryCount-1)
	latencies := make([]time.Duration, nodeCount*filesPerSecond*int(loadDuration/time.Second))
	for index := range latencies {
		writer, reader := nodes[index%nodeCount], nodes[(index+1+random.IntN(nodeCount-1))%nodeCount]
		arrival := time.Duration(1 + random.Int64N(int64(loadDuration)))
		file := vfs.NewInode{Parent: directories[zipf.Uint64()], Name: fmt.Sprintf("%016x", random.Uint64()), Mode: syscall.S_IFREG | 0o644}
		files.Go(func() {
			time.Sleep(arrival)
			start := time.Now()
			assert.NoError(t, cmp.Or(writeFile(t.Context(), writer, file), verifyFile(t.Context(), reader, file)))
			latencies[index] = time.Since(start)
			time.Sleep(retention)
			assert.NoError(t, writer.Remove(t.Context(), file.Parent, file.Name, false))
		})
	}
	files.Wait()
	requestCount, description := counts.takeCounts(float64(len(latencies)))
	slices.Sort(latencies)
	t.Logf("%d nodes, each file: %s; from create to verified: median %v, longest %v", nodeCount, description, latencies[len(latencies)/2], slices.Max(latencies))
	return requestCount
}

func getContent(file vfs.NewInode) []byte { return bytes.Repeat([]byte(file.Name), 192) }

func writeFile(ctx context.Context, node *vfs.FileSystem, file vfs.NewInode) error {
	if _, err := node.Lookup(ctx, file.Parent, file.Name); !errors.Is(err, syscall.ENOENT) {
		return errors.Join(fmt.Errorf("the lookup of the new name %q did not return ENOENT", file.Name), err)
	}
	handle, _, err := node.Create(ctx, file, vfs.OpenOptions{IsWritable: true})
	if err != nil {
		return err
	}
	defer handle.Close()
	return cmp.Or(handle.Write(ctx, 0, getContent(file), vfs.WriteOptions{}), handle.Flush(ctx, 0))
}

func verifyFile(ctx context.Context, node *vfs.FileSystem, file vfs.NewInode) error {
	attributes, err := node.Lookup(ctx, file.Parent, file.Name)
	if err != nil {
		return err
	}
	handle, err := node.Open(ctx, attributes.Inode, vfs.OpenOptions{})
	if err != nil {
		return err
	}
	defer handle.Close()
	content := make([]byte, attributes.Size+1)
	length, err := handle.Read(ctx, 0, content)
	if err == nil && !bytes.Equal(content[:length], getContent(file)) {
		return fmt.Errorf("file %q has wrong content", file.Name)
	}
	return err
}

// RefreshAttributes implements vfs.Kernel.
