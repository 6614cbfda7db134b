package faults

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/faults/proxy"
	"github.com/leasefs/leasefs/test/history"
	"github.com/leasefs/leasefs/test/history/check"
)

// nodeFaults act on one node. The schedule restarts the node afterwards, if it is dead.
var nodeFaults = []faultKind{
	{name: "kill_node", inject: killNode},
	{name: "restart_node", inject: func(in *injector) error { return in.target.kill() }},
	{name: "stop_node_briefly", inject: newStopFault(0.1, 2)},
	{name: "stop_node_at_lease_boundary", inject: newStopFault(4, 6.5)},
	{name: "stop_node_30s", inject: newStopFault(30, 30)},
	{name: "freeze_node", inject: freezeNode},
	{name: "partition_node", inject: newPartitionFault(true, true)},
	{name: "block_requests", inject: newPartitionFault(true, false)},
	{name: "block_replies", inject: newPartitionFault(false, true)},
	{name: "lose_commit_replies", inject: loseCommitReplies},
	{name: "delay_commits", inject: delayCommits},
	{name: "stall_watches", inject: stallWatches, causesNoError: true},
	{name: "compact_watches", inject: compactWatches, causesNoError: true},
	{name: "revoke_lease", inject: revokeLease},
	{name: "jump_clock", inject: newHookFault(hook.ClockOffset, "1h", "-1h", "6s", "-6s"), causesNoError: true},
	{name: "fail_disk_writes", inject: newHookFault(hook.DiskWriteError, "")},
	{name: "slow_disk", inject: newHookFault(hook.DiskDelay, "50ms", "500ms", "3s"), causesNoError: true},
	{name: "corrupt_blocks", inject: newProbeFault((*cluster).probeCorruption), causesNoError: true},
	{name: "late_disk_write", inject: newProbeFault((*cluster).probeLateWrite)},
	{name: check.FullVolume, inject: fillAndFreeVolume, affectsAllNodes: true},
	{name: "starve_callers", inject: starveCallers, causesNoError: true},
	{name: "kill_callers", inject: killCallers, causesNoError: true},
	{name: "signal_callers", inject: signalCallers, causesNoError: true},
	newPausePointFault(hook.BeforeDiskWrite),
	newPausePointFault(hook.BeforeCommit),
	newPausePointFault(hook.BeforeDiskRead),
	newPausePointFault(hook.BeforeReply),
	newPausePointFault(hook.BeforeCachingReply),
	newPausePointFault(hook.BeforeRecall),
	newFencerFault(hook.BeforeFence),
	newFencerFault(hook.AfterFence),
	newFencerFault(hook.BeforeFenceRecord),
}

func killNode(in *injector) error {
	defer in.sleepForFault()
	return in.target.kill()
}

func newStopFault(lowSeconds, highSeconds float64) func(*injector) error {
	return func(in *injector) error {
		err := in.target.pause()
		in.sleepBetween(lowSeconds, highSeconds)
		return errors.Join(err, in.target.resume())
	}
}

// freezeNode moves the node into a new child of the test's own cgroup, and freezes that.
func freezeNode(in *injector) error {
	parent, err := findOwnCgroup()
	if err != nil {
		return fmt.Errorf("%w: %w", errNotInjected, err)
	}
	cgroup, err := os.MkdirTemp(parent, "leasefs-test-")
	if err != nil {
		return fmt.Errorf("%w: %w", errNotInjected, err)
	}
	writeControl := func(directory, name string, value int) error {
		return os.WriteFile(filepath.Join(directory, name), fmt.Append(nil, value), 0)
	}
	pid := in.target.getProcess().PID
	if err := writeControl(cgroup, "cgroup.procs", pid); err != nil {
		return errors.Join(fmt.Errorf("%w: %w", errNotInjected, err), os.Remove(cgroup))
	}
	err = writeControl(cgroup, "cgroup.freeze", 1)
	in.sleepForFault()
	err = errors.Join(err, writeControl(cgroup, "cgroup.freeze", 0))
	var members []byte
	if waitErr := waitUntil("removal of "+cgroup, waitTimeout, func() bool {
		// The node may have started a child meanwhile, and another fault may have killed the node.
		members, _ = os.ReadFile(filepath.Join(cgroup, "cgroup.procs"))
		for member := range bytes.FieldsSeq(members) {
			_ = os.WriteFile(filepath.Join(parent, "cgroup.procs"), member, 0)
		}
		return os.Remove(cgroup) == nil
	}); waitErr != nil {
		return errors.Join(err, fmt.Errorf("%w: it holds the processes %q, and the node was %d", waitErr, members, pid))
	}
	return err
}

