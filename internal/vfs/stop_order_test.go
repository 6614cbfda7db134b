package vfs_test

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// stopBesidePausedNode stops a node that has buffered logs, and more open outputs than it handles at once, whose locks a paused node holds.
// It returns the state after 1 s, which precedes both that node's fence and the publication of a buffer by its age.
func stopBesidePausedNode(t *testing.T) (unpublishedLogCount int, hasReturned bool) {
	const outputCount, logCount = 200, 20
	v := memvolume.Format(t, 64)
	var isPaused atomic.Bool
	stoppingNode := startNode(t, v, nil)
	pausedNode := startNode(t, v, func() memstore.Delivery { return memstore.Delivery{DropsRequest: isPaused.Load()} })
	var outputInodes, logInodes []uint64
	var logHandles []*vfs.Handle
	for i := range outputCount {
		handle, inode := createFile(t, stoppingNode, fmt.Sprint("output", i))
		writeByte(t, handle, false)
		outputInodes = append(outputInodes, inode)
	}
	for i := range logCount {
		handle, attributes, err := stoppingNode.Create(t.Context(), describeFile(fmt.Sprint("log", i)), vfs.OpenOptions{IsWritable: true, IsAppend: true})
		require.NoError(t, err)
		logHandles, logInodes = append(logHandles, handle), append(logInodes, attributes.Inode)
	}
	for _, inode := range outputInodes {
		writeByte(t, openFile(t, pausedNode, inode, writable), false)
	}
	for _, handle := range logHandles {
		writeByte(t, handle, false)
	}

	isPaused.Store(true)
	result := make(chan error, 1)
	go func() { result <- stoppingNode.PublishAll() }()
	time.Sleep(time.Second)
	hasReturned = len(result) > 0
	for _, inode := range logInodes {
		if record := readRecord(t, v, inode); record.Size != 1 || record.Writer != 0 {
			unpublishedLogCount++
		}
	}
	isPaused.Store(false)
	require.NoError(t, <-result)
	for _, inode := range outputInodes {
		require.Len(t, readRecord(t, v, inode).UnfinishedWriters, 2, "the entries of inode %d", inode)
	}
	return unpublishedLogCount, hasReturned
}

func TestStopDoesNotWaitForAPausedNode(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		unpublishedLogCount, hasReturned := stopBesidePausedNode(t)
		require.Zero(t, unpublishedLogCount)
		require.True(t, hasReturned, "the stop waited for the locks of a paused node")
	})
}

func TestStopPublishesWritesBesideABlockedWrite(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		// publicationTimeout is virtual time, and precedes both the fence and the publication of a buffer by its age.
		const publicationTimeout, pollInterval = 2 * time.Second, 10 * time.Millisecond
		v, ctx := memvolume.Format(t, 64), t.Context()
		var isPaused atomic.Bool
		stoppingNode := startNode(t, v, nil)
		pausedNode := startNode(t, v, func() memstore.Delivery { return memstore.Delivery{DropsRequest: isPaused.Load()} })
		blockedHandle, lockedInode := createFile(t, stoppingNode, "locked")
		writeByte(t, openFile(t, pausedNode, lockedInode, writable), false)
		output, outputInode := createFile(t, stoppingNode, "output")
		log, logAttributes, err := stoppingNode.Create(ctx, describeFile("log"), vfs.OpenOptions{IsWritable: true, IsAppend: true})
		require.NoError(t, err)
		writeByte(t, output, false)
		writeByte(t, log, false)

		isPaused.Store(true)
		writeResult := make(chan error, 1)
		go func() { writeResult <- blockedHandle.Write(ctx, 0, []byte("b"), vfs.WriteOptions{}) }()
		synctest.Wait()
		stoppingNode.StartEarlyPublication()
		arePublished := func() bool {
			return readRecord(t, v, outputInode).Size == 1 && readRecord(t, v, logAttributes.Inode).Size == 1
		}
		for deadline := time.Now().Add(publicationTimeout); !arePublished() && time.Now().Before(deadline); {
			time.Sleep(pollInterval)
		}
		werePublished, wasBlocked, outputRecord := arePublished(), len(writeResult) == 0, readRecord(t, v, outputInode)
		isPaused.Store(false)
		require.NoError(t, <-writeResult)
		require.True(t, wasBlocked, "the write did not wait for the paused node")
		require.True(t, werePublished, "the buffers were not published within %v", publicationTimeout)
		require.Len(t, outputRecord.UnfinishedWriters, 1)

		require.NoError(t, stoppingNode.PublishAll())
		require.Len(t, readRecord(t, v, outputInode).UnfinishedWriters, 1)
		require.Len(t, readRecord(t, v, logAttributes.Inode).UnfinishedWriters, 1)
	})
}

