package faults

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/localcluster"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/monitoring"
	"github.com/leasefs/leasefs/internal/mountpoint"
	"github.com/leasefs/leasefs/test/faults/proxy"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/history"
)

const replicaCount = 3

type clusterOptions struct {
	nodeCount int
	diskSize  int64
	store     string
	// grace is --fence-grace. The default fences a paused node after 5 s even if no call waits for it.
	grace time.Duration
	// dataDirectory, if set, holds the disk file and the replicas' data.
	dataDirectory string
	// diskDirectory, if set, holds the disk file instead.
	diskDirectory string
	// afterStart, if set, is called by runRandomFaults before the first round.
	afterStart func(*cluster)
	// workloads selects the clients of each round.
	workloads history.WorkloadSet
}

// node is one mount, which reaches the store only through its proxy.
type node struct {
	*daemon
	index          int
	metricsAddress string
	proxy          *proxy.StoreProxy
}

// cluster is a volume whose every network link passes through a proxy.
type cluster struct {
	t             *testing.T
	store         string
	grace         time.Duration
	directory     string
	diskPath      string
	hookDirectory string
	workloads     history.WorkloadSet
	// endpoints and connections reach the replicas directly.
	endpoints   []string
	connections []*grpc.ClientConn
	peers       *proxy.PeerNetwork
	replicas    []*daemon
	nodes       []*node
	// startBusyLoop is set by startBusyLoopServer.
	startBusyLoop func() (pid int)

	// fencerMutex keeps two faults from sharing the pause points that are set for all nodes.
	fencerMutex sync.Mutex

	mutex   sync.Mutex
	daemons []*daemon
}

func startCluster(t *testing.T, options clusterOptions) *cluster {
	// The harness checks the logs in this directory for panics and data races.
	c := &cluster{t: t, directory: harness.NewCluster(t).Directory, workloads: options.workloads}
	dataDirectory := cmp.Or(options.dataDirectory, c.directory)
	c.diskPath, c.hookDirectory = filepath.Join(cmp.Or(options.diskDirectory, dataDirectory), "disk"), filepath.Join(c.directory, "hooks")
	for _, name := range []string{"log", "hooks", "records"} {
		require.NoError(t, os.Mkdir(filepath.Join(c.directory, name), 0o755))
	}
	t.Cleanup(c.shutDown)
	c.shutDownOnAbort()
	c.shutDownAfterBlockedCleanup()

	// With its own loopback address, no other process takes the port of a daemon that is down.
	host, port := fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254)), 20000
	allocateAddress := func() string {
		port++
		return fmt.Sprintf("%s:%d", host, port)
	}
	c.store = cmp.Or(options.store, os.Getenv("LEASEFS_TEST_STORE"), localcluster.DefaultStore)
	c.grace = cmp.Or(options.grace, membership.MinGrace)
	c.createReplicas(dataDirectory, allocateAddress)
	require.NoError(t, c.recoverStore())
	require.NoError(t, disk.CreateFile(c.diskPath, cmp.Or(options.diskSize, 1<<30), false))
	c.runCommand("format").RequireSuccess(t)
	for index := range options.nodeCount {
		storeProxy, err := proxy.StartStoreProxy(t.Context(), c.connections)
		require.NoError(t, err)
		n := &node{index: index, metricsAddress: allocateAddress(), proxy: storeProxy}
		name, mount := fmt.Sprint("node", index), filepath.Join(c.directory, "mnt", fmt.Sprint(index))
		n.daemon = c.newDaemon(name, harness.GetBinary(t), "mount", mount, "--node-name", name, "--disk", c.diskPath,
			"--endpoints", strings.Join(storeProxy.Endpoints, ","), "--metrics-listen", n.metricsAddress)
		n.mount = mount
		require.NoError(t, os.MkdirAll(mount, 0o755))
		c.nodes = append(c.nodes, n)
	}
	require.NoError(t, c.recoverAll())
	return c
}

