package vfs_test

import (
	"context"
	"fmt"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
)

// lockedDirectory makes the kernel's requests for calls in the root. Like the kernel's lock, its own is granted in order of arrival.
type lockedDirectory struct {
	distantNode
	lock    chan struct{}
	threads sync.WaitGroup
}

// newLockedDirectory creates the files "0" to fileCount-1 on another node.
func newLockedDirectory(node distantNode, fileCount int) *lockedDirectory {
	creator := distantNode{startNode(node.t, node.volume, nil), node.t, node.volume}
	for index := range fileCount {
		creator.makeFile(fmt.Sprint(index))
	}
	return &lockedDirectory{distantNode: node, lock: make(chan struct{}, 1)}
}

// runUnderLock returns the error of the lookup, or else calls change after the second permission check.
func (d *lockedDirectory) runUnderLock(thread uint32, name string, use vfs.NameUse, change func()) error {
	d.prefetchName(thread, name, use)
	d.lock <- struct{}{}
	defer func() { <-d.lock }()
	err := d.lookUpName(name)
	if err == nil {
		d.prefetchName(thread, name, use)
		change()
	}
	return err
}

func (d *lockedDirectory) removeFile(thread uint32, name string) error {
	return d.runUnderLock(thread, name, vfs.NameRemove, func() { assert.NoError(d.t, d.Remove(d.t.Context(), meta.RootInode, name, false)) })
}

// startCommit returns during the commit of the removal of "0" by thread 0.
func (d *lockedDirectory) startCommit() {
	isCommitting := make(chan struct{})
	d.threads.Go(func() {
		assert.NoError(d.t, d.runUnderLock(0, "0", vfs.NameRemove, func() {
			close(isCommitting)
			assert.NoError(d.t, d.Remove(d.t.Context(), meta.RootInode, "0", false))
		}))
	})
	<-isCommitting
	synctest.Wait()
}

func TestCreateWaitsForOneOfManyRemovals(t *testing.T) {
	const threadCount, fileCount = 32, 384
	runWithRoundTrips(t, func(t *testing.T, node distantNode, roundTrip time.Duration) {
		d := newLockedDirectory(node, fileCount)
		d.startCommit()
		start := time.Now()
		for thread := 1; thread <= threadCount; thread++ {
			d.threads.Go(func() {
				for index := thread; index < fileCount; index += threadCount {
					callStart := time.Now()
					assert.NoError(t, d.removeFile(uint32(thread), fmt.Sprint(index)))
					assert.Less(t, time.Since(callStart), (threadCount+4)*roundTrip, "latency of a removal")
				}
			})
		}
		for index := range 50 {
			time.Sleep(roundTrip * 4 / 3)
			callStart := time.Now()
			assert.Equal(t, syscall.ENOENT, d.runUnderLock(threadCount+1, fmt.Sprint("new", index), vfs.NameCreate, nil))
			assert.LessOrEqual(t, time.Since(callStart), 2*roundTrip, "time for the read of a new name and one commit")
		}
		d.threads.Wait()
		require.Less(t, time.Since(start), fileCount*roundTrip*21/20, "time for all removals")
	})
}

func TestFailedRemovalDelaysLaterOnesBriefly(t *testing.T) {

	getStallTimeout := func(roundTrip time.Duration) time.Duration { return 4*roundTrip + 4*time.Millisecond }
	for name, test := range map[string]struct {
		fail       func(d *lockedDirectory)
		isReported bool
	}{
		"before the lock":  {func(d *lockedDirectory) { d.prefetchName(1, "1", vfs.NameRemove) }, false},
		"after the lookup": {func(d *lockedDirectory) { _ = d.runUnderLock(1, "1", vfs.NameRemove, func() {}) }, false},
		"absent name":      {func(d *lockedDirectory) { assert.Equal(d.t, syscall.ENOENT, d.removeFile(1, "absent")) }, true},
		"before another call": {func(d *lockedDirectory) {
			_ = d.runUnderLock(1, "1", vfs.NameRemove, func() {})
			d.prefetchName(1, "1", vfs.NameRead)
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithRoundTrips(t, func(t *testing.T, node distantNode, roundTrip time.Duration) {
				d := newLockedDirectory(node, 3)
				d.startCommit()
				d.threads.Go(func() { test.fail(d) })
				synctest.Wait()
				start, limit := time.Now(), 4*roundTrip
				if !test.isReported {
					limit += getStallTimeout(roundTrip)
				}
				require.NoError(t, d.removeFile(2, "2"))
				require.LessOrEqual(t, time.Since(start), limit)
				d.threads.Wait()
			})
		})
	}
}