func TestStopPublishesWritesWhileSharedAppendsWaitForAPausedNode(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const sharedLogCount, privateFileCount = 128, 20
		v, ctx := memvolume.Format(t, 128), t.Context()
		var isPaused atomic.Bool
		stoppingNode := startNode(t, v, nil)
		pausedNode := startNode(t, v, func() memstore.Delivery { return memstore.Delivery{DropsRequest: isPaused.Load()} })
		appenders, holders, privateFiles := map[uint64]*vfs.Handle{}, map[uint64]*vfs.Handle{}, map[uint64]*vfs.Handle{}
		for i := range sharedLogCount {
			appender, inode := createFile(t, stoppingNode, fmt.Sprint("log", i))
			holder, options := openFile(t, pausedNode, inode, writable), vfs.WriteOptions{IsAppend: true, IsSynchronous: true}
			require.NoError(t, appender.Write(ctx, 0, []byte("0"), options))
			require.NoError(t, holder.Write(ctx, 0, []byte("1"), options))
			appenders[inode], holders[inode] = appender, holder
		}
		require.Equal(t, sharedLogCount, v.CountKeys(meta.ClassAppendGate))
		for i := range privateFileCount {
			handle, inode := createFile(t, stoppingNode, fmt.Sprint("private", i))
			privateFiles[inode] = handle
		}
		var logs errgroup.Group
		for inode, appender := range appenders {
			logs.Go(func() error {
				// After an append that is not synchronous, its node buffers further ones for at least 0.5 s. The stat publishes it.
				appendErr := appender.Write(ctx, 0, []byte("2"), vfs.WriteOptions{IsAppend: true})
				_, statErr := stoppingNode.GetAttributes(ctx, inode)
				return errors.Join(appendErr, statErr, holders[inode].Write(ctx, 0, []byte("x"), vfs.WriteOptions{})) // It closes the gate, and keeps the exclusive lock.
			})
		}
		require.NoError(t, logs.Wait())
		require.Zero(t, v.CountKeys(meta.ClassAppendGate))

		isPaused.Store(true)
		for _, handle := range appenders {
			logs.Go(func() error { return handle.Write(ctx, 0, []byte("3"), vfs.WriteOptions{IsAppend: true}) })
		}
		require.NoError(t, logs.Wait())
		for _, handle := range privateFiles {
			writeByte(t, handle, false)
		}
		result := make(chan error, 1)
		go func() { result <- stoppingNode.PublishAll() }()
		time.Sleep(time.Second) // This precedes both the fence and the publication of a buffer by its age.
		hasReturned, publishedCount := len(result) > 0, 0
		for inode := range privateFiles {
			if record := readRecord(t, v, inode); record.Size == 1 && record.Writer == 0 {
				publishedCount++
			}
		}
		isPaused.Store(false)
		require.NoError(t, <-result)
		require.False(t, hasReturned, "the shared appends did not wait for the paused node")
		require.Equal(t, privateFileCount, publishedCount)
		for _, handle := range appenders {
			require.Equal(t, "123", string(readLog(t, handle)[1:]))
		}
	})
}
