package vfs_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

func readLog(t *testing.T, handle *vfs.Handle) []byte {
	content := make([]byte, 4096)
	byteCount, err := handle.Read(t.Context(), 0, content)
	require.NoError(t, err)
	return content[:byteCount]
}

func createLog(t *testing.T, fs *vfs.FileSystem) (*vfs.Handle, uint64) {
	handle, inode := createFile(t, fs, "log")
	require.NoError(t, handle.Write(t.Context(), 0, []byte("saved"), vfs.WriteOptions{IsSynchronous: true}))
	return handle, inode
}

// openAndAppend returns a write-only handle, so that no notification starts the publication of data.
func openAndAppend(t *testing.T, fs *vfs.FileSystem, inode uint64, data string) *vfs.Handle {
	handle, err := fs.Open(t.Context(), inode, vfs.OpenOptions{IsWritable: true, IsWriteOnly: true})
	require.NoError(t, err)
	require.NoError(t, handle.Write(t.Context(), 0, []byte(data), vfs.WriteOptions{IsAppend: true}))
	return handle
}

// stoppableCaller implements kernelcall.Control for one request.
type stoppableCaller struct {
	isTraced bool
	outcomes []<-chan error
	restarts bool
}

func (c *stoppableCaller) TryRestartAfter(outcome <-chan error) bool {
	c.restarts = c.TryReturnAfter(outcome)
	return c.restarts
}

func (c *stoppableCaller) TryReturnAfter(outcome <-chan error) bool {
	if !c.isTraced {
		c.outcomes = append(c.outcomes, outcome)
	}
	return !c.isTraced
}

func (c *stoppableCaller) waitForOutcomes() (err error) {
	for _, outcome := range c.outcomes {
		err = errors.Join(err, <-outcome)
	}
	return err
}

// truncateAndRestart acts as the kernel and the stopped caller of a truncation.
func truncateAndRestart(ctx context.Context, fs *vfs.FileSystem, inode, size uint64) (restartCount int, _ error) {
	for ; ; restartCount++ {
		caller := new(stoppableCaller)
		_, err := fs.SetAttributes(ctx, inode, vfs.AttributeChange{Size: &size, Control: caller, IsRestarted: restartCount > 0})
		if waitErr := caller.waitForOutcomes(); waitErr != nil || !caller.restarts || !errors.Is(err, syscall.EINTR) {
			return restartCount, errors.Join(err, waitErr)
		}
	}
}

func TestTruncationByATracedCallerIsRefusedWithoutAnEffect(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 8)
		truncator := startNode(t, v, nil)
		handle, inode := createLog(t, truncator)
		appender := openAndAppend(t, startNode(t, v, nil), inode, "buffered")
		defer handle.StartTruncationWait()()
		_, err := truncator.SetAttributes(t.Context(), inode, vfs.AttributeChange{Size: new(uint64), Control: &stoppableCaller{isTraced: true}})
		require.ErrorIs(t, err, syscall.EBUSY)
		require.NoError(t, appender.Sync(t.Context()))
		require.Equal(t, "savedbuffered", string(readLog(t, handle)))
	})
}

func TestRestartedTruncationRemovesADelayedAppendRecord(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 8)
		var nextRequestDelay atomic.Int64
		truncator, restarter := startNode(t, v, nil), startNode(t, v, nil)
		delayed := startNode(t, v, func() memstore.Delivery {
			return memstore.Delivery{RequestDelay: time.Duration(nextRequestDelay.Swap(0)), ReplyDelay: time.Millisecond}
		})
		handle, inode := createLog(t, truncator)
		require.NoError(t, openAndAppend(t, delayed, inode, "synced").Sync(t.Context()))
		appender := openAndAppend(t, delayed, inode, "old")
		nextRequestDelay.Store(int64(300 * time.Millisecond))
		var group sync.WaitGroup
		group.Go(func() { assert.NoError(t, appender.Sync(t.Context())) })
		time.Sleep(20 * time.Millisecond)
		defer handle.StartTruncationWait()()
		_, err := truncateAndRestart(t.Context(), truncator, inode, 0)
		require.NoError(t, err)
		require.NoError(t, handle.Write(t.Context(), 0, []byte("new"), vfs.WriteOptions{IsSynchronous: true}))
		require.NoError(t, openAndAppend(t, restarter, inode, "er").Sync(t.Context())) // This opens the gate again.
		group.Wait()
		require.Equal(t, "newer", string(readLog(t, handle)))
	})
}

