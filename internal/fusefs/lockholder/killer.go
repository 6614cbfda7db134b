// Package lockholder keeps a process that has lost an advisory lock from changing what that lock protected.
//
// A lock can protect any file or name, and no request announces a store to a mapping. So a Killer sends SIGKILL to each holder and to
// its current descendants, which leaves the state of a holder's death on a local file system. Its caller decides which locks are lost.
//
// A signal needs a proof, and goes through a pidfd that was opened before that proof was collected:
//   - A descriptor refers to the locked open file description if a request through a duplicate of it arrives with that FUSE handle.
//   - A mapping cannot be duplicated. It counts if it is of the locked inode, and its process has requested the lock or the inode
//     has no other description. That also applies to a descriptor that cannot be duplicated.
//   - A descendant's parent id is that of a process which is to be killed, and has not been reaped.
//
// While a locked description outlasts its proven holders, any process that maps its inode may have it. So may one with a descriptor of
// it, or one that cannot be duplicated, and its requester while a socket of that has queued descriptors. Such a process and its descendants
// are killed if they can store to a mapping, and otherwise refused every change and writable open.
//
// Proofs need a live connection. Predecessors covers the locks of earlier mounts, for which no Killer has finished.
//
// Lock order: Killer.running, then Killer.mutex.
package lockholder

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/mountstate"
	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	initProcess      = 1
	exitPollInterval = 100 * time.Millisecond
)

// ErrCallerKilled refuses the request of a killed thread. It reaches no program and marks no file, because that call need not have started.
const ErrCallerKilled = unix.EINTR

// ErrConnectionEnded means that holders may be left, because nothing can be proven any more.
var ErrConnectionEnded = errors.New("the FUSE connection has ended")

// Connection is the FUSE connection of a Killer.
type Connection interface {
	// HasEnded is false only while no other mount can have the device number.
	HasEnded() bool
	// HasRequestsOfExitedCallers reports whether a request may still take effect although its thread has got a reply.
	HasRequestsOfExitedCallers() bool
}

// Killer ends the holders of lost locks on one mount. It is safe for concurrent use, and refuses nothing before Attach.
type Killer struct {
	Prober
	state      *mountstate.State
	connection Connection
	// sparedProcess is the node, also for its watchdog.
	sparedProcess int
	running       sync.Mutex
	threads       searchThreads

	// hasRefusals is false if killedThreads and filesOfInit are empty.
	hasRefusals atomic.Bool
	mutex       sync.Mutex
	// killedThreads has the threads whose requests may still be on their way.
	killedThreads map[uint32]bool
	filesOfInit   []mountstate.File
	// unreleasedFiles has the descriptions that have lost a lock, and were open at the last check.
	unreleasedFiles     []mountstate.File
	hasUnreleasedFiles  atomic.Bool
	finishedSearchCount atomic.Uint64
	// exitingCount is the number of killed processes that have not exited.
	exitingCount atomic.Int32
}

// Attach prepares the Killer of the process node, or of its watchdog. Every request of connection must pass TryAnswer.
func (k *Killer) Attach(state *mountstate.State, connection Connection, node int) {
	k.state, k.connection, k.sparedProcess, k.killedThreads = state, connection, node, map[uint32]bool{}
}

// KillDescriptorHolders kills the holders of the locks of files that have a descriptor. It returns the argument for
// KillMappingHolders, and waits for no page fill.
func (k *Killer) KillDescriptorHolders(files []mountstate.File) (remaining []mountstate.File, err error) {
	if k.isReadOnly() {
		return nil, nil
	}
	hook.Pause(hook.DuringHolderSearch)
	s := k.newSearch(files)
	err = s.killHolders(s.findLockByDescriptor)
	return s.listFilesWithPossibleMappers(), err
}

// KillMappingHolders kills the holders that have closed their descriptors and keep a lock through a mapping. It can wait for any page
// fault of those processes. It then removes the fcntl locks of files from the state. The others stay until their release.
func (k *Killer) KillMappingHolders(files, remaining []mountstate.File) error {
	if len(remaining) > 0 {
		s := k.newSearch(remaining)
		if err := s.killHolders(s.findLockByMapping); err != nil {
			return err
		}
	}
	if !k.IsInitAHolder() && !k.isReadOnly() {
		for _, file := range files {
			if !file.IsDescriptionTheOwner {
				k.state.GetEntry(file).SetLocks(nil)
			}
		}
	}
	k.noteUnreleased(files)
	return nil
}

