package watchdog

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/calltrace"
	"github.com/leasefs/leasefs/internal/fusefs/lockholder"
	"github.com/leasefs/leasefs/internal/fusefs/mountstate"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	validityPollInterval = 200 * time.Millisecond
	// identificationTimeout is far below the validity of a lease, within which the pages must be dropped.
	identificationTimeout = 100 * time.Millisecond
	// takeoverTimeout lets the next node mount while the takeover continues, and held requests proceed if that has stalled. That node
	// takes the locks whose holders may be left from the state.
	takeoverTimeout = 3 * time.Second
)

// The child is the node's own executable, which can be a test.
func init() {
	if len(os.Args) != 3 || os.Args[0] != processName {
		return
	}
	var handler slog.Handler = slog.NewTextHandler(os.Stderr, nil)
	if os.Args[2] == "true" {
		handler = slog.NewJSONHandler(os.Stderr, nil)
	}
	slog.SetDefault(slog.New(handler).With("process", processName))
	if err := runChild(os.Args[1]); err != nil {
		slog.Error("the watchdog failed", "error", err)
		unix.Exit(1)
	}
	unix.Exit(0)
}

// child is the state of the watchdog's process.
type child struct {
	connection *transport.Clone
	state      *mountstate.State
	volume     Volume
	// nodeClosed is closed once no thread of the node can read a request.
	nodeClosed chan struct{}
	// freezing is held during freezeUsers, which ends once exiting is closed.
	freezing sync.Mutex
	exiting  chan struct{}
}

func runChild(statePath string) error {
	state, err := mountstate.Map(os.NewFile(stateDescriptor, statePath))
	if err != nil {
		return err
	}
	c := child{connection: transport.NewClone(connectionDescriptor), state: state, nodeClosed: make(chan struct{}), exiting: make(chan struct{})}
	if err := json.NewDecoder(os.Stdin).Decode(&c.volume); err != nil {
		return err
	}
	// A service manager sends these to all of a node's processes. SIGPIPE would follow a write to a log that has lost its reader.
	signal.Ignore(syscall.SIGHUP, syscall.SIGINT, syscall.SIGTERM, syscall.SIGPIPE)
	nodeLifetime, noteNodeEnd := signal.NotifyContext(context.Background(), nodeDeathSignal)
	defer noteNodeEnd()
	nodeLifetime, noteEndOfInput := context.WithCancel(nodeLifetime)
	go func() {
		defer noteEndOfInput()
		defer close(c.nodeClosed)
		_, _ = io.Copy(io.Discard, os.Stdin) // The node writes nothing more.
	}()
	node := os.Getppid()
	_, _ = os.Stdout.Write([]byte{0}) // It fails only if the node has ended.
	go c.abortSyncs(nodeLifetime)
	go func() {
		if err := calltrace.Serve(nodeLifetime, os.NewFile(tracerDescriptor, "calltrace")); err != nil {
			slog.Error("cannot trace callers for the node", "error", err)
		}
	}()
	defer waitForStoppedCalls()
	defer c.resumeUsers()
	c.watchValidity(nodeLifetime)
	if !state.TryReclaim() {
		state.Discard()
		return nil
	}
	return c.takeOver(node)
}

// waitForStoppedCalls precedes the exit, which would kill a tracee that has not left the kernel.
func waitForStoppedCalls() {
	if calltrace.HasStoppedCalls() {
		_, _ = os.Stdout.Write([]byte{0}) // It fails only if the node has exited.
	}
	for calltrace.HasStoppedCalls() {
		time.Sleep(validityPollInterval)
	}
}

// listInodes returns the open files. No call reaches the pages or size of another file without a request.
func (c *child) listInodes() map[uint64]bool {
	inodes := map[uint64]bool{}
	for _, file := range c.state.ListFiles() {
		inodes[file.Inode] = true
	}
	return inodes
}

