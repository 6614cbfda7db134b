package harness

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/localcluster"
	"github.com/leasefs/leasefs/internal/mountpoint"
)

// Options describe a cluster. The zero value gives 3 nodes, 3 replicas and a sparse disk of 4 GiB.
type Options struct {
	Nodes    int
	Replicas int
	DiskSize int64
	// Store is "etcd" or "builtin".
	Store string
	// StoreOnly starts only the replicas.
	StoreOnly bool
	// Env holds additional environment variables, as NAME=value, for all processes and commands. Any flag of
	// a node or replica can be set here, as in LEASEFS_MEMORY_LIMIT=64MiB.
	Env []string
	// UpArguments are appended to the first 'leasefs up'.
	UpArguments []string
}

// Cluster is a local cluster that is removed when the test ends. Its methods fail the test on error.
type Cluster struct {
	t   testing.TB
	env []string
	// addresses keeps the cluster's ports reserved while all of its daemons are down.
	addresses *localcluster.AddressAllocator
	// Directory is the value of --dir.
	Directory string
}

// StartCluster starts a cluster and returns when all its mounts serve.
func StartCluster(t testing.TB, options Options) *Cluster {
	t.Helper()
	cluster := NewCluster(t, options.Env...)
	arguments := []string{
		"up", "--detach",
		"--replicas", strconv.Itoa(cmp.Or(options.Replicas, 3)),
		"--disk-size", strconv.FormatInt(cmp.Or(options.DiskSize, 4<<30), 10),
		"--store", cmp.Or(options.Store, os.Getenv("LEASEFS_TEST_STORE"), localcluster.DefaultStore),
	}
	if options.StoreOnly {
		arguments = append(arguments, "--store-only")
	} else {
		arguments = append(arguments, "--nodes", strconv.Itoa(cmp.Or(options.Nodes, 3)))
	}
	cluster.Run(append(arguments, options.UpArguments...)...).RequireSuccess(t)
	return cluster
}

// NewCluster returns a cluster with an empty directory, for a test that runs 'leasefs up' itself.
//
// At the end of the test, its processes are killed and their logs are checked for data races and panics. The
// logs are printed if the test has failed. A test that hangs has its processes killed shortly before its deadline.
func NewCluster(t testing.TB, env ...string) *Cluster {
	t.Helper()
	if os.Geteuid() != 0 {
		t.Skip("a node needs root")
	}
	GetBinary(t)
	cluster := &Cluster{t: t, env: env, addresses: createAddressAllocator(t), Directory: CreateDirectory(t)}
	runBeforeDeadline(t, cluster.killProcesses)
	t.Cleanup(func() {
		cluster.killProcesses()
		logs, _ := filepath.Glob(filepath.Join(cluster.Directory, "log", "*.log"))
		checkLogs(t, logs...)
	})
	return cluster
}

func (c *Cluster) killProcesses() {
	if err := localcluster.Down(context.Background(), c.Directory, 0); err != nil && !errors.Is(err, localcluster.ErrNoCluster) {
		c.t.Errorf("stop the cluster: %v", err)
	}
}

// GetState reads the current cluster.json.
func (c *Cluster) GetState() *localcluster.State {
	c.t.Helper()
	state, err := localcluster.ReadState(c.Directory)
	require.NoError(c.t, err)
	require.NoError(c.t, c.addresses.ReserveCluster(state))
	return state
}

// GetMount returns the mount point of a node, joined with the given path elements.
func (c *Cluster) GetMount(nodeIndex int, elements ...string) string {
	return filepath.Join(append([]string{c.Directory, "mnt", strconv.Itoa(nodeIndex)}, elements...)...)
}

// ListMounts returns the mount points of all nodes.
func (c *Cluster) ListMounts() []string { return c.GetState().ListMounts() }

// GetNode returns the current process of a node. Its name is "node" followed by the index.
func (c *Cluster) GetNode(index int) *Process {
	node := c.GetState().Nodes[index]
	return &Process{Process: node.Process, t: c.t, mount: node.Mount}
}

// GetReplica returns the current process of a replica.
func (c *Cluster) GetReplica(index int) *Process {
	return &Process{Process: c.GetState().Replicas[index].Process, t: c.t}
}

// Run executes leasefs with arguments followed by --dir.
func (c *Cluster) Run(arguments ...string) Result {
	c.t.Helper()
	return c.runWithEnv(nil, arguments...)
}

func (c *Cluster) runWithEnv(env []string, arguments ...string) Result {
	c.t.Helper()
	result := RunWithEnv(c.t, slices.Concat(c.env, env), append(slices.Clone(arguments), "--dir", c.Directory)...)
	if state, err := localcluster.ReadState(c.Directory); err == nil {
		require.NoError(c.t, c.addresses.ReserveCluster(state))
	}
	return result
}

// Up starts the missing processes, with env as additional environment variables, and waits until all
// processes that are not paused serve.
func (c *Cluster) Up(env ...string) {
	c.t.Helper()
	c.runWithEnv(env, "up", "--detach").RequireSuccess(c.t)
}

// Down stops the cluster cleanly.
func (c *Cluster) Down() {
	c.t.Helper()
	c.Run("down").RequireSuccess(c.t)
}

// Fsck fails the test if 'leasefs fsck' reports a violation.
func (c *Cluster) Fsck(arguments ...string) {
	c.t.Helper()
	c.Run(append([]string{"fsck"}, arguments...)...).RequireSuccess(c.t)
}

// CreateDirectory returns a temporary directory that other users can traverse. At the end of the test, the
// FUSE mounts in it are detached and it is removed.
func CreateDirectory(t testing.TB) string {
	t.Helper()
	SkipInShortMode(t)
	directory, err := os.MkdirTemp("", "leasefs-test-")
	require.NoError(t, err)
	directory, err = filepath.EvalSymlinks(directory)
	require.NoError(t, err)
	require.NoError(t, os.Chmod(directory, 0o755))
	t.Cleanup(func() {
		require.NoError(t, mountpoint.DetachUnder(directory))
		require.NoError(t, os.RemoveAll(directory))
		removeHighWaterMarks(t, directory)
	})
	return directory
}

// removeHighWaterMarks removes the files that replicas with data under directory keep in their default --runtime-dir.
func removeHighWaterMarks(t testing.TB, directory string) {
	paths, err := filepath.Glob("/dev/shm/leasefs-store-*/*.witness")
	require.NoError(t, err)
	for _, path := range paths {
		if content, err := os.ReadFile(path); err == nil && bytes.Contains(content, []byte(directory+"/")) {
			require.NoError(t, os.Remove(path))
		}
	}
}