// The thread of one removal gets no CPU time under the lock for longer than the stall timeout.
func TestOneSlowRemovalDoesNotReleaseAllLaterOnes(t *testing.T) {
	const threadCount = 32
	runWithRoundTrips(t, func(t *testing.T, node distantNode, roundTrip time.Duration) {
		d := newLockedDirectory(node, threadCount+1)
		d.startCommit()
		hasResumed := make(chan struct{})
		d.threads.Go(func() {
			assert.NoError(t, d.runUnderLock(1, "1", vfs.NameRemove, func() {
				time.Sleep(6*roundTrip + 4*time.Millisecond)
				close(hasResumed)
				assert.NoError(t, d.Remove(t.Context(), meta.RootInode, "1", false))
			}))
		})
		synctest.Wait()
		for thread := uint32(2); thread <= threadCount; thread++ {
			d.threads.Go(func() { assert.NoError(t, d.removeFile(thread, fmt.Sprint(thread))) })
		}
		<-hasResumed
		start := time.Now()
		assert.Equal(t, syscall.ENOENT, d.runUnderLock(threadCount+1, "new", vfs.NameCreate, nil))
		assert.LessOrEqual(t, time.Since(start), 5*roundTrip)
		d.threads.Wait()
	})
}

// Each removal fails a check of the kernel, as in a sticky directory, so no request follows its lookup.
func TestFailingRemovalsDrainInFewStalls(t *testing.T) {
	const threadCount = 64
	runWithRoundTrips(t, func(t *testing.T, node distantNode, roundTrip time.Duration) {
		d := newLockedDirectory(node, threadCount+1)
		d.startCommit()
		start := time.Now()
		for thread := uint32(1); thread <= threadCount; thread++ {
			d.threads.Go(func() { assert.NoError(t, d.runUnderLock(thread, fmt.Sprint(thread), vfs.NameRemove, func() {})) })
		}
		d.threads.Wait()
		assert.Less(t, time.Since(start), threadCount*(roundTrip+time.Millisecond))
	})
}

func TestRemovalThatHoldsTheLockIsNotDelayed(t *testing.T) {
	runWithRoundTrips(t, func(t *testing.T, node distantNode, _ time.Duration) {
		d := newLockedDirectory(node, 4)
		d.startCommit()
		for thread := uint32(2); thread < 4; thread++ {
			d.threads.Go(func() { assert.NoError(t, d.removeFile(thread, fmt.Sprint(thread))) })
		}
		d.lock <- struct{}{} // Its first permission check has preceded the contention.
		assert.NoError(t, d.lookUpName("1"))
		start := time.Now()
		d.prefetchName(1, "1", vfs.NameRemove)
		assert.LessOrEqual(t, time.Since(start), node.GetReadLatency()*3/2)
		<-d.lock
		d.threads.Wait()
	})
}

func TestInterruptEndsTheDelayOfARemoval(t *testing.T) {
	runWithRoundTrips(t, func(t *testing.T, node distantNode, roundTrip time.Duration) {
		const threadCount = 16
		d := newLockedDirectory(node, threadCount)
		d.startCommit()
		for thread := uint32(1); thread < threadCount; thread++ {
			d.threads.Go(func() { assert.NoError(t, d.removeFile(thread, fmt.Sprint(thread))) })
		}
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), 2*roundTrip)
		defer cancel()
		start := time.Now()
		require.True(t, d.PrefetchNames(ctx, meta.RootInode, threadCount, vfs.NameHint{Name: "existing", Use: vfs.NameRemove}))
		require.Equal(t, 2*roundTrip, time.Since(start))
		d.threads.Wait()
	})
}