// takeOver follows the end of the node.
func (c *child) takeOver(node int) error {
	var tasks sync.WaitGroup
	lostUpdates, openersIdentified := c.state.ListLostUpdates(), make(chan struct{})
	c.state.EndValidity()
	tasks.Go(func() { lostUpdates.Save(func() { close(openersIdentified) }) })
	select { // An opener can exit at its first error.
	case <-openersIdentified:
	case <-time.After(identificationTimeout):
	}
	killer := new(lockholder.Killer)
	killer.Attach(c.state, c, node)
	refuser := &refuser{
		state: c.state, killer: killer, marker: marker{volume: c.volume}, marks: map[handleMark]chan struct{}{},
		holdersKilled: make(chan struct{}), takeoverEnded: make(chan struct{}),
	}
	go c.connection.Serve(func(r transport.Request) {
		refuser.noteRelease(r)
		refuser.answer(c.connection, r)
	})
	go refuser.answerLeftRequests(transport.NewClone(nodeConnectionDescriptor), c.nodeClosed)
	noteKilledHolders := sync.OnceFunc(func() { close(refuser.holdersKilled) })
	inodes := c.listInodes()
	tasks.Go(func() {
		for {
			err := killHolders(killer, c.state, noteKilledHolders)
			if err == nil || errors.Is(err, lockholder.ErrConnectionEnded) || c.HasEnded() {
				return
			}
			slog.Error("cannot kill the holders of advisory locks; trying again", "error", err)
			time.Sleep(restartDelay)
		}
	})
	tasks.Go(func() { dropPages(c.connection.InvalidatePages, inodes, func() bool { return true }, new(backlog)) })
	tasks.Go(func() { c.raiseSizes(inodes) })
	go func() {
		defer noteKilledHolders()
		killer.WaitUnlessStalled(takeoverTimeout, func() bool { return wait.IsClosed(refuser.holdersKilled) })
	}()
	var areTasksFinished atomic.Bool
	waitWithTimeout(func() {
		tasks.Wait()
		areTasksFinished.Store(true)
	})
	needsConnection := func() bool {
		// The tasks can wait for a request that the log has no room for, which only the abort ends.
		return (refuser.isNeeded() || (!areTasksFinished.Load() && !c.state.GetRequestLog().HasOverflowed())) && !c.HasEnded()
	}
	if needsConnection() {
		close(refuser.takeoverEnded)
		_, _ = os.Stdout.Write([]byte{0}) // It fails only if the node has exited.
		for needsConnection() {
			time.Sleep(validityPollInterval)
		}
	}
	_, abortErr := unix.Write(abortDescriptor, []byte{'1'})
	waitWithTimeout(func() {
		tasks.Wait() // The abort has ended the requests for which an invalidation waited.
		if _, err := lockholder.RemoveIfUnused(c.state); err != nil {
			slog.Error("cannot remove the state of the mount", "error", err)
		}
	})
	return os.NewSyscallError("abort the connection", abortErr)
}

func waitWithTimeout(task func()) {
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		task()
	}()
	select {
	case <-finished:
	case <-time.After(takeoverTimeout):
	}
}

func killHolders(killer *lockholder.Killer, state *mountstate.State, noteKilledHolders func()) error {
	defer noteKilledHolders()
	files := state.ListLockedFiles()
	if len(files) == 0 {
		return nil
	}
	hook.Pause(hook.BeforeHolderSearch)
	var remaining []mountstate.File
	err := killer.RunSearch(func() (err error) {
		remaining, err = killer.KillDescriptorHolders(files)
		return err
	})
	if noteKilledHolders(); err != nil {
		return err
	}
	if err := killer.KillMappingHolders(files, remaining); err != nil {
		return err
	}
	return killer.ForgetUnheldLocks()
}

// HasEnded implements lockholder.Connection.
func (c *child) HasEnded() bool { return c.connection.HasEnded() }

// HasRequestsOfExitedCallers implements lockholder.Connection.
func (*child) HasRequestsOfExitedCallers() bool { return false }