func findOwnCgroup() (string, error) {
	self, err := procfs.Self()
	if err != nil {
		return "", err
	}
	mounts, mountErr := self.MountInfo()
	cgroups, cgroupErr := self.Cgroups()
	mountIndex := slices.IndexFunc(mounts, func(mount *procfs.MountInfo) bool { return mount.FSType == "cgroup2" })
	cgroupIndex := slices.IndexFunc(cgroups, func(cgroup procfs.Cgroup) bool { return cgroup.HierarchyID == 0 })
	if mountIndex < 0 || cgroupIndex < 0 {
		return "", cmp.Or(mountErr, cgroupErr, errors.New("no cgroup2 hierarchy is mounted"))
	}
	return filepath.Join(mounts[mountIndex].MountPoint, cgroups[cgroupIndex].Path), nil
}

func newPartitionFault(blocksRequests, blocksReplies bool) func(*injector) error {
	return func(in *injector) error {
		if blocksRequests {
			defer in.target.proxy.Requests.Block()()
		}
		if blocksReplies {
			defer in.target.proxy.Replies.Block()()
		}
		return in.recordOutage(in.target.index)
	}
}

// recordOutage sleeps for the duration of a fault in which a node, or all, can reach no quorum.
func (in *injector) recordOutage(nodeIndex int) error {
	return in.recordFault(check.NoQuorum, nodeIndex, func() error {
		in.sleepForFault()
		return nil
	})
}

var errInjected = status.Error(codes.Unavailable, "injected by the proxy")

// interceptCommits applies interceptor to half of the target's commits, for the duration of a fault.
func (in *injector) interceptCommits(interceptor func(ctx context.Context, send proxy.Sender, draw float64)) error {
	var mutex sync.Mutex
	random, hitCount := newRandom(in.random.Uint64()), 0
	remove := in.target.proxy.InterceptCommits(func(ctx context.Context, _ *pb.TxnRequest, send proxy.Sender) (*pb.TxnResponse, error) {
		mutex.Lock()
		isHit, draw := random.IntN(2) == 0, random.Float64()
		if isHit {
			hitCount++
		}
		mutex.Unlock()
		if !isHit {
			return send(ctx)
		}
		interceptor(ctx, send, draw)
		return nil, errInjected
	})
	in.sleepBetween(2, 6)
	remove()
	mutex.Lock()
	defer mutex.Unlock()
	if hitCount == 0 {
		return fmt.Errorf("%w: the node sent no commit", errNotInjected)
	}
	return nil
}

// loseCommitReplies lets transactions commit, and then fails them or lets them time out.
func loseCommitReplies(in *injector) error {
	return in.interceptCommits(func(ctx context.Context, send proxy.Sender, draw float64) {
		_, _ = send(ctx)
		if draw < 0.2 {
			<-ctx.Done()
		}
	})
}

// delayCommits fails transactions, and sends them to the store up to 10 s later.
func delayCommits(in *injector) error {
	return in.interceptCommits(func(_ context.Context, send proxy.Sender, draw float64) {
		time.AfterFunc(time.Duration(draw*draw*draw*draw*float64(10*time.Second)), func() { _, _ = send(in.t.Context()) })
	})
}

// slowCommitReplies widens the interval in which other nodes see a change that its node has not yet applied
// to its caches. It hits a quarter of the nodes from a lane of its own, beside their other faults.
var slowCommitReplies = faultKind{name: "slow_commit_replies", causesNoError: true, needsNoRecovery: true, inject: func(in *injector) error {
	var gates []*proxy.Gate
	for _, index := range in.random.Perm(len(in.nodes))[:(len(in.nodes)+3)/4] {
		gates = append(gates, &in.nodes[index].proxy.CommitReplies)
	}
	for range 25 {
		unblock := blockGates(gates...)
		in.sleepBetween(0.05, 0.35)
		unblock()
		time.Sleep(2 * time.Millisecond)
	}
	return nil
}}

func stallWatches(in *injector) error {
	defer in.target.proxy.Events.Block()()
	in.sleepForFault()
	return nil
}

// compactWatches opens a gap in the events, and then cancels the watches.
func compactWatches(in *injector) error {
	watchCount := 0
	for range 3 {
		unblock := in.target.proxy.Events.Block()
		in.sleepBetween(0.1, 1)
		watchCount += in.target.proxy.CompactWatches()
		unblock()
		in.sleepBetween(0.1, 1)
	}
	if watchCount == 0 {
		return fmt.Errorf("%w: the node has no watch", errNotInjected)
	}
	return nil
}

