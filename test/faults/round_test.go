package faults

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/history"
	"github.com/leasefs/leasefs/test/history/check"
	"github.com/leasefs/leasefs/test/testfs"
)

// round is one recorded run of the workloads, in a directory of its own. The recorders are separate
// processes, so that a blocked call or an fcntl lock of one node does not affect another.
type round struct {
	*cluster
	name string
	// command runs the history program, as the user of the round.
	command      []string
	lastInstance atomic.Uint64
	// userID owns the files of the round.
	userID int
	// injector records the faults of the round.
	injector  injector
	recorders []*daemon
	// snapshots holds the record of each successful snapshot create, with its name as Name. Only one lane appends to it.
	snapshots []history.Operation
	// operationCount is the number of calls in the checked history.
	operationCount int
}

// buildHistoryCommand returns the command that records histories. LEASEFS_TEST_HISTORY_BINARY
// names a prebuilt one, for a machine that cannot build.
func (c *cluster) buildHistoryCommand() []string {
	if path := os.Getenv("LEASEFS_TEST_HISTORY_BINARY"); path != "" {
		return []string{path}
	}
	path := filepath.Join(c.directory, "history")
	harness.RunProgram(c.t, nil, "go", "build", "-buildvcs=false", "-o", path, "../history/cmd/history").RequireSuccess(c.t)
	return []string{path}
}

// startRound prepares the directory name and starts a recorder on each node.
func (c *cluster) startRound(command []string, name string, seed uint64) *round {
	r := &round{cluster: c, name: name, command: command}
	recorder, err := history.NewRecorder(r.getRecordPath("faults"), history.ReadMonotonicClock)
	require.NoError(c.t, err)
	r.injector = injector{cluster: c, recorder: recorder, scratchDirectory: name + "-scratch", round: r}
	now, _ := history.ReadMonotonicClock()
	c.t.Logf("%s starts at %s, which is %.3f in the records", name, time.Now().Format("15:04:05.000"), time.Duration(now).Seconds())
	require.NoError(c.t, os.Mkdir(c.nodes[0].getPath(r.injector.scratchDirectory), 0o755))
	harness.RunProgram(c.t, nil, command[0], slices.Concat(command[1:], []string{"prepare", c.nodes[0].getPath(name), "--nodes", fmt.Sprint(len(c.nodes)), "--workloads", string(c.workloads)})...).RequireSuccess(c.t)
	r.userID = int(testfs.GetStat(c.t, c.nodes[0].getPath(name)).Uid)
	for _, n := range c.nodes {
		arguments := append(r.listArguments("record", n), "--seed", fmt.Sprint(seed), "--rate", fmt.Sprint(*rateFlag), "--duration", "24h")
		d := c.newDaemon("recorder"+fmt.Sprint(n.index), arguments...)
		require.NoError(c.t, d.start())
		r.recorders = append(r.recorders, d)
	}
	for _, n := range c.nodes {
		require.NoError(c.t, waitUntil("start of the recorder on "+n.name, waitTimeout, func() bool {
			_, err := os.Stat(r.getRecordPath("record-" + n.name))
			return err == nil
		}))
	}
	return r
}

// waitForEveryWorkload waits until each workload has had a successful operation, which a short round on a slow
// machine might otherwise lack.
func (r *round) waitForEveryWorkload() {
	require.NoError(r.t, waitUntil("a successful operation of every workload", waitTimeout, func() bool {
		operations, err := history.MergeRecords(r.listRecords(), 0)
		require.NoError(r.t, err)
		return !slices.ContainsFunc(history.SelectWorkloads(r.workloads), func(workload history.Workload) bool {
			return !slices.ContainsFunc(operations, func(o history.Operation) bool { return o.Workload == workload && !o.HasFailed() })
		})
	}))
}

func (r *round) getRecordPath(source string) string {
	return filepath.Join(r.directory, "records", r.name+"-"+source+".jsonl")
}

func (r *round) listArguments(subcommand string, n *node) []string {
	return slices.Concat(r.command, []string{
		subcommand, n.getPath(r.name), "--nodes", fmt.Sprint(len(r.nodes)), "--node", fmt.Sprint(n.index),
		"--clock", "monotonic", "--output", r.getRecordPath(subcommand + "-" + n.name), "--workloads", string(r.workloads),
	})
}

// finish stops the recorders, audits on the node auditor, and returns the violations.
func (r *round) finish(auditor *node) []check.Violation {
	require.NoError(r.t, r.recoverAll())
	for _, recorder := range r.recorders {
		require.True(r.t, recorder.getProcess().IsAlive(), "%s holds no lock, but has ended; its log is empty after SIGKILL, and ends with %q",
			recorder.name, recorder.getProcess().ReadLogTail(3))
		require.NoError(r.t, recorder.getProcess().Signal(syscall.SIGTERM))
	}
	deadline := time.Now().Add(waitTimeout)
	for _, recorder := range r.recorders {
		// The history shows the calls that keep a recorder from exiting.
		_ = waitUntil("exit", time.Until(deadline), func() bool { return !recorder.getProcess().IsAlive() })
	}
	audit := r.newDaemon("audit", r.listArguments("audit", auditor)...)
	require.NoError(r.t, audit.start())
	_ = waitUntil("exit", waitTimeout, func() bool { return !audit.getProcess().IsAlive() })
	require.NoError(r.t, r.injector.recorder.Close())

	operations, err := history.MergeRecords(r.listRecords(), 0)
	require.NoError(r.t, err)
	operations = r.addSnapshotAudits(operations)
	r.operationCount = len(operations)
	r.t.Logf("%s: %s", r.name, check.FormatSummary(operations))
	fences := r.listFences()
	if len(fences) > 0 {
		r.t.Logf("%s: fences, as node and nanoseconds: %v", r.name, fences)
	}
	return check.CheckHistory(operations, check.Options{Fences: fences})
}

func (r *round) listRecords() []string {
	paths, err := filepath.Glob(r.getRecordPath("*"))
	require.NoError(r.t, err)
	return paths
}

// requireCleanEnd fails the test unless the round has no violation and leaves a consistent volume.
// It then removes the files and the records of the round.
func (r *round) requireCleanEnd(auditor *node) {
	for _, violation := range r.finish(auditor) {
		assert.Fail(r.t, fmt.Sprintf("%s: %v", r.name, violation))
	}
	require.NoError(r.t, r.checkDiskTrace())
	if r.t.Failed() {
		r.t.FailNow()
	}
	removeTree := func(name string) {
		require.NoError(r.t, startCall(func() error { return os.RemoveAll(auditor.getPath(name)) }).wait())
	}
	removeTree(r.injector.scratchDirectory) // It holds the files that were corrupted on purpose.
	r.waitForReclamation()
	r.runFsck()
	r.deleteSnapshots()
	removeTree(r.name)
	for _, path := range r.listRecords() {
		require.NoError(r.t, os.Remove(path))
	}
}
