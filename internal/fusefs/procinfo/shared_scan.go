package procinfo

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/scanresult"
	"github.com/leasefs/leasefs/internal/wait"
)

// A scan costs more with each open file, and files stay open longer on a busy machine, so an overload would sustain itself. A scan therefore
// waits until the closes of the previous one have ended, and more closes share it. A process that closes one file at a time never waits.
const (
	// delayPerDescriptor bounds that wait at some 30 times the cost of the previous scan.
	delayPerDescriptor = 40 * time.Microsecond
	maxScanDelay       = 50 * time.Millisecond
	// A scan of minAwaitedTableLength descriptors takes a quarter of otherScanDelay, which is the resolution of the runtime's timers.
	otherScanDelay        = time.Millisecond
	minAwaitedTableLength = 64
)

// descriptorScan is one pass over the descriptors of a process, for all its threads that asked before the pass began.
type descriptorScan struct {
	found map[uint64][]WritableDescriptor
	err   error
	// delayEndsAt is set before done is closed.
	delayEndsAt time.Time
	done        chan struct{}
	// closesEnded ends when runningCloseCount reaches 0.
	runningCloseCount int
	closesEnded       context.Context
	endCloses         context.CancelFunc
}

// scanQueue has the scan that has begun last for a process, and the one that follows it. Either can be nil.
type scanQueue struct{ begun, next *descriptorScan }

type sharedScans struct {
	results atomic.Pointer[scanresult.Table]
	// mutex is a leaf. It guards queues, each runningCloseCount, and found in each next scan.
	mutex  sync.Mutex
	queues map[uint32]scanQueue
}

// ShareScans makes r publish its long scans in results, and use those of others.
func (r *Reader) ShareScans(results *scanresult.Table) { r.scans.results.Store(results) }

// FindCallersWritableDescriptors is FindWritableDescriptors for a thread of process that waits for a close, at whose end endClose must be called.
// Concurrent calls share a scan of the main thread, because its cost grows with the descriptors that those very threads have open.
// Before a long scan, it calls writeData for the work that does not depend on the result. Any scan that begins meanwhile can replace its own.
func (r *Reader) FindCallersWritableDescriptors(process, thread uint32, inode uint64, writeData func()) (descriptors []WritableDescriptor, endClose func(), err error) {
	isAbsent := false
	if r.tables.isLarge(process) {
		requestTime := scanresult.ReadClock()
		writeData()
		isAbsent = r.isAbsentFromOtherScan(process, requestTime, inode)
	}
	if endClose = func() {}; !isAbsent {
		scan := r.runSharedScan(process, inode)
		descriptors, endClose, err = scan.found[inode], func() { r.scans.endClose(process, scan) }, scan.err
	}
	// No thread can join an existing table, so one that is shared now was shared during the scan.
	if thread != process && !shareDescriptorTable(process, thread) {
		descriptors, err = r.FindWritableDescriptors(thread, inode)
	}
	return descriptors, endClose, err
}

// isAbsentFromOtherScan waits once for a running scan. Otherwise all nodes would scan from the start of one until its end.
func (r *Reader) isAbsentFromOtherScan(process uint32, requestTime time.Duration, inode uint64) bool {
	results := r.scans.results.Load()
	if results.ProvesAbsence(process, requestTime, inode) {
		return true
	} else if r.tables.countEntries(process) < minAwaitedTableLength || !results.HasRecentStart(process, requestTime, otherScanDelay) {
		return false
	}
	_ = wait.Sleep(context.Background(), otherScanDelay)
	return results.ProvesAbsence(process, requestTime, inode)
}

// runSharedScan returns a scan that has begun after the call, and is done.
func (r *Reader) runSharedScan(process uint32, inode uint64) *descriptorScan {
	scan, previous, isFirst := r.scans.joinScan(process, inode)
	if !isFirst {
		<-scan.done
		return scan
	} else if previous != nil {
		previous.waitForCloses()
	}
	r.scans.beginScan(process, scan)
	var result scanresult.Result
	startTime, descriptorCount := r.scans.results.Load().NoteStart(process), 0
	scan.err = r.scanDescriptors(process, func(entry descriptorEntry, info []byte) {
		descriptorCount++
		result.AddInode(entry.inode)
		if descriptors, isRequested := scan.found[entry.inode]; isRequested {
			scan.found[entry.inode] = appendIfWritable(descriptors, entry.number, info)
		}
	})
	if scan.err == nil && descriptorCount >= minLargeTableLength {
		r.scans.results.Load().Publish(process, startTime, &result)
	}
	scan.delayEndsAt = time.Now().Add(min(time.Duration(descriptorCount)*delayPerDescriptor, maxScanDelay))
	close(scan.done)
	return scan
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

// joinScan adds inode to a scan that has not begun. Its first member runs it, after previous unless that is nil.
func (s *sharedScans) joinScan(process uint32, inode uint64) (scan, previous *descriptorScan, isFirst bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queue := s.queues[process]
	if isFirst = queue.next == nil; isFirst {
		queue.next = &descriptorScan{found: map[uint64][]WritableDescriptor{}, done: make(chan struct{})}
		queue.next.closesEnded, queue.next.endCloses = context.WithCancel(context.Background())
		if s.queues == nil {
			s.queues = map[uint32]scanQueue{}
		}
		s.queues[process] = queue
	}
	queue.next.found[inode] = nil
	queue.next.runningCloseCount++
	return queue.next, queue.begun, isFirst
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