func revokeLease(in *injector) error {
	leader, err := in.findLeader()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	if _, err := pb.NewLeaseClient(in.connections[leader]).LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: in.target.proxy.GetLease()}); err != nil {
		return fmt.Errorf("%w: %w", errNotInjected, err)
	}
	in.sleepBetween(1, 2)
	return nil
}

// newHookFault sets a hook to one of values.
func newHookFault(name hook.Name, values ...string) func(*injector) error {
	return func(in *injector) error {
		unset, err := in.setHook(in.target, name, values[in.random.IntN(len(values))])
		defer unset()
		in.sleepBetween(1, 6)
		return err
	}
}

// newProbeFault runs a probe, which an overlapping fault may disturb.
func newProbeFault(probe func(c *cluster, target, other *node, name string) error) func(*injector) error {
	return func(in *injector) error {
		other := in.chooseOtherNode()
		return in.tolerateOverlap(probe(in.cluster, in.target, other, in.chooseScratchName()), in.target, other)
	}
}

func fillAndFreeVolume(in *injector) error {
	name := in.chooseScratchName()
	// The workloads keep freeing space, which can keep the writer from ENOSPC for minutes.
	ctx, cancel := context.WithTimeout(context.Background(), 40*time.Second)
	defer cancel()
	fillErr := fillVolume(ctx, in.target.getPath(name))
	var usage unix.Statfs_t // It counts up to 64 MiB that the writer has not published as free.
	if ctx.Err() != nil && unix.Statfs(in.target.mount, &usage) == nil && int64(usage.Bfree)*usage.Frsize < 96<<20 {
		fillErr = nil
	} else if ctx.Err() != nil && fillErr != nil {
		fillErr = fmt.Errorf("%w: the volume did not fill in time: %w", errNotInjected, fillErr)
	}
	in.sleepBetween(1, 3)
	var removeErr error
	err := waitUntil("removal of the file that fills the volume", waitTimeout, func() bool {
		// An unmounted mount point has no scratch directory.
		_, directoryErr := os.Stat(in.target.getPath(in.scratchDirectory))
		removeErr = cmp.Or(directoryErr, os.RemoveAll(in.target.getPath(name)))
		return removeErr == nil || errors.Is(removeErr, unix.ENOSPC) || in.target.recoverMount() != nil
	})
	return cmp.Or(errors.Join(err, removeErr), in.tolerateOverlap(fillErr, in.target))
}

// newPausePointFault stops the target at point until after its fence, and then resumes or kills it.
func newPausePointFault(point hook.Name) faultKind {
	return faultKind{name: history.Action("stop_" + point), inject: func(in *injector) error {
		unset, err := in.setHook(in.target, point, stopProcess)
		isPaused := in.waitForPause(point, 5*time.Second, in.target) != nil
		unset()
		if !isPaused {
			return cmp.Or(err, in.target.resume(), fmt.Errorf("%w: the pause point was not reached", errNotInjected))
		}
		in.sleepBetween(5, 10)
		if in.random.IntN(4) == 0 {
			return in.target.kill()
		}
		return in.target.resume()
	}}
}

// newFencerFault kills the target, and then stops, kills or partitions its fencer at point.
func newFencerFault(point hook.Name) faultKind {
	return faultKind{name: history.Action("fail_fencer_" + point), inject: func(in *injector) error {
		in.fencerMutex.Lock()
		unset, err := in.setHook(nil, point, stopProcess)
		err = errors.Join(err, in.target.kill())
		fencer := in.waitForPause(point, 15*time.Second, in.nodes...)
		unset()
		fencer = cmp.Or(fencer, in.waitForPause(point, 0, in.nodes...))
		in.fencerMutex.Unlock()
		if fencer == nil {
			return cmp.Or(err, fmt.Errorf("%w: no fencer reached the pause point", errNotInjected))
		}
		return errors.Join(err, in.recordFault(fencerOutage, fencer.index, func() error { return failFencer(in, fencer) }))
	}}
}

// fencerOutage is the part of a fault that affects the fencer.
const fencerOutage history.Action = "fencer_outage"

func failFencer(in *injector, fencer *node) (err error) {
	unblock := blockGates()
	switch in.random.IntN(4) {
	case 0:
		err = fencer.kill()
	case 1:
		unblock, err = blockGates(&fencer.proxy.Requests, &fencer.proxy.Replies), fencer.resume()
	case 2:
		unblock, err = blockGates(&fencer.proxy.Replies), fencer.resume()
	}
	in.sleepForFault()
	unblock()
	return errors.Join(err, fencer.resume(), fencer.recoverMount())
}
