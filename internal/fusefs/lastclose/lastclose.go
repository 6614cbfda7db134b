// Package lastclose tells whether a FLUSH closes the last descriptor of an open file.
//
// The kernel sends a FLUSH for each close, and a RELEASE only after the last close has returned, which is too late for a
// promise that holds from that return. So the node looks for the remaining descriptors in /proc. They are in the process that closes,
// or in one that has inherited the file: from that process, which finds it among its descendants at its own close, or from the opener.
//
// A wrong "not last" lasts until the RELEASE, and is the answer if /proc cannot be read. A wrong "last" needs a descriptor that has
// passed through a socket, or a child's descriptor with O_CLOEXEC, which every concurrent fork and exec has for a moment. It lasts
// until the next write or FLUSH, or until the absence of a RELEASE shows it.
//
// The only lock is that of a File, under which /proc is read.
package lastclose

import (
	"slices"
	"sync"
	"time"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
)

const (
	maxInspectedIDCount = 32
	// maxIDAge is too short for thread ids to wrap around, after which an old id would say nothing about new processes.
	maxIDAge = 300 * time.Millisecond
)

// File follows the processes that have descriptors of one open file.
type File struct {
	device, inode uint64
	// lastThreadID is that of the machine during the open.
	lastThreadID uint32
	openedAt     time.Time

	mutex sync.Mutex
	// holders has a thread of each process that had a descriptor when it was last inspected.
	holders []uint32
}

// Open runs while the thread opener waits for the open of inode on device.
func (f *File) Open(proc *procinfo.Reader, opener uint32, device, inode uint64) {
	f.openedAt = time.Now()
	f.device, f.inode, f.lastThreadID, f.holders = device, inode, proc.ReadLastThreadID(), []uint32{opener}
}

// IsLastClose runs while the thread closer, whose descriptor is already removed, waits for its FLUSH.
func (f *File) IsLastClose(proc *procinfo.Reader, closer uint32) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if closer == 0 {
		return false
	}
	f.holders = slices.DeleteFunc(f.holders, func(holder uint32) bool { return proc.IsSameProcess(closer, holder) })
	if descriptors, err := proc.FindCallersWritableDescriptors(closer, f.inode); err != nil || f.isAmong(proc, closer, descriptors, true) {
		f.holders = append(f.holders, closer)
		return false
	}
	f.holders = slices.DeleteFunc(f.holders, func(holder uint32) bool { return !f.hasDescriptor(proc, holder, true) })
	lastThreadID := proc.ReadLastThreadID()
	if f.lastThreadID != 0 && f.lastThreadID == lastThreadID {
		return len(f.holders) == 0
	}
	for _, descendant := range f.listNewDescendants(proc, closer, lastThreadID) {
		if !slices.Contains(f.holders, descendant) && f.hasDescriptor(proc, descendant, false) {
			f.holders = append(f.holders, descendant)
		}
	}
	if len(f.holders) > 0 {
		return false
	}
	// The thread that has opened the file may have ended before its process.
	parent := proc.ReadParentID(closer)
	return parent == 0 || !f.hasDescriptor(proc, parent, true)
}

// listNewDescendants returns at least the descendants of closer that have started since the open. A list of
// all descendants costs a read for each thread of closer, so it inspects the new ids instead if they are few.
func (f *File) listNewDescendants(proc *procinfo.Reader, closer, lastThreadID uint32) (descendants []uint32) {
	if f.lastThreadID == 0 || time.Since(f.openedAt) > maxIDAge || lastThreadID < f.lastThreadID || lastThreadID-f.lastThreadID > maxInspectedIDCount {
		return proc.ListDescendants(closer)
	}
	for id := f.lastThreadID + 1; id <= lastThreadID; id++ {
		if proc.ReadProcessID(id) != id {
			continue
		} else if lineage := proc.ListLineage(id); len(lineage) > 1 && slices.Contains(lineage[1:], proc.ReadProcessID(closer)) {
			descendants = append(descendants, id)
		}
	}
	return descendants
}

func (f *File) hasDescriptor(proc *procinfo.Reader, thread uint32, countsCloseOnExec bool) bool {
	descriptors, err := proc.FindWritableDescriptors(thread, f.inode)
	return err != nil || f.isAmong(proc, thread, descriptors, countsCloseOnExec)
}

func (f *File) isAmong(proc *procinfo.Reader, thread uint32, descriptors []procinfo.WritableDescriptor, countsCloseOnExec bool) bool {
	return slices.ContainsFunc(descriptors, func(descriptor procinfo.WritableDescriptor) bool {
		if descriptor.IsCloseOnExec && !countsCloseOnExec {
			return false
		}
		device, isKnown := proc.ReadMountDevice(thread, descriptor.MountID)
		return !isKnown || device == f.device
	})
}
