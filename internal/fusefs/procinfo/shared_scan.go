package procinfo

import (
	"sync"

	"golang.org/x/sys/unix"
)

// descriptorScan is one pass over the descriptors of a process, for all its threads that asked before the pass began.
type descriptorScan struct {
	found descriptorsByInode
	err   error
	done  chan struct{}
}

// scanQueue has the scan that runs for a process, and the one that follows it or nil.
type scanQueue struct{ running, next *descriptorScan }

type sharedScans struct {
	// mutex is a leaf. It guards queues, and found in each next scan.
	mutex  sync.Mutex
	queues map[uint32]scanQueue
}

// FindCallersWritableDescriptors is FindWritableDescriptors for a thread of process that waits for this node. Concurrent calls
// share a scan of the main thread, because its cost grows with the descriptors that those very threads have open.
func (r *Reader) FindCallersWritableDescriptors(process, thread uint32, inode uint64) ([]WritableDescriptor, error) {
	scan, previous, isFirst := r.scans.joinScan(process, inode)
	if isFirst {
		if previous != nil {
			<-previous.done
		}
		scan.err = r.addWritableDescriptors(process, scan.found)
		r.scans.finishScan(process)
	}
	// No thread can join an existing table, so one that is shared now was shared during the scan.
	if <-scan.done; thread != process && !shareDescriptorTable(process, thread) {
		return r.FindWritableDescriptors(thread, inode)
	}
	return scan.found[inode], scan.err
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
		return queue.next, nil, false
	}
	scan = &descriptorScan{found: descriptorsByInode{inode: nil}, done: make(chan struct{})}
	if previous = queue.running; previous == nil {
		queue.running = scan
	} else {
		queue.next = scan
	}
	if s.queues == nil {
		s.queues = map[uint32]scanQueue{}
	}
	s.queues[process] = queue
	return scan, previous, true
}

func (s *sharedScans) finishScan(process uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queue := s.queues[process]
	if s.queues[process] = (scanQueue{running: queue.next}); queue.next == nil {
		delete(s.queues, process)
	}
	close(queue.running.done)
}
