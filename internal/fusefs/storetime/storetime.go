// Package storetime detects the stores to a mapping that a file's modification time does not cover yet.
//
// The kernel reports no store, but each one to a clean page leads to the writeback of one more page. So the number of pages
// that have ever been dirtied is the sum of those whose writeback has ended, those under writeback and the dirty ones. A store
// is new exactly if that sum has grown. As on ext4, a store to a page that is still dirty is not.
//
// Lock order: File.replying, then File.mutex, which is a leaf.
package storetime

import "sync"

// Counts is the result of cachestat(2), in pages.
type Counts struct{ Dirty, Writeback uint64 }

// File is the state of one mapped file. It is safe for concurrent use.
type File struct {
	// setTime gives the file the present time. It does not block.
	setTime func()
	// copiesPages means that the kernel ends a page's writeback when it has queued a copy, and not at the reply.
	copiesPages bool
	// replying is held exclusively during Scan, and shared during a reply to a writeback.
	replying sync.RWMutex

	// mutex guards the cumulative numbers of pages. The file's time covers the first coveredCount that were dirtied.
	mutex                                     sync.Mutex
	arrivedCount, answeredCount, coveredCount uint64
}

// NewFile returns a file without dirty pages.
func NewFile(copiesPages bool, setTime func()) *File {
	return &File{setTime: setTime, copiesPages: copiesPages}
}

// NoteArrival must see each writeback before any later request is handled.
func (f *File) NoteArrival(pageCount uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.arrivedCount += pageCount; f.arrivedCount > f.coveredCount {
		f.coveredCount = f.arrivedCount
		f.setTime()
	}
}

// Answer calls writeReply, which returns once the kernel has ended a writeback.
func (f *File) Answer(pageCount uint64, writeReply func()) {
	f.replying.RLock()
	defer f.replying.RUnlock()
	writeReply()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.answeredCount += pageCount
}

// GetProgress returns the number of pages whose writeback has arrived, and whether any is unanswered.
func (f *File) GetProgress() (arrivedCount uint64, isRunning bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.arrivedCount, f.answeredCount < f.arrivedCount
}

// NoteDiscard precedes a call that can drop dirty pages. Later stores would otherwise be taken for those.
func (f *File) NoteDiscard() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.coveredCount = f.arrivedCount
}

// Scan sets the time if countPages shows a new store. countPages must not wait for a reply.
func (f *File) Scan(countPages func() (Counts, error)) error {
	f.replying.Lock()
	defer f.replying.Unlock()
	dirtiedCount, isRacing, err := f.countDirtiedPages(countPages)
	if err == nil && isRacing { // cachestat reads two tags, and a page has both for an instant at the start of its writeback.
		var secondCount uint64
		secondCount, _, err = f.countDirtiedPages(countPages)
		dirtiedCount = min(dirtiedCount, secondCount)
	}
	if err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if dirtiedCount > f.coveredCount {
		f.setTime()
	} else if f.copiesPages { // The count lacks the copies in the kernel's queue.
		return nil
	}
	f.coveredCount = max(dirtiedCount, f.arrivedCount)
	return nil
}

func (f *File) countDirtiedPages(countPages func() (Counts, error)) (dirtiedCount uint64, isRacing bool, _ error) {
	f.mutex.Lock()
	arrivedCount, answeredCount := f.arrivedCount, f.answeredCount
	f.mutex.Unlock()
	counts, err := countPages()
	if f.copiesPages {
		return arrivedCount + counts.Dirty, false, err
	}
	return answeredCount + counts.Writeback + counts.Dirty, counts.Writeback > 0 && counts.Dirty > 0, err
}
