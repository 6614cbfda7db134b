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
// The only lock is that of a File, under which /proc is read and a Matcher and a ScanDelay run.
package lastclose

import (
	"slices"
	"sync"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
)

// Matcher tells the descriptors of one open file from those of other opens of its inode, which look the same in /proc.
type Matcher interface {
	// MayHaveOwn is false only if none of descriptors, which thread has of the inode, belongs to the open file.
	MayHaveOwn(thread uint32, descriptors []procinfo.WritableDescriptor) bool
}

// File follows the processes that have descriptors of one open file.
type File struct {
	device, inode uint64
	// openerProcess and idsAtOpen are zero if they are unknown.
	openerProcess uint32
	idsAtOpen     procinfo.IDPosition

	mutex sync.Mutex
	// holders has a thread of each process that had a descriptor when it was last inspected.
	holders []uint32
	// mayBeInherited is the result of MayBeInherited.
	mayBeInherited bool
}

// Open runs while the thread opener waits for the open of inode on device.
func (f *File) Open(proc *procinfo.Reader, opener uint32, device, inode uint64) {
	f.device, f.inode, f.holders = device, inode, []uint32{opener}
	f.openerProcess, f.idsAtOpen = proc.ReadProcessID(opener), proc.ReadIDPosition()
}

// IsLastClose runs while the thread closer, whose descriptor is already removed, waits for its FLUSH. The caller calls endClose before its reply.
func (f *File) IsLastClose(proc *procinfo.Reader, closer uint32, matcher Matcher, delay procinfo.ScanDelay) (isLast bool, endClose func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	process := proc.ReadProcessID(closer)
	if process == 0 {
		return false, func() {}
	}
	f.holders = slices.DeleteFunc(f.holders, func(holder uint32) bool { return holder == closer || proc.HasThread(process, holder) })
	if f.isAmong(proc, matcher, closer, proc.FindLikelyDescriptors(closer, f.inode), true) {
		f.holders = append(f.holders, closer)
		return false, func() {}
	}
	descriptors, endClose, err := proc.FindCallersWritableDescriptors(process, closer, f.inode, delay)
	if err != nil || f.isAmong(proc, matcher, closer, descriptors, true) {
		f.holders = append(f.holders, closer)
		return false, endClose
	}
	return !f.isOpenInOtherProcess(proc, matcher, process, closer), endClose
}

// isOpenInOtherProcess requires f.mutex, and updates f.holders.
func (f *File) isOpenInOtherProcess(proc *procinfo.Reader, matcher Matcher, process, closer uint32) bool {
	f.holders = slices.DeleteFunc(f.holders, func(holder uint32) bool { return !f.hasDescriptor(proc, matcher, holder) })
	f.mayBeInherited = false
	for _, descendant := range proc.ListNewDescendants(process, f.idsAtOpen) {
		if slices.Contains(f.holders, descendant) {
			continue
		}
		if descriptors, err := proc.FindWritableDescriptors(descendant, f.inode); err != nil || f.isAmong(proc, matcher, descendant, descriptors, false) {
			f.holders = append(f.holders, descendant)
		} else if len(descriptors) > 0 {
			f.mayBeInherited = true
		}
	}
	if len(f.holders) > 0 || process == f.openerProcess {
		return len(f.holders) > 0
	}
	// The thread that has opened the file may have ended before its process.
	parent := proc.ReadParentID(closer)
	return (parent != 0 && f.hasDescriptor(proc, matcher, parent)) ||
		(f.openerProcess != 0 && f.openerProcess != parent && f.hasDescriptor(proc, matcher, f.openerProcess))
}

// MayBeInherited follows an IsLastClose that was true. It reports whether that has disregarded a descendant's descriptor of the inode.
func (f *File) MayBeInherited() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.mayBeInherited
}

func (f *File) hasDescriptor(proc *procinfo.Reader, matcher Matcher, thread uint32) bool {
	descriptors, err := proc.FindWritableDescriptors(thread, f.inode)
	return err != nil || f.isAmong(proc, matcher, thread, descriptors, true)
}

func (f *File) isAmong(proc *procinfo.Reader, matcher Matcher, thread uint32, descriptors []procinfo.WritableDescriptor, countsCloseOnExec bool) bool {
	mounts := proc.NewMountTable(thread)
	var candidates []procinfo.WritableDescriptor
	for _, descriptor := range descriptors {
		if descriptor.IsCloseOnExec && !countsCloseOnExec {
			continue
		} else if device, isKnown := mounts.FindDevice(descriptor.MountID); !isKnown {
			return true // No request may go to another file system.
		} else if device == f.device {
			candidates = append(candidates, descriptor)
		}
	}
	return len(candidates) > 0 && matcher.MayHaveOwn(thread, candidates)
}
