package watchdog

import (
	"math"
	"os"
	"sync"
	"time"
)

// An invalidation proceeds in the order of offsets, and blocks at a page that is dirty or being filled until the node answers. That
// page is unreadable meanwhile, but those after it are not. So the range of a call that blocks is bisected.

const (
	// blockedCallTimeout only starts further calls. One that is merely slow continues.
	blockedCallTimeout = 20 * time.Millisecond
	// Each blocked call occupies a thread.
	maxCallCountPerFile = 192
	maxCallCount        = 768
	fileConcurrency     = 16
)

// invalidator drops the pages in a range of bytes.
type invalidator func(inode uint64, offset, length int64)

// backlog has the files of a drop that have pages for which no thread is left. The zero value is empty.
type backlog struct {
	mutex sync.Mutex
	// waitingCounts is keyed by inode, and counts the calls that have yet to start.
	waitingCounts map[uint64]int
}

func (b *backlog) add(inode uint64, count int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.waitingCounts == nil {
		b.waitingCounts = map[uint64]int{}
	}
	if b.waitingCounts[inode] += count; b.waitingCounts[inode] == 0 {
		delete(b.waitingCounts, inode)
	}
}

func (b *backlog) listInodes() map[uint64]bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	inodes := map[uint64]bool{}
	for inode := range b.waitingCounts {
		inodes[inode] = true
	}
	return inodes
}

// pageDrop drops the pages of one file. Its ranges are of page indexes, and exclude their end.
type pageDrop struct {
	inode      uint64
	invalidate invalidator
	isNeeded   func() bool
	tasks      *sync.WaitGroup
	backlog    *backlog
	// fileCalls and allCalls have an element for each running call of the bisection.
	fileCalls, allCalls chan struct{}
}

// dropPages returns once all its invalidations have. It starts no further ones once isNeeded returns false.
func dropPages(invalidate invalidator, inodes map[uint64]bool, isNeeded func() bool, backlog *backlog) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	pageCount := math.MaxInt64 / int64(os.Getpagesize())
	wholeFileCalls, bisectionCalls, files := make(chan struct{}, maxCallCount), make(chan struct{}, maxCallCount), make(chan struct{}, fileConcurrency)
	for inode := range inodes {
		tasks.Go(func() {
			d := pageDrop{inode, invalidate, isNeeded, &tasks, backlog, make(chan struct{}, maxCallCountPerFile), wholeFileCalls}
			d.acquire(files)
			isDropped := d.tryDrop(0, pageCount)
			if <-files; !isDropped {
				d.allCalls = bisectionCalls
				d.bisect(0, pageCount)
			}
		})
	}
}

// acquire adds an element to semaphore. The file is in the backlog while that is full.
func (d *pageDrop) acquire(semaphore chan<- struct{}) {
	select {
	case semaphore <- struct{}{}:
	default:
		d.backlog.add(d.inode, 1)
		defer d.backlog.add(d.inode, -1)
		semaphore <- struct{}{}
	}
}

// tryDrop reports false if its call may be blocked.
func (d *pageDrop) tryDrop(start, end int64) bool {
	fileCalls, allCalls, returned := d.fileCalls, d.allCalls, make(chan struct{})
	d.acquire(fileCalls)
	d.acquire(allCalls)
	d.tasks.Go(func() {
		if pageBytes := int64(os.Getpagesize()); d.isNeeded() {
			d.invalidate(d.inode, start*pageBytes, (end-start)*pageBytes)
		}
		_, _ = <-fileCalls, <-allCalls
		close(returned)
	})
	select {
	case <-returned:
		return true
	case <-time.After(blockedCallTimeout):
		return false
	}
}

// bisect drops the pages that follow a blocked call in its range. It makes no call for a half in which that one must be.
func (d *pageDrop) bisect(start, end int64) {
	for end-start > 1 && d.isNeeded() {
		middle, upperEnd := start+(end-start)/2, end
		if end = middle; !d.tryDrop(middle, upperEnd) {
			if d.tasks.Go(func() { d.bisect(middle, upperEnd) }); d.tryDrop(start, middle) {
				return
			}
		}
	}
}