func (c *cluster) createReplicas(dataDirectory string, allocateAddress func() string) {
	var peerAddresses, members []string
	for range replicaCount {
		c.endpoints, peerAddresses = append(c.endpoints, allocateAddress()), append(peerAddresses, allocateAddress())
	}
	for index, endpoint := range c.endpoints {
		connection, err := proxy.DialStore(endpoint)
		require.NoError(c.t, err)
		c.t.Cleanup(func() { _ = connection.Close() })
		c.connections = append(c.connections, connection)
		c.replicas = append(c.replicas, c.newDaemon(fmt.Sprint("replica", index)))
	}
	var err error
	replicas := c.replicas
	c.peers, err = proxy.StartPeerNetwork(c.t.Context(), peerAddresses, func(index int) int { return replicas[index].getProcess().PID })
	require.NoError(c.t, err)
	for index, replica := range c.replicas {
		members = append(members, replica.name+"="+c.peers.Addresses[index])
	}
	command, isKnown := map[string][]string{"etcd": {"etcd"}, localcluster.StoreBuiltin: {"store", "serve"}}[c.store]
	require.True(c.t, isKnown, "unknown store %q", c.store)
	for index, replica := range c.replicas {
		replica.arguments = slices.Concat([]string{harness.GetBinary(c.t)}, command, []string{
			"--name", replica.name, "--data-dir", filepath.Join(dataDirectory, replica.name), "--listen-client", c.endpoints[index],
			"--listen-peer", peerAddresses[index], "--initial-cluster", strings.Join(members, ","),
		})
	}
}

// newDaemon returns a daemon that is killed at the end of the test.
func (c *cluster) newDaemon(name string, arguments ...string) *daemon {
	d := &daemon{
		name: name, arguments: arguments, logPath: filepath.Join(c.directory, "log", name+".log"),
		env: []string{"LEASEFS_HOOK_DIR=" + c.hookDirectory, "LEASEFS_CONFIG=" + os.DevNull, "GOMAXPROCS=4", "GORACE=atexit_sleep_ms=0"},
	}
	d.env = append(d.env, "LEASEFS_FENCE_GRACE="+c.grace.String())
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.daemons = append(c.daemons, d)
	return d
}

// shutDownOnAbort shuts down on SIGINT or SIGTERM, and shortly before the timeout of go test. These
// run no cleanup, and would leave the daemons and their mounts behind.
func (c *cluster) shutDownOnAbort() {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	c.t.Cleanup(stop)
	if deadline, isSet := c.t.Deadline(); isSet {
		ctx, stop = context.WithDeadline(ctx, deadline.Add(-15*time.Second))
		c.t.Cleanup(stop)
	}
	cancelShutDown := context.AfterFunc(ctx, func() {
		c.t.Errorf("the test is aborted: %v", context.Cause(ctx))
		c.shutDown()
	})
	c.t.Cleanup(func() { cancelShutDown() })
}

// shutDownAfterBlockedCleanup ends the closes of files in a test's cleanup. The proxies end with the test's function, so a close that
// needs a commit cannot return.
func (c *cluster) shutDownAfterBlockedCleanup() {
	const cleanupTimeout = 10 * time.Second
	cleanedUp := make(chan struct{})
	c.t.Cleanup(func() { close(cleanedUp) })
	context.AfterFunc(c.t.Context(), func() {
		select {
		case <-cleanedUp:
		case <-time.After(cleanupTimeout):
			c.shutDown()
		}
	})
}

// shutDown kills all processes, and keeps the logs and records of a failed test.
func (c *cluster) shutDown() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, d := range c.daemons {
		d.isDisabled.Store(true)
	}
	if c.t.Failed() {
		c.dumpGoroutines()
	}
	if err := errors.Join(killDaemons(c.daemons), mountpoint.DetachUnder(c.directory)); err != nil {
		c.t.Error(err)
	}
	if c.t.Failed() && c.daemons != nil {
		directory, err := os.MkdirTemp("", "leasefs-faults-")
		for _, name := range []string{"log", "records"} {
			err = cmp.Or(err, os.CopyFS(filepath.Join(directory, name), os.DirFS(filepath.Join(c.directory, name))))
		}
		c.t.Logf("logs and records are in %q (copy error: %v)", directory, err)
	}
	c.daemons = nil
}

