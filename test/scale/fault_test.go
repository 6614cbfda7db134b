package scale

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/internal/vfs/cacheless"
	"github.com/leasefs/leasefs/internal/wait"
	"github.com/leasefs/leasefs/test/simulation/memdisk"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

var (
	faultNodeCountFlag = flag.Int("fault-nodes", lock.MinSharedRoundMembers*5/4, "number of nodes in TestCostOfAFault")
	costFactorFlag     = flag.Float64("cost-factor", 1, "factor on the leader's time for each request in TestCostOfAFault")
)

const (
	probeInterval    = 2 * time.Second
	electionDuration = 400 * time.Millisecond
	faultDuration    = 12 * time.Second
)

// fault affects every fourth node, starting with the coordinator, if cutsNodes is set.
type fault struct {
	name                   string
	killsLeader, cutsNodes bool
	// isExitVisible means that the peers see the end of each process, as on one host.
	isExitVisible bool
	// stallsCommits means that one more node, which is idle, cannot commit during the fault.
	stallsCommits bool
	// probes run beside commonProbes.
	probes []probe
	// maxAppendLatency is 0 if an append needs no other node than its reader.
	maxAppendLatency time.Duration
}

// probe is a sequence of calls of writer and reader in the writer's directory.
type probe struct {
	name string
	run  func(ctx context.Context, writer, reader *faultNode, sequence int) error
}

var commonProbes = []probe{
	{"publish", func(ctx context.Context, writer, reader *faultNode, sequence int) error {
		file := writer.describeFile(fmt.Sprint("file", sequence))
		return cmp.Or(writeFile(ctx, writer.FileSystem, file), verifyFile(ctx, reader.FileSystem, file), writer.Remove(ctx, file.Parent, file.Name, false))
	}},
	{"append", func(ctx context.Context, writer, _ *faultNode, sequence int) error {
		return appendAndRead(ctx, writer, writer, "private", sequence)
	}},
	{"append+read", func(ctx context.Context, writer, reader *faultNode, sequence int) error {
		return appendAndRead(ctx, writer, reader, "shared", sequence)
	}},
}

// renameProbe makes a broadcast to all members on every sixteenth node. A read by a client that is no member makes the readers unknown.
var renameProbe = probe{"directory rename", func(ctx context.Context, writer, _ *faultNode, sequence int) error {
	if writer.index%16 != 1 {
		return nil
	}
	name := fmt.Sprint("directory", sequence)
	if _, err := writer.Make(ctx, vfs.NewInode{Parent: writer.directory, Name: name, Mode: syscall.S_IFDIR | 0o755}); err != nil {
		return err
	} else if _, err := writer.volume.Client.ReadKey(ctx, meta.EntryKey(writer.directory, name)); err != nil {
		return err
	}
	return writer.Rename(ctx, writer.directory, name, writer.directory, name+".done", vfs.RenameReplace)
}}

func appendAndRead(ctx context.Context, writer, reader *faultNode, name string, sequence int) error {
	attributes, err := reader.Lookup(ctx, writer.directory, name) // The append has to notify a former holder of this lease.
	if err == nil {
		attributes, err = writer.Lookup(ctx, writer.directory, name)
	}
	if err != nil {
		return err
	}
	handle, err := writer.Open(ctx, attributes.Inode, vfs.OpenOptions{IsWritable: true, IsWriteOnly: true})
	if err != nil {
		return err
	}
	err = cmp.Or(handle.Write(ctx, 0, []byte("x"), vfs.WriteOptions{IsAppend: true}), handle.Flush(ctx, 0))
	if handle.Close(); err != nil {
		return err
	} else if attributes, err = reader.Lookup(ctx, writer.directory, name); err == nil && attributes.Size != uint64(sequence+1) {
		return fmt.Errorf("file %q has size %d, expected %d", name, attributes.Size, sequence+1)
	}
	return err
}

type faultNode struct {
	*vfs.FileSystem
	connection *queuedConnection
	index      int
	directory  uint64
	volume     *memvolume.Volume
}

func (n *faultNode) describeFile(name string) vfs.NewInode {
	return vfs.NewInode{Parent: n.directory, Name: name, Mode: syscall.S_IFREG | 0o644}
}

func startFaultNode(t *testing.T, volume *memvolume.Volume, queue *leaderQueue, index int) *faultNode {
	connection := &queuedConnection{Connection: memstore.Connection{Store: volume.Store}, queue: queue}
	config := volume.NewConfig(nil, nil)
	config.Client, config.Grace = kv.NewClient(connection, ""), membership.DefaultGrace
	config.Fence = &memdisk.Port{Disk: volume.Disk, HasExited: connection.hasExited.Load}
	t.Cleanup(config.Client.Close)
	node, err := vfs.Start(t.Context(), vfs.Config{Membership: config, Volume: volume.Volume, Disk: volume.Disk, Kernel: cacheless.Kernel{}, WallClock: time.Now})
	require.NoError(t, err)
	directory, err := node.Make(t.Context(), vfs.NewInode{Parent: meta.RootInode, Name: fmt.Sprint(index), Mode: syscall.S_IFDIR | 0o755})
	require.NoError(t, err)
	result := &faultNode{node, connection, index, directory.Inode, volume}
	for _, name := range []string{"private", "shared"} {
		_, err := node.Make(t.Context(), result.describeFile(name))
		require.NoError(t, err)
	}
	return result
}

