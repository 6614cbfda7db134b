package procinfo

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A scan costs more with each open file, and files stay open longer on a busy machine, so an overload would sustain itself. A scan therefore
// waits until the closes of the previous one have ended, and more closes share it. A process that closes one file at a time never waits.
const (
	// delayPerDescriptor bounds that wait at some 30 times the cost of the previous scan.
	delayPerDescriptor = 40 * time.Microsecond
	maxScanDelay       = 50 * time.Millisecond
)

// descriptorScan is one pass over the descriptors of a process, for all its threads that asked before the pass began.
type descriptorScan struct {
	found descriptorsByInode
	err   error
	// delayEndsAt is set before done is closed.
	delayEndsAt time.Time
	done        chan struct{}
	// closesEnded is closed when runningCloseCount reaches 0.
	runningCloseCount int
	closesEnded       chan struct{}
}

// scanQueue has the scan that has begun last for a process, and the one that follows it or nil.
type scanQueue struct{ begun, next *descriptorScan }

type sharedScans struct {
	// mutex is a leaf. It guards queues, each runningCloseCount, and found in each next scan.
	mutex  sync.Mutex
	queues map[uint32]scanQueue
}

// FindCallersWritableDescriptors is FindWritableDescriptors for a thread of process that waits for a close, at whose end endClose must be called.
// Concurrent calls share a scan of the main thread, because its cost grows with the descriptors that those very threads have open.
func (r *Reader) FindCallersWritableDescriptors(process, thread uint32, inode uint64) (descriptors []WritableDescriptor, endClose func(), err error) {
	scan, previous, isFirst := r.scans.joinScan(process, inode)
	if isFirst {
		if previous != nil {
			previous.waitForCloses()
			r.scans.beginScan(process, scan)
		}
		var descriptorCount int
		descriptorCount, scan.err = r.addWritableDescriptors(process, scan.found)
		scan.delayEndsAt = time.Now().Add(min(time.Duration(descriptorCount)*delayPerDescriptor, maxScanDelay))
		close(scan.done)
	}
	<-scan.done
	descriptors, err = scan.found[inode], scan.err
	// No thread can join an existing table, so one that is shared now was shared during the scan.
	if thread != process && !shareDescriptorTable(process, thread) {
		descriptors, err = r.FindWritableDescriptors(thread, inode)
	}
	return descriptors, func() { r.scans.endClose(process, scan) }, err
}

// waitForCloses returns once s is done, and its closes or its delay have ended.
func (s *descriptorScan) waitForCloses() {
	<-s.done
	if delay := time.Until(s.delayEndsAt); delay > 0 {
		select {
		case <-s.closesEnded:
		case <-time.After(delay):
		}
	}
}

// shareDescriptorTable also reports false if a thread has exited. The call takes the lock of execve, which
// a process gets only after the exit of its other threads, and so not while one of them waits for this node.
func shareDescriptorTable(first, second uint32) bool {
	const kcmpFiles = 2 // KCMP_FILES of linux/kcmp.h
	order, _, errno := unix.Syscall6(unix.SYS_KCMP, uintptr(first), uintptr(second), kcmpFiles, 0, 0, 0)
	return errno == 0 && order == 0
}

// joinScan adds inode to a scan that has not begun. Its first member runs it, after previous unless that is nil.
func (s *sharedScans) joinScan(process uint32, inode uint64) (scan, previous *descriptorScan, isFirst bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queue := s.queues[process]
	if queue.next != nil {
		queue.next.found[inode] = nil
		queue.next.runningCloseCount++
		return queue.next, nil, false
	}
	scan = &descriptorScan{found: descriptorsByInode{inode: nil}, done: make(chan struct{}), runningCloseCount: 1, closesEnded: make(chan struct{})}
	if previous = queue.begun; previous == nil {
		queue.begun = scan
	} else {
		queue.next = scan
	}
	if s.queues == nil {
		s.queues = map[uint32]scanQueue{}
	}
	s.queues[process] = queue
	return scan, previous, true
}

// beginScan admits no more members to the next scan.
func (s *sharedScans) beginScan(process uint32, scan *descriptorScan) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queues[process] = scanQueue{begun: scan}
}

func (s *sharedScans) endClose(process uint32, scan *descriptorScan) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if scan.runningCloseCount--; scan.runningCloseCount > 0 {
		return
	} else if s.queues[process] == (scanQueue{begun: scan}) {
		delete(s.queues, process)
	}
	close(scan.closesEnded)
}