func TestRestartedTruncationRemovesOnlyEarlierAppends(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		// Each truncation to one of sizes is followed by the append of its index.
		sizes         []uint64
		expectedError error
		expected      string
	}{
		"smaller size":              {sizes: []uint64{2}, expected: "sa0"},
		"same size":                 {sizes: []uint64{5}, expected: "saved0"},
		"two truncations":           {sizes: []uint64{3, 2}, expected: "sa1"},
		"extension":                 {sizes: []uint64{14}, expected: "savedbuffered\x000"},
		"extension, then reduction": {sizes: []uint64{14, 0}, expected: "1"},
		"interrupted":               {sizes: []uint64{0}, expectedError: context.Canceled, expected: "savedbuffered0"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				v := memvolume.Format(t, 8)
				ctx, truncator, cancelsAtRequest := startCancellingNode(t, v)
				handle, inode := createLog(t, truncator)
				appender := openAndAppend(t, startNode(t, v, nil), inode, "buffered")
				defer handle.StartTruncationWait()()
				cancelsAtRequest.Store(testCase.expectedError != nil)
				for index, size := range testCase.sizes {
					restartCount, err := truncateAndRestart(lateCancellation{ctx}, truncator, inode, size)
					require.ErrorIs(t, err, testCase.expectedError)
					require.True(t, index > 0 || err != nil || restartCount == 1, "restartCount is %d", restartCount)
					require.NoError(t, appender.Write(t.Context(), 0, fmt.Append(nil, index), vfs.WriteOptions{IsAppend: true}))
				}
				require.NoError(t, appender.Sync(t.Context()))
				require.Equal(t, testCase.expected, string(readLog(t, handle)))
			})
		})
	}
}

// sequenceAppender appends the bytes from firstValue on, one in each call.
type sequenceAppender struct {
	firstValue                   byte
	startedCount, completedCount atomic.Int32
}

const appendsPerSequence = 80

func (a *sequenceAppender) appendAll(t *testing.T, handle *vfs.Handle, getDelay func() time.Duration) {
	for index := range byte(appendsPerSequence) {
		time.Sleep(getDelay())
		a.startedCount.Add(1)
		assert.NoError(t, handle.Write(t.Context(), 0, []byte{a.firstValue + index}, vfs.WriteOptions{IsAppend: true}))
		if a.completedCount.Add(1); index%8 == 7 {
			assert.NoError(t, handle.Sync(t.Context()))
		}
	}
}

// countRemovedAppends requires that content has a suffix of the sequence, in order.
func (a *sequenceAppender) countRemovedAppends(t *testing.T, content []byte) int32 {
	removedCount := byte(appendsPerSequence)
	for _, value := range slices.Backward(content) {
		if value-a.firstValue < appendsPerSequence {
			removedCount--
			require.Equal(t, a.firstValue+removedCount, value, "content %v", content)
		}
	}
	return int32(removedCount)
}

// The delays let append records, truncations and restarts of shared append mode overtake each other.
func TestRestartedTruncationsBesideConcurrentAppends(t *testing.T) {
	t.Parallel()
	for seed := range uint64(50) {
		synctest.Test(t, func(t *testing.T) {
			var mutex sync.Mutex
			random := rand.New(rand.NewPCG(seed, 0))
			getDelay := func() time.Duration {
				mutex.Lock()
				defer mutex.Unlock()
				return 50 * time.Microsecond << random.IntN(1+random.IntN(13))
			}
			planDelivery := func() memstore.Delivery { return memstore.Delivery{RequestDelay: getDelay(), ReplyDelay: getDelay()} }
			v := memvolume.Format(t, 64)
			truncator := startNode(t, v, planDelivery)
			handle, inode := createFile(t, truncator, "log")
			require.NoError(t, handle.Sync(t.Context()))
			defer handle.StartTruncationWait()()
			var appenders [3]sequenceAppender
			var handles []*vfs.Handle
			for index := range appenders {
				appender, err := startNode(t, v, planDelivery).Open(t.Context(), inode, vfs.OpenOptions{IsWritable: true, IsWriteOnly: index > 0})
				require.NoError(t, err)
				handles = append(handles, appender)
			}
			var group sync.WaitGroup
			for index := range appenders {
				appenders[index].firstValue = byte(index * appendsPerSequence)
				group.Go(func() { appenders[index].appendAll(t, handles[index], getDelay) })
			}
			var minRemoved, maxRemoved [len(appenders)]int32
			for range 1 + seed%3 {
				time.Sleep(100 * time.Millisecond)
				for index := range appenders {
					minRemoved[index] = appenders[index].completedCount.Load()
				}
				_, err := truncateAndRestart(t.Context(), truncator, inode, 0)
				require.NoError(t, err)
				for index := range appenders {
					maxRemoved[index] = appenders[index].startedCount.Load()
				}
			}
			group.Wait()
			content := readLog(t, handle)
			for index := range appenders {
				removedCount := appenders[index].countRemovedAppends(t, content)
				require.GreaterOrEqual(t, removedCount, minRemoved[index], "seed %d: an earlier append remains", seed)
				require.LessOrEqual(t, removedCount, maxRemoved[index], "seed %d: a later append is lost", seed)
			}
		})
	}
}
