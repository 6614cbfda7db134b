package vfs_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/atime"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// pausedMemberCase is a file with an old access time, which a node has open and can be cut off from. Both nodes have the default grace.
type pausedMemberCase struct {
	*accessedFile
	isPaused     atomic.Bool
	pausedHandle *vfs.Handle
}

func runBesidePausedMember(t *testing.T, name string, testCase func(t *testing.T, c *pausedMemberCase)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			c := &pausedMemberCase{accessedFile: &accessedFile{t: t, volume: memvolume.Format(t, 4)}}
			startWithGrace := func(planDelivery func() memstore.Delivery) *vfs.FileSystem {
				config := c.volume.NewConfig(planDelivery, nil)
				config.Grace = membership.DefaultGrace
				fs, err := vfs.Start(t.Context(), vfs.Config{Membership: config, Volume: c.volume.Volume, Disk: c.volume.Disk, Kernel: cachelessKernel{}, WallClock: time.Now})
				require.NoError(t, err)
				t.Cleanup(func() { _ = fs.Close(context.Background()) })
				return fs
			}
			c.reader, c.writer = startWithGrace(nil), startWithGrace(func() memstore.Delivery { return memstore.Delivery{DropsRequest: c.isPaused.Load()} })
			file, err := c.reader.Make(t.Context(), describeFile("file"))
			require.NoError(t, err)
			c.inode = file.Inode
			c.change(c.reader, vfs.AttributeChange{Size: new(uint64(4)), AccessTime: new(time.Now().Add(-40 * atime.MaxAge).UnixNano())})
			c.pausedHandle = openFile(t, c.writer, c.inode, vfs.OpenOptions{})
			t.Cleanup(func() {
				c.isPaused.Store(false)
				time.Sleep(time.Minute)
			})
			testCase(t, c)
		})
	})
}

// readAliveValue returns "" after the end of the lease.
func (c *pausedMemberCase) readAliveValue() string {
	pair, err := c.volume.Client.ReadKey(c.t.Context(), meta.ClassAlive.Key(c.writer.GetIncarnation()))
	require.NoError(c.t, err)
	return string(pair.Value)
}

func (c *pausedMemberCase) pauseWithPageLock() {
	_, err := c.pausedHandle.ReadPages(c.t.Context(), 0, make([]byte, 4096))
	require.NoError(c.t, err)
	c.isPaused.Store(true)
}

func TestBackgroundTasksLeaveAPausedMemberItsLease(t *testing.T) {
	const pause = 50 * time.Second
	runBesidePausedMember(t, "an access time is stored after the pause", func(t *testing.T, c *pausedMemberCase) {
		c.pauseWithPageLock()
		readTime := c.read(c.reader)
		time.Sleep(pause)
		require.Equal(t, meta.SkippableMember, c.readAliveValue())
		c.isPaused.Store(false)
		time.Sleep(2 * atime.StoreDelay)
		c.requireStoredTime(readTime)
	})
	runBesidePausedMember(t, "a call behind an access time skips the member", func(t *testing.T, c *pausedMemberCase) {
		c.pauseWithPageLock()
		start := c.read(c.reader)
		time.Sleep(2 * atime.FlushInterval)
		c.change(c.reader, vfs.AttributeChange{Size: new(uint64(0))})
		require.Equal(t, meta.SkippedMember, c.readAliveValue())
		require.Less(t, time.Since(start), 15*time.Second)
	})
	runBesidePausedMember(t, "an access time takes no lock from a skipped member", func(t *testing.T, c *pausedMemberCase) {
		other, err := c.reader.Make(t.Context(), describeFile("other"))
		require.NoError(t, err)
		openFile(t, c.writer, other.Inode, vfs.OpenOptions{})
		_, err = c.pausedHandle.ReadPages(t.Context(), 0, make([]byte, 4096))
		require.NoError(t, err)
		time.Sleep(time.Second)
		incarnation := c.writer.GetIncarnation()
		c.isPaused.Store(true)
		time.Sleep(membership.ValidityWindow)
		_, err = c.reader.SetAttributes(t.Context(), other.Inode, vfs.AttributeChange{Size: new(uint64(1))})
		require.NoError(t, err)
		require.Equal(t, meta.SkippedMember, c.readAliveValue())
		c.read(c.reader)
		time.Sleep(pause)
		c.isPaused.Store(false)
		time.Sleep(15 * time.Second)
		require.Equal(t, incarnation, c.writer.GetIncarnation())
	})
	runBesidePausedMember(t, "only the close waits for a subscriber", func(t *testing.T, c *pausedMemberCase) {
		time.Sleep(5 * time.Second)
		handle := openFile(t, c.reader, c.inode, writable)
		require.NoError(t, handle.Write(t.Context(), 4, []byte("more"), vfs.WriteOptions{}))
		c.isPaused.Store(true)
		time.Sleep(pause)
		require.EqualValues(t, 8, c.getStoredRecord().Size)
		require.Equal(t, meta.SkippableMember, c.readAliveValue())
		start := time.Now()
		require.NoError(t, handle.Flush(t.Context(), 1))
		require.Equal(t, meta.SkippedMember, c.readAliveValue())
		require.Less(t, time.Since(start), 15*time.Second)
	})
}
