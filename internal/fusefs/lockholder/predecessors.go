package lockholder

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/fusefs/mountstate"
	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	verdictPollInterval = 20 * time.Millisecond
	// verdictTimeout outlasts a lease. The caller can hold the lock of a directory meanwhile.
	verdictTimeout = 6 * time.Second
	pruneInterval  = time.Second
)

// ErrPossibleHolder refuses a change by a process that cannot be told from the holder of a lost lock.
var ErrPossibleHolder = errors.New("the caller has a file open or mapped whose advisory lock was lost")

// Predecessors is the earlier mounts at one mount point, whose lock holders reach the current mount by the same paths.
//
// After a lazy unmount, the node of such a mount still runs, but has no locks: see mountstate.State.TrySupersede. One that has ended can
// have holders left, as after its death together with its watchdog. The zero value has no mounts.
type Predecessors struct {
	states atomic.Pointer[[]*mountstate.State]
}

// Load precedes the creation of the state of the current mount, whose st_dev is device. It fails if an earlier node keeps running with locks.
// isHandover means that another process still serves the connection, and needs its state.
func (p *Predecessors) Load(mountPoint string, device uint64, isHandover bool) error {
	states, err := mountstate.ListOthers(mountPoint)
	if err != nil {
		return fmt.Errorf("read the state of earlier mounts: %w", err)
	}
	// The kernel reuses a device number only after the last file on it was closed.
	states = slices.DeleteFunc(states, func(state *mountstate.State) bool {
		return state.GetDevice() == device && ((isHandover && !state.IsOrphaned()) || state.Remove() == nil)
	})
	deadline := wait.GetBootTime() + verdictTimeout
	for _, state := range states {
		for !state.TrySupersede() {
			if wait.GetBootTime() > deadline {
				return fmt.Errorf("programs hold or wait for advisory locks through the node that was lazily unmounted from %q: end them or that node, or use another mount point", mountPoint)
			}
			time.Sleep(verdictPollInterval)
		}
	}
	p.states.Store(&states)
	return nil
}

func (p *Predecessors) listStates() []*mountstate.State {
	if states := p.states.Load(); states != nil {
		return *states
	}
	return nil
}

// CheckCaller precedes a change by thread. If it or an ancestor has a locked file of an earlier mount open, CheckCaller waits until that
// mount's locks are valid or their holders killed. If that is not decided in time, or ever, it returns ErrPossibleHolder.
func (p *Predecessors) CheckCaller(ctx context.Context, thread uint32) error {
	states := p.listStates()
	if len(states) == 0 {
		return nil
	}
	deadline := wait.GetBootTime() + verdictTimeout
	for _, state := range states {
		for {
			isOrphaned := state.IsOrphaned()
			if process, err := findPossibleHolder(thread, state, isOrphaned); err != nil && !errors.Is(err, procinfo.ErrBlocked) {
				return err
			} else if process == 0 {
				break
			} else if (isOrphaned && err == nil) || wait.GetBootTime() > deadline {
				slog.Warn("refused a change, because its caller or an ancestor has a locked file of a dead or paused earlier mount open", "pid", process)
				return ErrPossibleHolder
			} else if err := wait.Sleep(ctx, verdictPollInterval); err != nil {
				return err
			}
		}
	}
	if procinfo.Host.IsKilled(thread) { // An earlier mount's Killer may just have finished.
		return ErrCallerKilled
	}
	return nil
}

// findPossibleHolder returns the process of thread or an ancestor, if that may have lost a lock of state, and otherwise 0.
func findPossibleHolder(thread uint32, state *mountstate.State, isOrphaned bool) (uint32, error) {
	if !isOrphaned && wait.GetBootTime() < state.GetValidUntil() {
		return 0, nil
	} else if files := state.ListLockedFiles(); len(files) > 0 {
		return findProcessWithFiles(procinfo.Host.ListLineage(thread), state, files)
	}
	return 0, nil
}

// findProcessWithFiles returns one of processes that has the inode of one of files open or mapped, or may have it in a socket, or 0.
func findProcessWithFiles(processes []uint32, state *mountstate.State, files []mountstate.File) (uint32, error) {
	inodes := collectInodes(files)
	for _, process := range processes {
		if file, err := findQueuedLock(process, files); file != nil || err != nil {
			return process, err
		} else if open, err := procinfo.Host.ListOpenFiles(process, state.GetDevice(), inodes); len(open) > 0 || err != nil {
			return process, err
		} else if mapped, err := procinfo.Host.ListMappedInodes(process, state.GetDevice(), inodes); len(mapped) > 0 || err != nil {
			return process, err
		}
	}
	return 0, nil
}

// RemoveIfUnused removes the state of a mount that has ended, unless a process may hold one of its locks.
func RemoveIfUnused(state *mountstate.State) (isRemoved bool, _ error) {
	// The second listing has the child of a holder that has exited during the first search.
	for files, count := state.ListLockedFiles(), 0; len(files) > 0 && count < 2; count++ {
		processes, err := procinfo.Host.ListAllProcesses()
		if err != nil {
			return false, err
		} else if process, err := findProcessWithFiles(processes, state, files); process != 0 || err != nil {
			return false, err
		}
	}
	return true, state.Remove()
}

// Prune forgets each earlier mount once it has ended and is unused. It returns when none is left, or ctx ends.
func (p *Predecessors) Prune(ctx context.Context) {
	for len(p.listStates()) > 0 {
		states := slices.DeleteFunc(slices.Clone(p.listStates()), func(state *mountstate.State) bool {
			if !state.IsOrphaned() {
				return false
			}
			isRemoved, err := RemoveIfUnused(state)
			if err != nil {
				slog.Warn("cannot remove the state of an earlier mount", "error", err)
			}
			return isRemoved
		})
		if p.states.Store(&states); wait.Sleep(ctx, pruneInterval) != nil {
			return
		}
	}
}
