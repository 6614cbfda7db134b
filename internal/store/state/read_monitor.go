package state

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// readMonitor finds a disk read that does not return, also while the page cache answers others. Each read counts in
// the current phase, and the phase changes only when the other one has no reads.
type readMonitor struct {
	phase        atomic.Uint32
	activeCounts [2]atomic.Int64
}

// beginRead returns the counter that the caller decrements after its read.
func (monitor *readMonitor) beginRead() *atomic.Int64 {
	count := &monitor.activeCounts[monitor.phase.Load()]
	count.Add(1)
	return count
}

// PollDiskReads reports whether the reads that were running at its last true result have ended. It does not block.
func (engine *Engine) PollDiskReads() (haveEnded bool) {
	previous := 1 - engine.reads.phase.Load()
	if engine.reads.activeCounts[previous].Load() > 0 {
		return false
	}
	engine.reads.phase.Store(previous)
	return true
}

// monitoredFileSystem reports the reads of Pebble's files to monitor.
type monitoredFileSystem struct {
	vfs.FS
	monitor *readMonitor
}

type monitoredFile struct {
	vfs.File
	monitor *readMonitor
}

func (files monitoredFileSystem) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	defer files.monitor.beginRead().Add(-1)
	file, err := files.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return monitoredFile{file, files.monitor}, nil
}

func (file monitoredFile) ReadAt(buffer []byte, offset int64) (int, error) {
	defer file.monitor.beginRead().Add(-1)
	return file.File.ReadAt(buffer, offset)
}

func (file monitoredFile) Prefetch(offset, length int64) error {
	defer file.monitor.beginRead().Add(-1)
	return file.File.Prefetch(offset, length)
}

func (file monitoredFile) Stat() (vfs.FileInfo, error) {
	defer file.monitor.beginRead().Add(-1)
	return file.File.Stat()
}

func (file monitoredFile) Close() error {
	defer file.monitor.beginRead().Add(-1)
	return file.File.Close()
}
