package procinfo

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/wait"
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
	isClaimed   bool
	// closesEnded ends when runningCloseCount reaches 0.
	runningCloseCount int
	closesEnded       context.Context
	endCloses         context.CancelFunc
}

// scanQueue has the scan that has begun last for a process, and the one that follows it. Either can be nil.
type scanQueue struct{ begun, next *descriptorScan }

type sharedScans struct {
	// mutex is a leaf. It guards queues, each isClaimed and runningCloseCount, and found in each next scan.
	mutex  sync.Mutex
	queues map[uint32]scanQueue
}

// ScanDelay lets a close do work that does not depend on the scan, such as its disk write. It returns at the latest once scanned is closed.
type ScanDelay func(scanned <-chan struct{})

// FindCallersWritableDescriptors is FindWritableDescriptors for a thread of process that waits for a close, at whose end endClose must be called.
// Concurrent calls share a scan of the main thread, because its cost grows with the descriptors that those very threads have open.
// A long scan starts only when the first of their delays has returned, so all closes that arrive during one disk write share it.
func (r *Reader) FindCallersWritableDescriptors(process, thread uint32, inode uint64, delay ScanDelay) (descriptors []WritableDescriptor, endClose func(), err error) {
	scan := r.scans.joinScan(process, inode)
	if r.tables.isLarge(process) {
		delay(scan.done)
	}
	if previous, isClaimed := r.scans.claimScan(process, scan); isClaimed {
		if previous != nil {
			previous.waitForCloses()
		}
		r.scans.beginScan(process, scan)
		var descriptorCount int
		// An execve waits for the exit of each thread but the main one, and for its tracer.
		descriptorCount, scan.err = r.addWritableDescriptors(process, thread != process, scan.found)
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
	_ = wait.Sleep(s.closesEnded, time.Until(s.delayEndsAt))
}

// shareDescriptorTable also reports false if a thread has exited. The call takes the lock of execve, which
// a process gets only after the exit of its other threads, and so not while one of them waits for this node.
func shareDescriptorTable(first, second uint32) bool {
	const kcmpFiles = 2 // KCMP_FILES of linux/kcmp.h
	order, _, errno := unix.Syscall6(unix.SYS_KCMP, uintptr(first), uintptr(second), kcmpFiles, 0, 0, 0)
	return errno == 0 && order == 0
}

// joinScan adds inode to a scan that has not begun.
func (s *sharedScans) joinScan(process uint32, inode uint64) *descriptorScan {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queue := s.queues[process]
	if queue.next == nil {
		queue.next = &descriptorScan{found: descriptorsByInode{}, done: make(chan struct{})}
		queue.next.closesEnded, queue.next.endCloses = context.WithCancel(context.Background())
		if s.queues == nil {
			s.queues = map[uint32]scanQueue{}
		}
		s.queues[process] = queue
	}
	queue.next.found[inode] = nil
	queue.next.runningCloseCount++
	return queue.next
}

// claimScan succeeds for one member of scan, which runs it after previous unless that is nil.
func (s *sharedScans) claimScan(process uint32, scan *descriptorScan) (previous *descriptorScan, isClaimed bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isClaimed, scan.isClaimed = !scan.isClaimed, true
	return s.queues[process].begun, isClaimed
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
	scan.endCloses()
}
