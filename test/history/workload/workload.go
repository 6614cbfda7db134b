// Package workload drives one mount with POSIX calls and records them. Prepare runs once, then Run
// on every mount at the same time, and then Audit on at least one mount.
package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/history"
)

// Config describes the part of one node in a run.
type Config struct {
	// Directory is the directory of the run, as seen through this node's mount.
	Directory string
	Node      int
	NodeCount int
	Seed      uint64
	// Instance, if not 0, numbers a further run beside a node's main one, up to MaxInstance. It omits the first
	// client of each workload, which can be the only writer of an object.
	Instance uint64
	// Rate is the mean number of steps per second of each client.
	Rate float64
	// Set selects the workloads.
	Set history.WorkloadSet
	// LocalMutex is set when several nodes run in one process on a local file system, where a read
	// is not atomic against a write. It serializes data transfers, and it disables the fcntl
	// locks that belong to a process.
	LocalMutex *sync.Mutex
}

// MaxInstance is the highest Config.Instance that has stamps of its own.
const MaxInstance = 1<<(32-instanceShift) - 1

const instanceShift = 22

// clientsPerWorkload is above one so that calls also race within a node.
const clientsPerWorkload = 2

// getGroupCount returns the number of objects per workload. It grows with the node count to bound
// the concurrency on one object, in which the cost of a linearizability check is exponential.
func (c Config) getGroupCount() int { return max(2, c.NodeCount/2) }

// driver is the code of one workload.
type driver struct {
	// prepare creates the initial state of one group under directory.
	prepare func(directory string, group int) error
	// newStep returns the function that runs the next few operations of client.
	newStep func(*client) func()
	// audit reads the final state.
	audit func(*client)
}

var drivers = map[history.Workload]driver{
	history.Names:     {prepareNames, newNamesStep, auditNames},
	history.Tree:      {prepareTree, newTreeStep, auditTree},
	history.Registers: {prepareRegisters, newRegistersStep, auditRegisters},
	history.Versions:  {prepareVersions, newVersionsStep, auditVersions},
	history.Publish:   {preparePublish, newPublishStep, auditPublish},
	history.Durable:   {prepareDurable, newDurableStep, auditDurable},
	history.Appends:   {prepareAppends, newAppendsStep, auditAppends},
	history.Locks:     {prepareLocks, newLocksStep, auditLocks},
	history.Quiet:     {prepareQuiet, newQuietStep, auditQuiet},
	history.Archives:  {prepareArchives, newArchivesStep, auditArchives},
	history.Owned:     {prepareOwned, newOwnedStep, auditOwned},
	history.Mixed:     {prepareMixed, newMixedStep, auditMixed},

	history.Ranges:       {prepareRanges, newRangesStep, auditRanges},
	history.SplitAppends: {prepareSplitAppends, newSplitAppendsStep, auditAppends},
}

// Prepare creates config.Directory, which must not exist, with the initial state of a run.
func Prepare(config Config) error {
	if err := os.Mkdir(config.Directory, 0o755); err != nil {
		return err
	}
	for _, workload := range history.SelectWorkloads(config.Set) {
		for group := range config.getGroupCount() {
			if err := drivers[workload].prepare(config.Directory, group); err != nil {
				return fmt.Errorf("prepare workload %s: %w", workload, err)
			}
		}
	}
	return nil
}

// Run runs the clients of one node until ctx ends and their calls in flight have returned.
func Run(ctx context.Context, config Config, recorder *history.Recorder) (err error) {
	runtime.LockOSThread() // The lock processes end with this thread.
	defer runtime.UnlockOSThread()
	var clients []*client
	for workloadIndex, workload := range history.SelectWorkloads(config.Set) {
		for index := int(min(config.Instance, 1)); index < clientsPerWorkload; index++ {
			number := uint64(config.Node+1)<<8 | uint64(workloadIndex)<<4 | uint64(index)
			c := &client{
				Config: config, workload: workload, index: index, recorder: recorder, lockedFiles: map[string]*lockedFile{},
				random: rand.New(rand.NewPCG(config.Seed, number)), lastStamp: number<<32 | config.Instance<<instanceShift,
			}
			if takesLocks := workload == history.Locks || workload == history.Appends || workload == history.SplitAppends; takesLocks && config.LocalMutex == nil {
				if err := c.locks.start(); err != nil {
					return fmt.Errorf("start a lock process: %w", err)
				}
			}
			defer func() { err = errors.Join(err, c.locks.stop()) }()
			clients = append(clients, c)
		}
	}
	stopCallers, err := startCallers(len(clients))
	if err != nil {
		return fmt.Errorf("start the processes of %s: %w", CallerVariable, err)
	}
	var running sync.WaitGroup
	for _, c := range clients {
		running.Go(func() { runClient(ctx, c) })
	}
	running.Wait()
	return stopCallers()
}

// runClient reopens the directory of the run after each failure, since the mount may be a new
// one. All calls are relative to that descriptor, so none reaches an unmounted mount point.
func runClient(ctx context.Context, c *client) {
	const retryInterval = 200 * time.Millisecond
	step := drivers[c.workload].newStep(c)
	for ctx.Err() == nil {
		opened := c.recorder.Record(operation{Node: c.Node, Workload: history.Roots, Action: history.Open}, func(result *operation) error {
			return acceptAnswer(result, c.openRoot(), unix.ENOENT) // A node without root unmounts before it mounts.
		})
		if !opened.HasFailed() && opened.Answer == "" {
			for c.hasFailed = false; !c.hasFailed && ctx.Err() == nil; {
				step()
				sleepContext(ctx, time.Duration(c.random.ExpFloat64()/c.Rate*float64(time.Second)))
			}
			c.closeAll()
		}
		sleepContext(ctx, retryInterval)
	}
}

// Audit records the final state of every object.
func Audit(config Config, recorder *history.Recorder) error {
	for _, workload := range history.SelectWorkloads(config.Set) {
		c := &client{
			Config: config, workload: workload, recorder: recorder, isAudit: true,
			random: rand.New(rand.NewPCG(config.Seed, 0)), lastStamp: uint64(config.Node+1)<<40 | 0xff<<32,
		}
		if err := c.openRoot(); err != nil {
			return fmt.Errorf("open directory %q: %w", config.Directory, err)
		}
		drivers[workload].audit(c)
		c.closeAll()
	}
	return nil
}

func (c *client) openRoot() (err error) {
	c.root, err = unix.Open(c.Directory, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	return err
}

func sleepContext(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}
