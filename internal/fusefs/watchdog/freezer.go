package watchdog

import (
	"errors"
	"log/slog"
	"maps"
	"os"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"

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
)

// freezer belongs to one thread, which is the tracer.
type freezer struct {
	*child
	node uint32
	// isSeen has the threads that were seized, or that could not be.
	isSeen map[uint32]bool
	// signalledProcesses has a pidfd for each process that has another tracer, and so has got SIGSTOP.
	signalledProcesses map[uint32]int
	isInspecting       map[uint32]bool
	inspections        chan inspection
	ended              chan struct{}
}

type inspection struct {
	process uint32
	isUser  bool
}

// freezeUsers stops the processes that have a file of backlog open or mapped, unless the node's locks are valid before that. They resume when dropped is closed.
func (c *child) freezeUsers(backlog *backlog, dropped <-chan struct{}) {
	waitWhileNeeded := func(delay time.Duration) (isNeeded bool) {
		select {
		case <-dropped:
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
	runtime.LockOSThread() // The thread ends with the goroutine, which resumes all tracees.
	f := freezer{c, uint32(os.Getppid()), map[uint32]bool{}, map[uint32]int{}, map[uint32]bool{}, make(chan inspection), make(chan struct{})}
	c.state.NoteFreeze(true)
	defer f.finish()
	for isNeeded := true; isNeeded; isNeeded = waitWhileNeeded(freezePollInterval) {
		inodes = maps.Clone(inodes)
		maps.Copy(inodes, backlog.listInodes())
		f.inspectProcesses(inodes)
		f.releaseEndingThreads()
	}
}

func (f *freezer) inspectProcesses(inodes map[uint64]bool) {
	processes, err := procinfo.Host.ListAllProcesses()
	if err != nil {
		slog.Error("cannot list the users of the mount", "error", err)
	}
	// A job is more likely to be among the latest processes than a service is.
	slices.Reverse(processes)
	for batch := range slices.Chunk(processes, inspectionConcurrency) {
		isAwaited := map[uint32]bool{}
		for _, process := range batch {
			if process == f.node || int(process) == os.Getpid() || f.isInspecting[process] {
				continue
			}
			f.isInspecting[process], isAwaited[process] = true, true
			go func() {
				select {
				case f.inspections <- inspection{process, f.isUser(process, inodes)}:
				case <-f.ended:
				}
			}()
		}
		for timeout := time.After(inspectionTimeout); len(isAwaited) > 0; {
			select {
			case result := <-f.inspections:
				delete(isAwaited, result.process)
				if delete(f.isInspecting, result.process); result.isUser {
					f.freezeProcess(result.process)
				}
			case <-timeout:
				clear(isAwaited)
			}
		}
	}
}

func (c *child) isUser(process uint32, inodes map[uint64]bool) bool {
	// The next pass repeats a failed inspection.
	if files, _ := procinfo.Host.ListOpenFiles(process, c.state.GetDevice(), inodes); len(files) > 0 {
		return true
	}
	mapped, _ := procinfo.Host.ListMappedInodes(process, c.state.GetDevice(), inodes)
	return len(mapped) > 0
}

// freezeProcess lists the threads until no new one appears.
func (f *freezer) freezeProcess(process uint32) {
	for hasNewThread := true; hasNewThread; {
		hasNewThread = false
		threads, _ := procinfo.Host.ListThreads(process) // The next pass repeats it.
		for _, thread := range threads {
			if f.isSeen[thread] {
				continue
			}
			f.isSeen[thread], hasNewThread = true, true
			if err := unix.PtraceSeize(int(thread)); err == nil {
				_ = unix.PtraceInterrupt(int(thread)) // It fails only if the thread has exited.
			} else if tracer := procinfo.Host.ReadTracerProcess(thread); tracer == f.node || int(tracer) == os.Getpid() {
				delete(f.isSeen, thread) // Package calltrace traces a thread only to stop it.
				hasNewThread = false
			} else if errors.Is(err, unix.EPERM) && tracer != 0 {
				f.signalProcess(process)
			}
		}
	}
}

func (f *freezer) signalProcess(process uint32) {
	if _, isSignalled := f.signalledProcesses[process]; isSignalled {
		return
	} else if pidfd, err := unix.PidfdOpen(int(process), 0); err == nil {
		f.signalledProcesses[process] = pidfd
		_ = unix.PidfdSendSignal(pidfd, unix.SIGSTOP, nil, 0) // It fails only if the process has exited.
	}
}

// releaseEndingThreads lets a fatal signal take effect, and a parent see an exit. The calls fail for a thread that is no stopped tracee.
func (f *freezer) releaseEndingThreads() {
	for thread := range f.isSeen {
		if procinfo.Host.IsZombie(thread) {
			_, _ = unix.Wait4(int(thread), nil, unix.WNOHANG|unix.WALL, nil)
		} else if procinfo.Host.HasFatalSignal(thread) {
			_ = unix.PtraceDetach(int(thread))
		}
	}
}

func (f *freezer) finish() {
	close(f.ended)
	for _, pidfd := range f.signalledProcesses {
		_, _ = unix.PidfdSendSignal(pidfd, unix.SIGCONT, nil, 0), unix.Close(pidfd) // The process may have exited.
	}
	f.state.NoteFreeze(false)
}
