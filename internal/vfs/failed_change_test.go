package vfs_test

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memdisk"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// failingDisk fails each read with errno, unless that is 0.
type failingDisk struct {
	*memdisk.Disk
	errno atomic.Uintptr
}

func (d *failingDisk) ReadAt(buffer []byte, offset int64) error {
	if errno := d.errno.Load(); errno != 0 {
		return os.NewSyscallError("pread", syscall.Errno(errno))
	}
	return d.Disk.ReadAt(buffer, offset)
}

// faultyJob writes the file "log" of a user, and ignores each error.
type faultyJob struct {
	t             *testing.T
	volume        *memvolume.Volume
	disk          *failingDisk
	writer, other *vfs.FileSystem
	inode         uint64
}

// writeFault starts a fault, and returns the function that ends it.
type writeFault func(j *faultyJob) (end func())

func failDiskReads(errno syscall.Errno) writeFault {
	return func(j *faultyJob) func() {
		// The writer loses its lock, and with it the cached last chunk.
		_, err := j.other.SetAttributes(j.t.Context(), j.inode, vfs.AttributeChange{Mode: new(uint32(0o600))})
		require.NoError(j.t, err)
		j.disk.errno.Store(uintptr(errno))
		return func() { j.disk.errno.Store(0) }
	}
}

func lowerQuota(j *faultyJob) (end func()) {
	setLimits(j.t, j.volume, testUser, meta.Limits{Bytes: 1})
	time.Sleep(5 * time.Second)
	return func() { setLimits(j.t, j.volume, testUser, meta.Limits{}) }
}

// loseLock fails every handle of the file, also a finished one.
func loseLock(j *faultyJob) (end func()) {
	monitor := openFile(j.t, j.writer, j.inode, vfs.OpenOptions{})
	require.NoError(j.t, monitor.Lock(j.t.Context(), meta.AdvisoryLock{Owner: 9, End: 1, IsFlock: true}, false))
	revokeAllLeases(j.t, j.volume)
	time.Sleep(time.Minute)
	return monitor.Close
}

func fillVolumeTemporarily(j *faultyJob) (end func()) {
	fillVolume(j.t, j.writer).Close()
	return func() { require.NoError(j.t, j.other.Remove(j.t.Context(), meta.RootInode, fillerName, false)) }
}

func startFaultyJob(t *testing.T) *faultyJob {
	v := memvolume.Format(t, 8)
	j := &faultyJob{t: t, volume: v, disk: &failingDisk{Disk: v.Disk}, other: startNode(t, v, nil)}
	var err error
	j.writer, err = vfs.Start(t.Context(), vfs.Config{Membership: v.NewConfig(nil, nil), Volume: v.Volume, Disk: j.disk, Kernel: cachelessKernel{}, WallClock: time.Now})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, j.writer.Close(context.Background())) })
	created, inode := createUserFile(t, j.other, "log")
	require.NoError(t, created.Flush(t.Context(), 0))
	created.Close()
	j.inode = inode
	return j
}

// jobStyle is how a job opens and saves its file.
type jobStyle struct {
	open                 vfs.OpenOptions
	syncs, isSynchronous bool
}

// run writes three groups of records, of which the one at failingStep meets fault.
func (j *faultyJob) run(style jobStyle, failingStep int, fault writeFault) {
	const recordBytes, groupRecordCount = 5000, 24
	t, ctx := j.t, j.t.Context()
	handle := openFile(t, j.writer, j.inode, style.open)
	writeGroup := func(step int) (failureCount int) {
		for index := range groupRecordCount {
			offset := uint64((step*groupRecordCount + index) * recordBytes)
			if err := handle.Write(ctx, offset, make([]byte, recordBytes), vfs.WriteOptions{IsSynchronous: style.isSynchronous}); err != nil {
				if failureCount++; style.isSynchronous {
					handle.ReportFailedCall(completeness.IdentifyWrite(nil), vfs.GetErrno(err)) // Package fusefs reports EIO unless the caller is killed.
				}
			}
		}
		return failureCount
	}
	for step := range 3 {
		if step == failingStep {
			end := fault(j)
			failureCount := writeGroup(step)
			end()
			time.Sleep(20 * time.Second)
			require.NotZero(t, failureCount)
		} else {
			writeGroup(step)
		}
		if style.syncs {
			_ = handle.Sync(ctx)
		}
	}
	assert.ErrorIs(t, renameLog(t, j.writer), vfs.ErrIncompleteFile, "before the close")
	_ = handle.Flush(ctx, 0)
	handle.Close()
	require.ErrorIs(t, renameLog(t, j.other), vfs.ErrIncompleteFile)
}

func TestNoFailedWriteLeavesARenamableFile(t *testing.T) {
	t.Parallel()
	faults := map[string]writeFault{"quota": lowerQuota, "lost lock": loseLock, "full volume": fillVolumeTemporarily}
	for _, errno := range []syscall.Errno{syscall.EIO, syscall.ENOLINK, syscall.ENODATA, syscall.EREMOTEIO, syscall.ETIMEDOUT} {
		faults["disk: "+errno.Error()] = failDiskReads(errno)
	}
	output := vfs.OpenOptions{IsWritable: true, IsWriteOnly: true, Truncates: true}
	styles := map[string]jobStyle{
		"output": {open: output}, "synced output": {open: output, syncs: true}, "update": {open: writable}, "O_SYNC": {open: output, isSynchronous: true},
	}
	for faultName, fault := range faults {
		for styleName, style := range styles {
			if style.isSynchronous && strings.HasPrefix(faultName, "disk") {
				continue // Such a write waits for the disk.
			}
			for failingStep := 1; failingStep <= 2; failingStep++ {
				t.Run(fmt.Sprint(faultName, "/", styleName, "/", failingStep), func(t *testing.T) {
					synctest.Test(t, func(t *testing.T) { startFaultyJob(t).run(style, failingStep, fault) })
				})
			}
		}
	}
}

func TestCloseReturnsTheErrnoOfARefusedWrite(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		j := startFaultyJob(t)
		output := openFile(t, j.writer, j.inode, vfs.OpenOptions{IsWritable: true, IsWriteOnly: true, Truncates: true})
		defer output.Close()
		lowerQuota(j)
		writeUntilRefused(t, output, meta.ChunkSize, vfs.WriteOptions{}, syscall.EDQUOT)
		require.Equal(t, syscall.EDQUOT, vfs.GetErrno(output.Flush(t.Context(), 0)))
	})
}

func TestCloseDoesNotMarkAnAcceptedFileAgain(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		j, ctx := startFaultyJob(t), t.Context()
		output := openFile(t, j.writer, j.inode, vfs.OpenOptions{IsWritable: true, IsWriteOnly: true, Truncates: true})
		removeQuota := lowerQuota(j)
		writeUntilRefused(t, output, meta.ChunkSize, vfs.WriteOptions{}, syscall.EDQUOT)
		removeQuota()
		require.NoError(t, j.other.RemoveXattr(ctx, j.inode, meta.LostWritesXattr, nil))
		time.Sleep(5 * time.Second)
		writeByte(t, output, false)
		require.NoError(t, output.Flush(ctx, 0))
		output.Close()
		require.NoError(t, renameLog(t, j.other))
	})
}
