package posix

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/testfs"
)

const (
	busyFileBytes   = 256 * mib
	busyThreadCount = 8
	pageBytes       = 4 * kib
)

// accessDuring calls access with random page offsets on busyThreadCount threads, until task returns. If that takes
// longer than testfs.Timeout, the threads stop and the test fails. waitForProgress returns once each thread has
// completed another call.
func accessDuring(t *testing.T, access func(thread, offset int) error, task func(waitForProgress func()) error) {
	var isFinished atomic.Bool
	var callCounts [busyThreadCount]atomic.Int64
	deadline := time.Now().Add(testfs.Timeout)
	testfs.RunConcurrently(t, busyThreadCount+1, func(thread int) (err error) {
		defer isFinished.Store(true)
		if thread == busyThreadCount {
			return task(func() {
				for index := range callCounts {
					for before := callCounts[index].Load(); callCounts[index].Load() == before && !isFinished.Load(); {
						time.Sleep(time.Millisecond)
					}
				}
			})
		}
		debug.SetPanicOnFault(true)
		defer func() {
			if fault := recover(); fault != nil {
				err = fmt.Errorf("thread %d: %v", thread, fault)
			}
		}()
		for source := rand.New(rand.NewPCG(1, uint64(thread))); err == nil && !isFinished.Load(); callCounts[thread].Add(1) {
			if err = access(thread, source.IntN(busyFileBytes/pageBytes)*pageBytes); time.Now().After(deadline) {
				return fmt.Errorf("the task did not finish within %v", testfs.Timeout)
			}
		}
		return err
	})
}

func loadZero(mapping []byte, offset int) error {
	if mapping[offset] != 0 {
		return fmt.Errorf("the byte at offset %d is not 0", offset)
	}
	return nil
}

func TestRecallOfBusyMapping(t *testing.T) {
	suite := testfs.NewSuite(t, 2)
	mapSparseFile := func(t *testing.T, path string, flags, protection int) (*os.File, []byte) {
		require.NoError(t, errors.Join(testfs.TryOpen(path, unix.O_CREAT), os.Truncate(path, busyFileBytes)))
		file := testfs.OpenFile(t, path, flags)
		mapping, err := unix.Mmap(int(file.Fd()), 0, busyFileBytes, protection, unix.MAP_SHARED)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, unix.Munmap(mapping)) })
		return file, mapping
	}
	// recallDuring also requires that a is not fenced, which would fail the descriptor that holds a lock.
	recallDuring := func(t *testing.T, a, b string, access func(thread, offset int) error) {
		locked := testfs.OpenFile(t, a+"/locked", unix.O_CREAT|unix.O_RDWR)
		require.NoError(t, unix.Flock(int(locked.Fd()), unix.LOCK_EX))
		accessDuring(t, access, func(waitForProgress func()) (err error) {
			for round := uint32(0); round < 3 && err == nil; round++ {
				waitForProgress()
				err = unix.Chmod(b+"/f", 0o600+round)
			}
			return err
		})
		require.NoError(t, locked.Sync())
	}

	suite.Run("loads", func(t *testing.T, a, b string) {
		_, mapping := mapSparseFile(t, a+"/f", unix.O_RDONLY, unix.PROT_READ)
		recallDuring(t, a, b, func(_, offset int) error { return loadZero(mapping, offset) })
	})

	// Such an open waits for the recall, which waits for the pages that the fills have locked.
	suite.Run("loads beside writable opens", func(t *testing.T, a, b string) {
		_, mapping := mapSparseFile(t, a+"/f", unix.O_RDONLY, unix.PROT_READ)
		recallDuring(t, a, b, func(thread, offset int) error {
			if thread == 0 {
				return testfs.TryOpen(a+"/f", unix.O_RDWR)
			}
			return loadZero(mapping, offset)
		})
	})

	// Each mmap drops the file's pages without a request, so fills arrive for pages that the node believes cached.
	suite.Run("loads from new mappings", func(t *testing.T, a, b string) {
		file, _ := mapSparseFile(t, a+"/f", unix.O_RDONLY, unix.PROT_READ)
		recallDuring(t, a, b, func(_, offset int) error {
			mapping, err := unix.Mmap(int(file.Fd()), 0, mib, unix.PROT_READ, unix.MAP_SHARED)
			if err != nil {
				return err
			}
			return errors.Join(loadZero(mapping, offset%mib), unix.Munmap(mapping))
		})
	})

	// A prefetch does not wait for its fill, so these occupy all background slots of the kernel.
	suite.Run("prefetches", func(t *testing.T, a, b string) {
		file, _ := mapSparseFile(t, a+"/f", unix.O_RDONLY, unix.PROT_READ)
		recallDuring(t, a, b, func(thread, offset int) error {
			if thread == 0 {
				return unix.Fadvise(int(file.Fd()), int64(offset), mib, unix.FADV_DONTNEED)
			}
			return unix.Fadvise(int(file.Fd()), int64(offset), pageBytes, unix.FADV_WILLNEED)
		})
	})

	suite.Run("stores", func(t *testing.T, a, b string) {
		const storedBytes = 8 * mib
		_, mapping := mapSparseFile(t, a+"/f", unix.O_RDWR, unix.PROT_READ|unix.PROT_WRITE)
		expected, actual := make([]byte, storedBytes), make([]byte, storedBytes)
		recallDuring(t, a, b, func(thread, offset int) error {
			mapping[offset%storedBytes+thread]++
			expected[offset%storedBytes+thread]++
			return nil
		})
		_, err := testfs.OpenFile(t, b+"/f", unix.O_RDONLY).ReadAt(actual, 0)
		require.NoError(t, err)
		testfs.RequireBytes(t, expected, actual, "the stored bytes")
	})

	suite.Run("loads from writable descriptors on two mounts", func(t *testing.T, a, b string) {
		var mappings [2][]byte
		for index, directory := range []string{a, b} {
			_, mappings[index] = mapSparseFile(t, directory+"/f", unix.O_RDWR, unix.PROT_READ)
		}
		recallDuring(t, a, b, func(thread, offset int) error { return loadZero(mappings[thread%2], offset) })
	})
}
