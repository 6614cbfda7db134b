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
// One descriptor that is read now proves "not last", so the numbers at which earlier scans have seen the inode are read first.
//
// The only lock is that of a File, under which /proc is read and a Matcher and a ScanDelay run.
package lastclose

import (
	"slices"
	"sync"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
)

const (
	// unknownHolder is the element of File.holders for a process that no search can find.
	unknownHolder = 0
	// likelyHolderCount is the number of the oldest holders whose known descriptors are read first.
	likelyHolderCount = 4
	// maxCheapHolderCount is the number of small processes whose scans cost about as much as a commit.
	maxCheapHolderCount = 64
)

// Matcher tells the descriptors of one open file from those of other opens of its inode, which look the same in /proc.
type Matcher interface {
	// MayHaveOwn is false only if none of descriptors, which thread has of the inode, belongs to the open file.
	MayHaveOwn(thread uint32, descriptors []procinfo.WritableDescriptor) bool
}

// Verdict is the result of File.Classify.
type Verdict int

const (
	// NotLast includes each doubt.
	NotLast Verdict = iota
	// Last has the exceptions that the package describes.
	Last
	// Undecided means that the search would cost more than a commit.
	Undecided
)

// File follows the processes that have descriptors of one open file.
type File struct {
	device, inode uint64
	// openerProcess and idsAtOpen are zero if they are unknown.
	openerProcess uint32
	idsAtOpen     procinfo.IDPosition

	mutex sync.Mutex
	// holders has a thread of each process that may have had a descriptor when it was last inspected, the oldest first.
	holders []uint32
	// liveHolderCount is the length of holders after the last removal of exited threads.
	liveHolderCount int
	// undecidedClosers can have children that are no holders yet, so no other close is the last. Their own searches follow.
	undecidedClosers []uint32
	// mayBeInherited is the result of MayBeInherited.
	mayBeInherited bool
}

// search is one call of IsLastClose or Classify. It holds File.mutex.
type search struct {
	*File
	proc            *procinfo.Reader
	matcher         Matcher
	process, closer uint32
	// isLimited allows the verdict Undecided.
	isLimited bool
}

// Open runs while the thread opener waits for the open of inode on device.
func (f *File) Open(proc *procinfo.Reader, opener uint32, device, inode uint64) {
	f.device, f.inode = device, inode
	if opener != unknownHolder {
		f.holders = []uint32{opener}
	}
	f.openerProcess, f.idsAtOpen = proc.ReadProcessID(opener), proc.ReadIDPosition()
}

// IsLastClose runs while the thread closer, whose descriptor is already removed, cannot leave its call. The caller calls endClose before its reply.
func (f *File) IsLastClose(proc *procinfo.Reader, closer uint32, matcher Matcher, delay procinfo.ScanDelay) (isLast bool, endClose func()) {
	verdict, endClose := search{f, proc, matcher, proc.ReadProcessID(closer), closer, false}.run(delay)
	return verdict == Last, endClose
}

// Classify is IsLastClose at a limited cost. Undecided must be followed by IsLastClose, AddUnknownHolder or the RELEASE.
func (f *File) Classify(proc *procinfo.Reader, closer uint32, matcher Matcher, delay procinfo.ScanDelay) (verdict Verdict, endClose func()) {
	return search{f, proc, matcher, proc.ReadProcessID(closer), closer, true}.run(delay)
}

// AddUnknownHolder follows the exit of a closer before the end of its search, which hides its children. No later close is found to be the last.
func (f *File) AddUnknownHolder() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.holders = append(f.holders, unknownHolder)
}

// MayBeInherited follows the verdict Last. It reports whether that has disregarded a descendant's descriptor of the inode.
func (f *File) MayBeInherited() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.mayBeInherited
}

func (s search) run(delay procinfo.ScanDelay) (verdict Verdict, endClose func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.process == 0 {
		return NotLast, func() {}
	}
	s.undecidedClosers = slices.DeleteFunc(s.undecidedClosers, func(other uint32) bool { return other == s.closer })
	verdict, needsScan := s.tryWithoutScan()
	if endClose = func() {}; needsScan {
		verdict, endClose = s.scan(delay)
	} else {
		s.addHolder(s.closer) // It can have further descriptors.
	}
	if verdict == Undecided {
		s.undecidedClosers = append(s.undecidedClosers, s.closer)
	} else if len(s.undecidedClosers) > 0 {
		verdict = NotLast
	}
	return verdict, endClose
}

// tryWithoutScan never returns Last. Unless the closer keeps the file, NotLast requires its descendants, which its exit would hide.
func (s search) tryWithoutScan() (verdict Verdict, needsScan bool) {
	isKnownHolder := func(thread uint32) bool { return s.hasKnownDescriptor(thread, true) }
	isOpen := isKnownHolder(s.openerProcess) || slices.ContainsFunc(s.holders[:min(len(s.holders), likelyHolderCount)], isKnownHolder)
	if (isOpen && s.proc.IsChildless(s.process)) || s.isAmong(s.closer, s.proc.FindLikelyDescriptors(s.closer, s.inode), true) {
		return NotLast, false
	} else if !isOpen && !s.proc.HasCostlyTable(s.process) {
		return Undecided, true
	}
	descendants, isListed := s.proc.TryListNewDescendants(s.process, s.idsAtOpen)
	isOpen = isOpen || (s.process != s.openerProcess && isKnownHolder(s.proc.ReadParentID(s.closer))) ||
		slices.ContainsFunc(descendants, func(descendant uint32) bool { return s.hasKnownDescriptor(descendant, false) })
	if isOpen && isListed {
		s.addInheritors(descendants)
		return NotLast, false
	}
	// No RELEASE follows while another process has the file, even with O_CLOEXEC.
	return Undecided, !s.isLimited || isOpen || slices.ContainsFunc(descendants, isKnownHolder)
}

