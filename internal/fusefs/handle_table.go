package fusefs

import (
	"slices"
	"sync"

	"github.com/leasefs/leasefs/internal/vfs"
)

// handleTable maps FUSE file handles to open files or directories. A handle is an index, and is reused after its
// RELEASE, which is the kernel's last request for it. Only that of mountstate is taken under its mutex.
type handleTable[Open openFile | vfs.Listing] struct {
	mutex       sync.Mutex
	open        []*Open
	freeIndexes []uint64
}

func (t *handleTable[Open]) add(open *Open) (index uint64) {
	return t.addInitialized(open, func(uint64) {})
}

// addInitialized calls initialize under the mutex, before list can return open.
func (t *handleTable[Open]) addInitialized(open *Open, initialize func(index uint64)) (index uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if last := len(t.freeIndexes) - 1; last >= 0 {
		index, t.freeIndexes = t.freeIndexes[last], t.freeIndexes[:last]
	} else {
		index, t.open = uint64(len(t.open)), append(t.open, nil)
	}
	initialize(index)
	t.open[index] = open
	return index
}

func (t *handleTable[Open]) get(index uint64) *Open {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.open[index]
}

func (t *handleTable[Open]) remove(index uint64) (open *Open) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	open, t.open[index], t.freeIndexes = t.open[index], nil, append(t.freeIndexes, index)
	return open
}

func (t *handleTable[Open]) countOpen() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.open) - len(t.freeIndexes)
}

func (t *handleTable[Open]) list() []*Open {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(t.open), func(open *Open) bool { return open == nil })
}

// removeFile frees a file handle. The caller must Close the result.
func (o *operations) removeFile(index uint64) *openFile {
	o.files.get(index).state.Remove()
	return o.files.remove(index)
}

// CountOpenHandles returns the number of files and directories that programs have open.
func (s *Server) CountOpenHandles() (fileCount, directoryCount int) {
	return s.operations.files.countOpen(), s.operations.listings.countOpen()
}
