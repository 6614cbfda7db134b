package fusefs

import (
	"context"
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/vfs"
)

const (
	// stallTimeout is how long a removal waits for another node while the kernel locks its directories.
	stallTimeout = 50 * time.Millisecond
	// reservationTimeout is how long the kernel has to repeat a removal. It may not, or it may first need
	// a kernel lock of a call that waits behind the reservation.
	reservationTimeout = 250 * time.Millisecond
)

// threadName identifies a system call across the kernel's retry, whose path can lead to another parent.
type threadName struct {
	thread uint32
	name   string
}

// stalledRemoval is a removal that was answered with ESTALE so that it waits outside the kernel's locks.
type stalledRemoval struct {
	source, target vfs.Name
	// allowCaching ends the time in which the kernel gets no timeout for the source's directory.
	allowCaching func()
	isAwaited    atomic.Bool
	reservation  atomic.Pointer[vfs.Reservation]
}

func (e entryName) toName() vfs.Name { return vfs.Name{Parent: e.parent, Name: e.name} }

// runRemoval calls remove for a thread's request to remove target, or to rename source to it.
// targetNode is the node id of target's parent.
//
// On ESTALE the kernel drops its locks and repeats the call from the start of the path, but only once.
// That is used in three cases:
//   - The kernel lowers the link count of the file of the thread's last lookup, and link(2) fails on a count
//     of 0. So it must look again if another node has rebound the name, or if the file has another name: the
//     kernel's count may lack that link, or a concurrent reply may lower it first. The retry acts on the name
//     alone, and its lookup gets a second node id, whose count does not matter.
//   - The kernel marks the directory that it has under the name as removed, and refuses new entries in it. So
//     it must look again if another node has moved that directory away.
//   - The kernel holds the directories' locks, and for some renames one of the whole mount, so a wait for a
//     dead node would stall unrelated calls. The retry's first request holds none of them, and waits instead.
func (o *operations) runRemoval(header *fuse.InHeader, source, target entryName, targetNode uint64, remove func(vfs.RemovalOptions) error) error {
	thread := header.Pid
	key, lookup := threadName{thread, target.name}, o.server.lookups.take(thread)
	options := vfs.RemovalOptions{UID: header.Uid, IsPrivileged: func() bool { return mayOverrideOwner(thread) }}
	_, isRetry := o.retriedRemovals.LoadAndDelete(key)
	if stalled := o.getStalledRemoval(thread); stalled != nil {
		o.stalledRemovals.Delete(thread)
		if isRetry && stalled.source == source.toName() && stalled.target == target.toName() {
			options.Reservation = stalled.reservation.Load()
		}
	}
	// Thread 0 stands for any caller outside this process's PID namespace.
	if !isRetry && thread != 0 {
		options.StallTimeout, options.RejectsLinkedFile = stallTimeout, true
		if lookup.entry == target && lookup.inode != 0 {
			options.Victim = lookup.inode
		} else {
			options.Victim = o.server.directories.findInode(entryName{targetNode, target.name})
		}
	}
	switch err := remove(options); {
	case errors.Is(err, vfs.ErrStalled):
		o.registerStall(thread, source, target)
	case !errors.Is(err, vfs.ErrRebound):
		return err
	}
	rememberConflict(&o.retriedRemovals, key)
	return syscall.ESTALE
}

// mayOverrideOwner reports whether a thread has CAP_FOWNER, or is outside this process's PID namespace.
func mayOverrideOwner(thread uint32) bool {
	var sets [2]unix.CapUserData
	header := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3, Pid: int32(thread)}
	return thread == 0 || unix.Capget(&header, &sets[0]) != nil || sets[0].Effective&(1<<unix.CAP_FOWNER) != 0
}

// registerStall makes sure that the retry sends a request before it locks anything. It looks up each
// directory of its path again, and checks the permissions of the last one, which must not be cached.
func (o *operations) registerStall(thread uint32, source, target entryName) {
	directory := entryName{parent: source.parent}
	o.server.grants.countRemoval(directory, 1)
	o.server.invalidateAttributes(source.parent)
	stalled := &stalledRemoval{
		source: source.toName(), target: target.toName(),
		allowCaching: func() { o.server.grants.countRemoval(directory, -1) },
	}
	o.stalledRemovals.Store(thread, stalled)
	time.AfterFunc(conflictMemory, func() {
		if stalled.isAwaited.CompareAndSwap(false, true) { // The thread was killed.
			stalled.allowCaching()
			o.stalledRemovals.CompareAndDelete(thread, stalled)
		}
	})
}

func (o *operations) getStalledRemoval(thread uint32) *stalledRemoval {
	value, _ := o.stalledRemovals.Load(thread)
	stalled, _ := value.(*stalledRemoval)
	return stalled
}

// waitForStalledRemoval blocks the first request of a thread's retry until the removal needs no recall.
// It fails only after an interrupt. After any other failure the removal runs without a reservation: the
// retry may never arrive, so an error that was saved for it could reach a later call.
func (o *operations) waitForStalledRemoval(ctx context.Context, thread uint32) error {
	stalled := o.getStalledRemoval(thread)
	if stalled == nil || !stalled.isAwaited.CompareAndSwap(false, true) {
		return nil
	}
	stalled.allowCaching()
	reservation, err := o.fs.Reserve(ctx, stalled.source, stalled.target)
	key := threadName{thread, stalled.target.Name}
	if errors.Is(err, errInterrupted) {
		o.stalledRemovals.CompareAndDelete(thread, stalled)
		o.retriedRemovals.Delete(key)
		return err
	}
	rememberConflict(&o.retriedRemovals, key) // The wait can outlast conflictMemory.
	stalled.reservation.Store(reservation)
	time.AfterFunc(reservationTimeout, func() {
		if o.stalledRemovals.CompareAndDelete(thread, stalled); reservation != nil {
			reservation.Release()
		}
	})
	return nil
}