func (s search) scan(delay procinfo.ScanDelay) (verdict Verdict, endClose func()) {
	s.holders = slices.DeleteFunc(s.holders, func(holder uint32) bool {
		return holder == s.closer || (holder != unknownHolder && s.proc.HasThread(s.process, holder))
	})
	descriptors, endClose, err := s.proc.FindCallersWritableDescriptors(s.process, s.closer, s.inode, delay)
	if err != nil || s.isAmong(s.closer, descriptors, true) {
		s.addHolder(s.closer)
		return NotLast, endClose
	}
	// The holders precede the descendants, because one can fork and then close. The opener's thread may have ended before its process.
	isOpen := s.process != s.openerProcess && s.openerProcess != 0 && s.hasDescriptor(s.openerProcess)
	if !isOpen && s.isLimited && len(s.holders) > maxCheapHolderCount {
		return Undecided, endClose
	}
	isOpen = isOpen || s.findHolder()
	descendants, isListed := s.proc.TryListNewDescendants(s.process, s.idsAtOpen)
	if !isListed && !isOpen && s.isLimited {
		return Undecided, endClose
	} else if !isListed {
		descendants = s.proc.ListNewDescendants(s.process, s.idsAtOpen)
	}
	if s.addInheritors(descendants) || isOpen || s.isOpenInOtherParent() {
		return NotLast, endClose
	}
	return Last, endClose
}

// addInheritors reports whether one of descendants that was no holder has a descriptor without O_CLOEXEC.
func (s search) addInheritors(descendants []uint32) (isAdded bool) {
	s.mayBeInherited = false
	for _, descendant := range descendants {
		if slices.Contains(s.holders, descendant) {
			continue
		} else if isOpen, hasInode := s.inspectTable(descendant, false); isOpen {
			s.addHolder(descendant)
			isAdded = true
		} else if hasInode {
			s.mayBeInherited = true
		}
	}
	return isAdded
}

// findHolder reports whether a holder has a descriptor, and removes those that precede it.
func (s search) findHolder() bool {
	for ; len(s.holders) > 0; s.holders = s.holders[1:] {
		if holder := s.holders[0]; holder == unknownHolder || s.hasDescriptor(holder) {
			return true
		}
	}
	return false
}

// isOpenInOtherParent inspects the closer's parent, unless that is the opener or cannot have inherited the file.
func (s search) isOpenInOtherParent() bool {
	if s.process == s.openerProcess {
		return false
	}
	parent := s.proc.ReadParentID(s.closer)
	return parent != 0 && parent != s.openerProcess && s.hasDescriptor(parent)
}

// addHolder removes the exited threads whenever the list has doubled, because each child of a long-lived holder is added.
func (s search) addHolder(thread uint32) {
	if slices.Contains(s.holders, thread) {
		return
	} else if len(s.holders) >= 2*max(s.liveHolderCount, likelyHolderCount) {
		s.holders = slices.DeleteFunc(s.holders, func(holder uint32) bool { return holder != unknownHolder && s.proc.HasExited(holder) })
		s.liveHolderCount = len(s.holders)
	}
	s.holders = append(s.holders, thread)
}

// hasKnownDescriptor is false for the closer, whose known descriptor is the closed one.
func (s search) hasKnownDescriptor(thread uint32, countsCloseOnExec bool) bool {
	return thread != s.closer && thread != s.process && s.isAmong(thread, s.proc.FindKnownDescriptors(thread, s.inode), countsCloseOnExec)
}

func (s search) hasDescriptor(thread uint32) bool {
	isOpen, _ := s.inspectTable(thread, true)
	return isOpen
}

// inspectTable reports whether thread may have the open file, and whether it has any writable descriptor of the inode.
func (s search) inspectTable(thread uint32, countsCloseOnExec bool) (isOpen, hasInode bool) {
	if s.hasKnownDescriptor(thread, countsCloseOnExec) {
		return true, true
	}
	descriptors, err := s.proc.FindWritableDescriptors(thread, s.inode)
	return err != nil || s.isAmong(thread, descriptors, countsCloseOnExec), len(descriptors) > 0
}

func (s search) isAmong(thread uint32, descriptors []procinfo.WritableDescriptor, countsCloseOnExec bool) bool {
	mounts := s.proc.NewMountTable(thread)
	var candidates []procinfo.WritableDescriptor
	for _, descriptor := range descriptors {
		if descriptor.IsCloseOnExec && !countsCloseOnExec {
			continue
		} else if device, isKnown := mounts.FindDevice(descriptor.MountID); !isKnown {
			return true // No request may go to another file system.
		} else if device == s.device {
			candidates = append(candidates, descriptor)
		}
	}
	return len(candidates) > 0 && s.matcher.MayHaveOwn(thread, candidates)
}
