package vfs_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/atime"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// accessedFile is a closed file with data, and the two nodes of its volume.
type accessedFile struct {
	t              *testing.T
	volume         *memvolume.Volume
	reader, writer *vfs.FileSystem
	inode          uint64
}

func runWithAccessedFile(t *testing.T, name string, testCase func(t *testing.T, f *accessedFile)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			v := memvolume.Format(t, 4)
			f := &accessedFile{t: t, volume: v, reader: startNode(t, v, nil), writer: startNode(t, v, nil)}
			var handle *vfs.Handle
			handle, f.inode = createFile(t, f.writer, "file")
			require.NoError(t, handle.Write(t.Context(), 0, []byte("data"), vfs.WriteOptions{}))
			require.NoError(t, handle.Flush(t.Context(), 1))
			handle.Close()
			time.Sleep(time.Second)
			testCase(t, f)
		})
	})
}

// read returns the time of a read on fs.
func (f *accessedFile) read(fs *vfs.FileSystem) time.Time {
	handle, err := fs.Open(f.t.Context(), f.inode, vfs.OpenOptions{})
	require.NoError(f.t, err)
	defer handle.Close()
	_, err = handle.Read(f.t.Context(), 0, make([]byte, 4))
	require.NoError(f.t, err)
	handle.NoteRead(atime.AllInodes)
	return time.Now()
}

func (f *accessedFile) getStoredRecord() *meta.Inode {
	pair, err := f.volume.Client.ReadKey(f.t.Context(), meta.ClassInode.Key(f.inode))
	require.NoError(f.t, err)
	record, err := meta.DecodeInode(pair)
	require.NoError(f.t, err)
	return record
}

func (f *accessedFile) requireStoredTime(expected time.Time) {
	f.t.Helper()
	require.WithinDuration(f.t, expected, time.Unix(0, f.getStoredRecord().AccessTime), time.Millisecond)
}

func (f *accessedFile) change(fs *vfs.FileSystem, change vfs.AttributeChange) {
	_, err := fs.SetAttributes(f.t.Context(), f.inode, change)
	require.NoError(f.t, err)
}

func TestReadsUpdateTheAccessTime(t *testing.T) {
	const storeTime = atime.StoreDelay + 2*atime.FlushInterval
	getOldTime := func() *int64 { return new(time.Now().Add(-40 * atime.MaxAge).UnixNano()) }

	runWithAccessedFile(t, "only the first read after a change counts", func(t *testing.T, f *accessedFile) {
		before := f.getStoredRecord()
		firstRead := f.read(f.reader)
		time.Sleep(atime.StoreDelay / 2)
		f.read(f.reader)
		f.read(f.writer)
		require.Equal(t, before.Revision, f.getStoredRecord().Revision)
		time.Sleep(storeTime)
		f.requireStoredTime(firstRead)
		after := f.getStoredRecord()
		require.Equal(t, [2]int64{before.ModifyTime, before.ChangeTime}, [2]int64{after.ModifyTime, after.ChangeTime})
		f.read(f.writer)
		time.Sleep(storeTime)
		require.Equal(t, after.Revision, f.getStoredRecord().Revision)
	})
	runWithAccessedFile(t, "an old time is replaced at once, under another node's lock", func(t *testing.T, f *accessedFile) {
		f.change(f.writer, vfs.AttributeChange{AccessTime: getOldTime()})
		handle := openFile(t, f.writer, f.inode, writable)
		require.NoError(t, handle.Write(t.Context(), 0, []byte("DATA"), vfs.WriteOptions{}))
		require.NotZero(t, f.getStoredRecord().Writer)
		readTime := f.read(f.reader)
		time.Sleep(2 * atime.FlushInterval)
		f.requireStoredTime(readTime)
		require.NoError(t, handle.Flush(t.Context(), 1))
		f.requireStoredTime(readTime)
	})
	runWithAccessedFile(t, "a recent time recalls no lock", func(t *testing.T, f *accessedFile) {
		before, readTime := f.getStoredRecord(), f.read(f.reader)
		handle := openFile(t, f.writer, f.inode, writable)
		for range storeTime / time.Second {
			require.NoError(t, handle.Write(t.Context(), 0, []byte("DATA"), vfs.WriteOptions{}))
			time.Sleep(time.Second)
		}
		require.Equal(t, before.AccessTime, f.getStoredRecord().AccessTime)
		require.NoError(t, handle.Flush(t.Context(), 1))
		time.Sleep(storeTime)
		f.requireStoredTime(readTime)
	})
	runWithAccessedFile(t, "another node's later time is kept", func(_ *testing.T, f *accessedFile) {
		f.read(f.reader)
		oldTime := getOldTime()
		f.change(f.writer, vfs.AttributeChange{AccessTime: oldTime})
		time.Sleep(storeTime)
		f.requireStoredTime(time.Unix(0, *oldTime))
	})
	runWithAccessedFile(t, "the reader can restore the previous time", func(_ *testing.T, f *accessedFile) {
		previous := f.getStoredRecord().AccessTime
		f.read(f.reader)
		f.change(f.reader, vfs.AttributeChange{AccessTime: &previous})
		time.Sleep(storeTime)
		f.requireStoredTime(time.Unix(0, previous))
	})
	runWithAccessedFile(t, "a change of the mode keeps the read", func(_ *testing.T, f *accessedFile) {
		readTime := f.read(f.reader)
		f.change(f.writer, vfs.AttributeChange{Mode: new(uint32(0o600))})
		time.Sleep(storeTime)
		f.requireStoredTime(readTime)
	})
	runWithAccessedFile(t, "a read after a change follows another node's stored read", func(_ *testing.T, f *accessedFile) {
		f.read(f.writer)
		time.Sleep(time.Second)
		f.change(f.writer, vfs.AttributeChange{ModifyTime: new(int64(vfs.TimeNow))})
		time.Sleep(time.Second)
		readTime := f.read(f.reader)
		time.Sleep(storeTime)
		f.requireStoredTime(readTime)
	})
	runWithAccessedFile(t, "a clean stop stores the read", func(t *testing.T, f *accessedFile) {
		fs, err := vfs.Start(t.Context(), vfs.Config{
			Membership: f.volume.NewConfig(nil, nil), Volume: f.volume.Volume, Disk: f.volume.Disk, Kernel: cachelessKernel{}, WallClock: time.Now,
		})
		require.NoError(t, err)
		readTime := f.read(fs)
		require.NoError(t, fs.Close(context.Background()))
		f.requireStoredTime(readTime)
	})
}