// isReadOnly reports whether the node or the superblock is known to refuse all changes, so that no holder can make one.
func (k *Killer) isReadOnly() bool {
	if k.state.IsReadOnly() {
		return true
	}
	mounts, _ := mountinfo.GetMounts(func(mount *mountinfo.Info) (skips, stops bool) {
		isOwn := unix.Mkdev(uint32(mount.Major), uint32(mount.Minor)) == k.state.GetDevice()
		return !isOwn, isOwn
	})
	return len(mounts) > 0 && slices.Contains(strings.Split(mounts[0].VFSOptions, ","), "ro")
}

// IsKilled reports whether thread has been sent SIGKILL. The kernel can deliver a request of that thread later.
func (k *Killer) IsKilled(thread uint32) bool {
	if !k.hasRefusals.Load() {
		return false
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.killedThreads[thread]
}

// IsInitAHolder reports whether PID 1, which cannot be killed and from which all processes descend, has a lost lock's file open.
func (k *Killer) IsInitAHolder() bool {
	if !k.hasRefusals.Load() {
		return false
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.filesOfInit = slices.DeleteFunc(k.filesOfInit, func(file mountstate.File) bool { return !k.state.IsOpen(file) })
	k.hasRefusals.Store(len(k.killedThreads)+len(k.filesOfInit) > 0)
	return len(k.filesOfInit) > 0
}

func (k *Killer) noteFileOfInit(file mountstate.File) {
	slog.Error("PID 1 has lost an advisory lock; every change through this mount fails until it closes the file", "inode", file.Inode)
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.filesOfInit = append(k.filesOfInit, file)
	k.hasRefusals.Store(true)
}

// victim is a process that is to be killed.
type victim struct {
	id    uint32
	pidfd int
	// holder is the process, this one or an ancestor, that has lost the lock of file.
	holder uint32
	file   mountstate.File
}

func (v *victim) isReaped() bool { return unix.PidfdSendSignal(v.pidfd, 0, nil, 0) != nil }

func (v *victim) hasExited() bool {
	readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(v.pidfd), Events: unix.POLLIN}}, 0)
	return readyCount > 0
}

// kill takes ownership of the pidfd of v. The threads are listed before the signal, after which they can exit while their
// requests still run, and again after it, because only a killed process starts no more.
func (k *Killer) kill(v *victim) error {
	name := procinfo.Host.ReadName(v.id)
	earlierThreads, _ := procinfo.Host.ListThreads(v.id) // The second list reports an error.
	err := unix.PidfdSendSignal(v.pidfd, unix.SIGKILL, nil, 0)
	if errors.Is(err, unix.ESRCH) {
		return unix.Close(v.pidfd)
	} else if err != nil {
		return errors.Join(os.NewSyscallError("pidfd_send_signal", err), unix.Close(v.pidfd))
	}
	slog.Warn("killed a process after the loss of an advisory lock", "pid", v.id, "name", name, "holder_pid", v.holder, "inode", v.file.Inode)
	threads, err := procinfo.Host.ListThreads(v.id)
	threads = append(threads, earlierThreads...)
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for _, thread := range threads {
		k.killedThreads[thread] = true
	}
	k.hasRefusals.Store(true)
	k.exitingCount.Add(1)
	go k.forgetAfterExit(v, threads)
	return err
}

func (k *Killer) forgetAfterExit(v *victim, threads []uint32) {
	defer unix.Close(v.pidfd)
	for !v.hasExited() {
		time.Sleep(exitPollInterval)
	}
	for k.exitingCount.Add(-1); k.connection.HasRequestsOfExitedCallers(); {
		_ = wait.Sleep(context.Background(), exitPollInterval) // The context does not end.
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	maps.DeleteFunc(k.killedThreads, func(thread uint32, _ bool) bool { return slices.Contains(threads, thread) })
}