// faultResult covers the surviving nodes, from the fault until each call that started within faultDuration has returned.
type faultResult struct {
	requestCounts
	maxLatencyByProbe map[string]time.Duration
}

func runFault(t *testing.T, nodeCount int, f fault) faultResult {
	volume := memvolume.FormatWithRecord(t, meta.Volume{FormatVersion: meta.FormatVersion, AreaBlocks: 1024, AreaCount: 4096, ExtraSlotCount: meta.ExtraSlotCount})
	queue := &leaderQueue{costFactor: *costFactorFlag, countsByKind: map[string]requestCounts{}}
	var nodes, survivors, victims []*faultNode
	for index := range nodeCount {
		nodes = append(nodes, startFaultNode(t, volume, queue, index))
	}
	defer closeNodes(nodes)
	for index, node := range nodes {
		if f.cutsNodes && index%4 == 0 {
			victims = append(victims, node)
		} else {
			survivors = append(survivors, node)
		}
	}
	idleNode := survivors[0]
	survivors = survivors[1:]
	result := faultResult{maxLatencyByProbe: map[string]time.Duration{}}
	var mutex sync.Mutex
	var isMeasuring atomic.Bool
	var loops sync.WaitGroup
	running, stop := context.WithCancel(t.Context())
	defer stop()
	calls, cancel := context.WithTimeout(t.Context(), 5*faultDuration)
	defer cancel()
	for index, writer := range survivors {
		for _, p := range slices.Concat(commonProbes, f.probes) {
			loops.Go(func() {
				for sequence, delay := 0, rand.N(probeInterval); wait.Sleep(running, delay) == nil; sequence, delay = sequence+1, probeInterval {
					start := time.Now()
					if !assert.NoError(t, p.run(calls, writer, survivors[(index+1)%len(survivors)], sequence)) {
						return
					} else if mutex.Lock(); isMeasuring.Load() {
						result.maxLatencyByProbe[p.name] = max(result.maxLatencyByProbe[p.name], time.Since(start))
					}
					mutex.Unlock()
				}
			})
		}
	}
	time.Sleep(2 * probeInterval)
	queue.takeCounts(1)
	isMeasuring.Store(true)
	for _, victim := range victims {
		victim.connection.isCutOff.Store(true)
		victim.connection.hasExited.Store(f.isExitVisible)
	}
	if f.killsLeader {
		volume.Store.StartOutage(electionDuration)
		volume.Store.ForgetReadLeases()
	}
	idleNode.connection.dropsCommits.Store(f.stallsCommits)
	time.Sleep(faultDuration)
	idleNode.connection.dropsCommits.Store(false)
	stop()
	loops.Wait()
	var description string
	result.requestCounts, description = queue.takeCounts(len(survivors))
	var columns []string
	for _, p := range slices.Concat(commonProbes, f.probes) {
		columns = append(columns, fmt.Sprint(p.name, " ", result.maxLatencyByProbe[p.name].Round(time.Millisecond)))
	}
	t.Logf("%d nodes: %s; %s", nodeCount, strings.Join(columns, ", "), description)
	for _, survivor := range survivors {
		assert.Len(t, volume.Store.List(kv.GetVolumePrefix("")+meta.ClassAlive.Key(uint64(survivor.index+1))), 1, "a live node was fenced")
	}
	result.requestCounts = requestCounts{result.requestCount / len(survivors), result.byteCount / len(survivors)}
	return result
}

// closeNodes gives up on the nodes that are cut off.
func closeNodes(nodes []*faultNode) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	var group sync.WaitGroup
	for _, node := range nodes {
		group.Go(func() { _ = node.Close(ctx) })
	}
	group.Wait()
}

// The bounds are for each node, and relative to a run without a fault, so work that grows with the node count exceeds them.
func TestCostOfAFault(t *testing.T) {
	if testing.Short() {
		t.Skip("-short omits the slowest tests")
	}
	const maxRequestFactor, maxByteFactor = 1.5, 1.75
	slog.SetLogLoggerLevel(slog.LevelError)
	var baseline faultResult
	synctest.Test(t, func(t *testing.T) { baseline = runFault(t, *faultNodeCountFlag, fault{}) })
	for _, f := range []fault{
		{name: "leader", killsLeader: true, maxAppendLatency: electionDuration + time.Second},
		{name: "silent nodes", cutsNodes: true},
		{name: "broadcasts to silent nodes", cutsNodes: true, probes: []probe{renameProbe}},
		{name: "leader and exited nodes", killsLeader: true, cutsNodes: true, isExitVisible: true, maxAppendLatency: 5 * time.Second},
		{name: "leader and silent nodes", killsLeader: true, cutsNodes: true, maxAppendLatency: 7 * time.Second},
		{name: "leader and a stalled node", killsLeader: true, stallsCommits: true, maxAppendLatency: 2 * faultDuration},
	} {
		t.Run(f.name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				result := runFault(t, *faultNodeCountFlag, f)
				assert.Less(t, float64(result.requestCount), maxRequestFactor*float64(baseline.requestCount), "requests")
				assert.Less(t, float64(result.byteCount), maxByteFactor*float64(baseline.byteCount), "bytes")
				assert.Less(t, result.maxLatencyByProbe["publish"], time.Second)
				assert.Less(t, max(result.maxLatencyByProbe["append"], result.maxLatencyByProbe["append+read"]), cmp.Or(f.maxAppendLatency, time.Second))
			})
		})
	}
}
