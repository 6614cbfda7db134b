package vfs_test

import (
	"bytes"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

type invalidationCounter struct {
	cachelessKernel
	count *atomic.Int32
}

func (k invalidationCounter) InvalidatePages(_, _, _ uint64) { k.count.Add(1) }

// uncompactedLog is a shared log on a full volume, whose pages reader has filled through handle.
type uncompactedLog struct {
	volume            *memvolume.Volume
	reader, other     *vfs.FileSystem
	handle            *vfs.Handle
	number            uint64
	content           []byte
	invalidationCount atomic.Int32
}

func fillPagesOfUncompactedLog(t *testing.T) *uncompactedLog {
	v := memvolume.Format(t, 16)
	l := &uncompactedLog{volume: v, other: startNode(t, v, nil)}
	l.reader = startNodeWithKernel(t, v, nil, invalidationCounter{count: &l.invalidationCount})
	a, firstDevice := startCountingNode(t, v)
	b, secondDevice := startCountingNode(t, v)
	firstDevice.setLatency(time.Minute) // This delays the compaction.
	secondDevice.setLatency(time.Minute)
	first, number := createFile(t, a, "log")
	appenders := []*vfs.Handle{first, openFile(t, b, number, writable)}
	for index := range 8 {
		record := bytes.Repeat([]byte{byte(index + 1)}, meta.ChunkSize)
		require.NoError(t, appenders[index%2].Write(t.Context(), 0, record, synchronousAppend))
		l.content = append(l.content, record...)
	}
	filler, _ := fillAllBlocks(t, l.other, "filler")
	filler.Close()
	synctest.Wait()
	firstDevice.setLatency(0)
	secondDevice.setLatency(0)
	time.Sleep(2 * time.Minute)
	l.number, l.handle = number, openFile(t, l.reader, number, vfs.OpenOptions{})
	l.requirePages(t, l.content)
	require.NotZero(t, v.CountKeys(meta.ClassAppend))
	return l
}

func (l *uncompactedLog) requirePages(t *testing.T, expected []byte) {
	actual := make([]byte, len(l.content)+meta.ChunkSize)
	length, err := l.handle.ReadPages(t.Context(), 0, actual)
	require.NoError(t, err)
	require.Equal(t, len(expected), length)
	require.True(t, bytes.Equal(expected, actual[:length]), "the pages differ from the content")
}

// freeSpace returns once the log is compacted.
func (l *uncompactedLog) freeSpace(t *testing.T) {
	require.NoError(t, l.other.Remove(t.Context(), meta.RootInode, "filler", false))
	time.Sleep(time.Minute)
	require.Zero(t, l.volume.CountKeys(meta.ClassAppend))
}

func TestChangesDropThePagesOfAnUncompactedLog(t *testing.T) {
	t.Parallel()
	for name, changeFile := range map[string]func(*testing.T, *uncompactedLog, *vfs.FileSystem) (expected []byte){
		"truncation": func(t *testing.T, l *uncompactedLog, fs *vfs.FileSystem) []byte {
			size := uint64(len(l.content) - 100)
			_, err := fs.SetAttributes(t.Context(), l.number, vfs.AttributeChange{Size: &size})
			require.NoError(t, err)
			return l.content[:size]
		},
		"overwrite after the compaction": func(t *testing.T, l *uncompactedLog, fs *vfs.FileSystem) []byte {
			l.freeSpace(t)
			l.requirePages(t, l.content)
			require.Zero(t, l.invalidationCount.Load())
			writer := openFile(t, fs, l.number, writable)
			defer writer.Close()
			require.NoError(t, writer.Write(t.Context(), 0, []byte("x"), synchronousWrite))
			return append([]byte("x"), l.content[1:]...)
		},
	} {
		for nodeName, isLocal := range map[string]bool{"local": true, "remote": false} {
			t.Run(nodeName+" "+name, func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					l := fillPagesOfUncompactedLog(t)
					fs := l.other
					if isLocal {
						fs = l.reader
					}
					expected := changeFile(t, l, fs)
					require.NotZero(t, l.invalidationCount.Load())
					l.requirePages(t, expected)
					checkVolume(t, l.volume)
				})
			})
		}
	}
}

func TestAppendThroughAnEarlierHandleEndsAPageLock(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l := fillPagesOfUncompactedLog(t)
		appender := openFile(t, l.reader, l.number, vfs.OpenOptions{IsWritable: true, IsWriteOnly: true})
		l.requirePages(t, l.content)
		l.freeSpace(t)
		require.NoError(t, appender.Write(t.Context(), 0, []byte("x"), synchronousAppend))
		l.requirePages(t, append(l.content, 'x'))
		require.NoError(t, openFile(t, l.other, l.number, writable).Write(t.Context(), 0, []byte("y"), synchronousAppend))
		l.requirePages(t, append(l.content, 'x', 'y'))
	})
}

func TestPageLockOfAClosedFileIsReleased(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l := fillPagesOfUncompactedLog(t)
		_, err := l.reader.SetAttributes(t.Context(), l.number, vfs.AttributeChange{Mode: new(uint32(0o600))})
		require.NoError(t, err)
		l.handle.Close()
		time.Sleep(time.Minute)
		require.Zero(t, l.volume.CountKeys(meta.ClassLock))
	})
}
