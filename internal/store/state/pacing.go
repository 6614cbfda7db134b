package state

import (
	"os"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const (
	// pacedWriteBytes is the most that a write of the Raft log finds ahead of it in the disk's queue.
	pacedWriteBytes = 128 << 10
	// pauseFactor is how much longer a paced compaction pauses than it works.
	pauseFactor = 4
	// maxPause keeps a stall of the disk or of the process from being multiplied.
	maxPause = 50 * time.Millisecond

	// Pebble's names for the tables of flushes and of compactions.
	flushCategory      vfs.DiskWriteCategory = "pebble-memtable-flush"
	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"
)

// pacedFileSystem sends Pebble's tables to the disk in small pieces, one at a time, and spreads
// compactions over time. Pebble alone writes them at full speed, a megabyte or more at once.
type pacedFileSystem struct {
	vfs.FS
	// mayPause means that compactions keep up with the checkpoints.
	mayPause atomic.Bool
}

func (files *pacedFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := files.FS.Create(name, category)
	if err != nil || category != flushCategory && category != compactionCategory {
		return file, err
	}
	return &pacedFile{File: file, files: files, isCompaction: category == compactionCategory, workStart: time.Now()}, nil
}

type pacedFile struct {
	vfs.File
	files        *pacedFileSystem
	isCompaction bool
	// The bytes from sentLength to length are only in the page cache.
	sentLength, length int64
	workStart          time.Time
}

func (file *pacedFile) Write(data []byte) (int, error) {
	length, err := file.File.Write(data)
	for file.length += int64(length); err == nil && file.length-file.sentLength >= pacedWriteBytes; file.sentLength += pacedWriteBytes {
		// This reports a write error in place of the later fsync, so it must not be ignored.
		err = os.NewSyscallError("sync_file_range", unix.SyncFileRange(int(file.Fd()), file.sentLength, pacedWriteBytes, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT))
		if file.isCompaction && file.files.mayPause.Load() {
			time.Sleep(min(pauseFactor*time.Since(file.workStart), maxPause))
		}
		file.workStart = time.Now()
	}
	return length, err
}
