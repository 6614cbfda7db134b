package watchdog

import (
	"context"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/wait"
)

// A dirty page becomes unreadable only while an invalidation waits for its writeback, which takes a thread for each page. If a file has more
// such pages than the drop has threads, its users are stopped with ptrace instead. Unlike SIGSTOP, that is invisible to job control, and ends
// with the watchdog.

const (
	// freezeDelay lets the drop reach all files. The search for their users has the rest of the 3 s by which a lease outlasts the validity.
	freezeDelay        = 500 * time.Millisecond
	freezePollInterval = 100 * time.Millisecond
	// inspectionTimeout passes over a process whose mmap lock is blocked. Its result arrives later.
	inspectionTimeout     = 20 * time.Millisecond
	inspectionConcurrency = 32
	// blockedInspectionDelay spares a process whose mmap lock is only busy, as in a large fork.
	blockedInspectionDelay = 700 * time.Millisecond
)

// freezer finds the users of some files, and stops each with a processTracer.
type freezer struct {
	*child
	node uint32
	// isBusy has the id of each process that is being inspected, or is stopped.
	isBusy sync.Map
	// freezing is held for reading by each freezeProcess.
	freezing sync.RWMutex
}

// freezeUsers stops the processes that have a file of backlog open or mapped, unless the node's locks are valid before that. They resume when dropped is closed.
func (c *child) freezeUsers(backlog *backlog, dropped <-chan struct{}) {
	c.freezing.Lock()
	defer c.freezing.Unlock()
	waitWhileNeeded := func(delay time.Duration) (isNeeded bool) {
		select {
		case <-dropped:
			return false
		case <-c.exiting:
			return false
		case <-time.After(delay):
			return true
		}
	}
	inodes := map[uint64]bool{}
	for delay := freezeDelay; len(inodes) == 0; delay, inodes = freezePollInterval, backlog.listInodes() {
		if !waitWhileNeeded(delay) || wait.GetBootTime() < c.state.GetValidUntil() {
			return
		}
	}
	slog.Warn("stopping the users of files with many dirty pages until those are dropped", "file_count", len(inodes))
	f := &freezer{child: c, node: uint32(os.Getppid())}
	ctx, resumeUsers := context.WithCancel(context.Background())
	c.state.NoteFreeze(true)
	for isNeeded := true; isNeeded; isNeeded = waitWhileNeeded(freezePollInterval) {
		inodes = maps.Clone(inodes)
		maps.Copy(inodes, backlog.listInodes())
		f.inspectProcesses(ctx, inodes)
	}
	resumeUsers()
	f.freezing.Lock()
	defer f.freezing.Unlock()
	c.state.NoteFreeze(false)
}

// resumeUsers precedes the exit, which ends no SIGSTOP. It keeps the mutex, so that no later freeze starts.
func (c *child) resumeUsers() {
	close(c.exiting)
	c.freezing.Lock()
}

func (f *freezer) inspectProcesses(ctx context.Context, inodes map[uint64]bool) {
	processes, err := procinfo.Host.ListAllProcesses()
	if err != nil {
		slog.Error("cannot list the users of the mount", "error", err)
	}
	// A job is more likely to be among the latest processes than a service is.
	slices.Reverse(processes)
	for batch := range slices.Chunk(processes, inspectionConcurrency) {
		inspected, pendingCount := make(chan struct{}, len(batch)), 0
		for _, process := range batch {
			if process == f.node || int(process) == os.Getpid() {
				continue
			} else if _, isBusy := f.isBusy.LoadOrStore(process, nil); !isBusy {
				pendingCount++
				go f.freezeIfUser(ctx, process, inodes, inspected)
			}
		}
		for timeout := time.After(inspectionTimeout); pendingCount > 0; pendingCount-- {
			select {
			case <-inspected:
			case <-timeout:
				pendingCount = 0
			}
		}
	}
}

// freezeIfUser also keeps process stopped while its inspection is blocked, because its other threads need no lock to load a page.
func (f *freezer) freezeIfUser(ctx context.Context, process uint32, inodes map[uint64]bool, inspected chan<- struct{}) {
	defer f.isBusy.Delete(process)
	ctx, resume := context.WithCancel(ctx)
	defer resume()
	freeze := sync.OnceFunc(func() {
		f.freezing.RLock()
		defer f.freezing.RUnlock()
		if ctx.Err() == nil {
			freezeProcess(ctx, process, f.node)
		}
	})
	isUser := false
	procinfo.RunBlockingCall(func() { isUser = f.isUser(process, inodes) }, func() {
		if wait.Sleep(ctx, blockedInspectionDelay) == nil {
			freeze()
		}
	})
	if inspected <- struct{}{}; !isUser {
		resume()
	}
	freeze() // It waits for an earlier call.
}

func (c *child) isUser(process uint32, inodes map[uint64]bool) bool {
	// The next pass repeats a failed inspection.
	if files, _ := procinfo.Host.ListOpenFiles(process, c.state.GetDevice(), inodes); len(files) > 0 {
		return true
	}
	mapped, _ := procinfo.Host.ListMappedInodes(process, c.state.GetDevice(), inodes)
	return len(mapped) > 0
}
