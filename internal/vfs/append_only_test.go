package vfs_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

type logAppender struct {
	fs     *vfs.FileSystem
	handle *vfs.Handle
	kernel sizeKernel
	isDead atomic.Bool
}

// busyLog has four appenders. The first has saved an append while the next two have an unsaved one, and the last is idle.
type busyLog struct {
	t         *testing.T
	inode     uint64
	appenders [4]logAppender
	// savedSize includes the append of the first.
	savedSize uint64
}

func (l *busyLog) appendByte(index int) {
	a := &l.appenders[index]
	require.NoError(l.t, a.handle.Write(l.t.Context(), a.kernel.size.Load(), []byte("x"), vfs.WriteOptions{IsAppend: true}))
}

func (l *busyLog) save(index int) {
	require.NoError(l.t, l.appenders[index].handle.Sync(l.t.Context()))
	l.savedSize++
}

func (l *busyLog) getKernelSize(index int) uint64 { return l.appenders[index].kernel.size.Load() }

func runWithBusyLog(t *testing.T, name string, test func(l *busyLog)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		synctest.Test(t, func(t *testing.T) {
			v, l := memvolume.Format(t, 16), &busyLog{t: t}
			file, err := startNode(t, v, nil).Make(t.Context(), describeFile("log"))
			require.NoError(t, err)
			l.inode = file.Inode
			for index := range l.appenders {
				a := &l.appenders[index]
				defer a.isDead.Store(false)
				a.fs = startNodeWithKernel(t, v, func() memstore.Delivery { return memstore.Delivery{DropsRequest: a.isDead.Load()} }, &a.kernel)
				a.handle = openFile(t, a.fs, l.inode, vfs.OpenOptions{IsWritable: true, IsWriteOnly: true, IsAppend: true})
			}
			for index := range 2 * len(l.appenders) {
				l.appendByte(index % len(l.appenders))
				l.save(index % len(l.appenders))
				require.Equal(t, l.savedSize, l.getKernelSize((index+1)%len(l.appenders)), "the size after a save in turn")
			}
			for index := range 3 {
				l.appendByte(index)
			}
			require.Equal(t, 3, v.CountKeys(meta.ClassUnsavedAppend))
			l.save(0)
			require.Equal(t, l.savedSize-1, l.getKernelSize(3), "the first save must notify nobody")
			test(l)
		})
	})
}

func TestLastOfOverlappingSavesNotifiesTheAppenders(t *testing.T) {
	t.Parallel()
	runWithBusyLog(t, "two more saves", func(l *busyLog) {
		l.save(1)
		l.save(2)
		for index := range l.appenders {
			require.Equal(l.t, l.savedSize, l.getKernelSize(index), "appender %d", index)
		}
	})
	runWithBusyLog(t, "dead delegates", func(l *busyLog) {
		l.appenders[1].isDead.Store(true)
		l.appenders[2].isDead.Store(true)
		time.Sleep(2 * time.Second)
		require.Equal(l.t, l.savedSize, l.getKernelSize(3))
	})
	runWithBusyLog(t, "a reader beside an appender", func(l *busyLog) {
		reader := openFile(l.t, l.appenders[3].fs, l.inode, vfs.OpenOptions{})
		require.NoError(l.t, reader.RefreshAfterOpen(l.t.Context()))
		require.Equal(l.t, l.savedSize, l.getKernelSize(3), "the size after the open")
		l.appendByte(0)
		l.save(0)
		require.Equal(l.t, l.savedSize, l.getKernelSize(3), "the size after a save beside the unsaved appends")
	})
	runWithBusyLog(t, "a change of the mode", func(l *busyLog) {
		_, err := l.appenders[0].fs.SetAttributes(l.t.Context(), l.inode, vfs.AttributeChange{Mode: new(uint32(0o600))})
		require.NoError(l.t, err)
		require.EqualValues(l.t, 0o600, l.appenders[3].kernel.mode.Load()&0o777)
	})
}