// dumpGoroutines ends the nodes with SIGQUIT, so that their logs show the cause of a hang. A stopped node writes nothing.
func (c *cluster) dumpGoroutines() {
	for _, n := range c.nodes {
		_ = n.getProcess().Signal(syscall.SIGQUIT)
	}
	_ = waitUntil("exit of the nodes", 5*time.Second, func() bool {
		return !slices.ContainsFunc(c.nodes, func(n *node) bool { return n.getProcess().IsAlive() })
	})
}

// killDaemons signals all daemons before it waits for any, so that they die together.
func killDaemons(daemons []*daemon) (err error) {
	for _, d := range daemons {
		err = errors.Join(err, d.getProcess().Signal(syscall.SIGKILL))
	}
	for _, d := range daemons {
		err = errors.Join(err, d.kill())
	}
	return err
}

// killAll kills every replica and node.
func (c *cluster) killAll() error {
	daemons := slices.Clone(c.replicas)
	for _, n := range c.nodes {
		daemons = append(daemons, n.daemon)
	}
	return killDaemons(daemons)
}

// recoverAll starts the missing processes and waits until all serve.
func (c *cluster) recoverAll() error {
	err := c.recoverStore()
	for _, n := range c.nodes {
		err = cmp.Or(err, n.start())
	}
	for _, n := range c.nodes {
		if err == nil {
			err = n.recoverMount()
		}
	}
	return err
}

// recoverStore starts the missing replicas and waits until each answers a linearizable read.
func (c *cluster) recoverStore() error {
	for _, replica := range c.replicas {
		if err := replica.start(); err != nil {
			return err
		}
	}
	for index, connection := range c.connections {
		err := waitUntil(c.replicas[index].name+" answers", waitTimeout, func() bool {
			ctx, cancel := context.WithTimeout(context.Background(), time.Second)
			defer cancel()
			_, err := pb.NewKVClient(connection).Range(ctx, &pb.RangeRequest{Key: []byte("health")})
			return err == nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// recoverMount waits until the node serves. It starts the node as often as needed, because a mount
// exits if it finds no quorum at its start.
func (n *node) recoverMount() error {
	var startErr, healthErr error
	err := waitUntil(n.name+" serves", waitTimeout, func() bool {
		if startErr = n.start(); startErr != nil {
			return true
		}
		if _, healthErr = monitoring.Fetch(context.Background(), n.metricsAddress, "/health"); healthErr != nil {
			time.Sleep(100 * time.Millisecond)
		}
		return healthErr == nil
	})
	return cmp.Or(startErr, errors.Join(err, healthErr))
}

func (n *node) getPath(elements ...string) string {
	return filepath.Join(append([]string{n.mount}, elements...)...)
}

// findLeader returns the index of a replica that reports itself as the leader.
func (c *cluster) findLeader() (leader int, err error) {
	err = waitUntil("the store has a leader", waitTimeout, func() bool {
		leader = slices.IndexFunc(c.connections, func(connection *grpc.ClientConn) bool {
			ctx, cancel := context.WithTimeout(context.Background(), time.Second)
			defer cancel()
			status, err := pb.NewMaintenanceClient(connection).Status(ctx, &pb.StatusRequest{})
			return err == nil && status.GetLeader() == status.GetHeader().GetMemberId()
		})
		return leader >= 0
	})
	return leader, err
}

// runCommand runs leasefs on the volume, without a proxy.
func (c *cluster) runCommand(arguments ...string) harness.Result {
	return harness.Run(c.t, append(arguments, "--endpoints", strings.Join(c.endpoints, ","), "--disk", c.diskPath)...)
}

// waitForReclamation waits until no removed file is left in the store.
func (c *cluster) waitForReclamation() {
	require.NoError(c.t, waitUntil("reclamation of all orphans", waitTimeout, func() bool {
		var report struct {
			PendingOrphans *int `json:"pending_orphans"`
		}
		require.NoError(c.t, json.Unmarshal([]byte(c.runCommand("fsck", "--json").RequireSuccess(c.t)), &report))
		time.Sleep(200 * time.Millisecond)
		return *report.PendingOrphans == 0
	}))
}

// runFsck fails the test unless the metadata, the space accounting and all checksums are right.
func (c *cluster) runFsck() {
	c.t.Helper()
	c.runCommand("fsck", "--checksums").RequireSuccess(c.t)
}
