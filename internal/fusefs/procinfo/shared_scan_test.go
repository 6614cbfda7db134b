package procinfo

import (
	"fmt"
	"os"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func findOwnDescriptors(thread uint32, inode uint64) ([]WritableDescriptor, error) {
	descriptors, endClose, err := Host.FindCallersWritableDescriptors(uint32(os.Getpid()), thread, inode, func(<-chan struct{}) {})
	endClose()
	return descriptors, err
}

func TestScanWaitsOnlyForTheClosesOfThePreviousOne(t *testing.T) {
	const descriptorCount = 10
	contentByPath := map[string]string{}
	for number := range descriptorCount {
		contentByPath[fmt.Sprint("7/fdinfo/", number)] = "pos:\t0\nflags:\t01\nmnt_id:\t1\nino:\t2\n"
	}
	reader := createFake(t, contentByPath)
	synctest.Test(t, func(t *testing.T) {
		defer reader.tables.closeIdleTables()
		startClose := func(expectedDelay time.Duration) (endClose func()) {
			start := time.Now()
			descriptors, endClose, err := reader.FindCallersWritableDescriptors(7, 7, 2, nil)
			assert.NoError(t, err)
			assert.Len(t, descriptors, descriptorCount)
			assert.Equal(t, expectedDelay, time.Since(start))
			return endClose
		}
		startClose(0)()
		endSlowClose := startClose(0)
		startClose(descriptorCount * delayPerDescriptor)()
		time.AfterFunc(delayPerDescriptor, startClose(0))
		var group sync.WaitGroup
		for range 8 {
			group.Go(func() { time.AfterFunc(time.Second, startClose(delayPerDescriptor)) })
		}
		group.Wait()
		table := reader.tables.takeTable(7)
		assert.Equal(t, 5, table.scanCount, "the eight closes share a scan")
		reader.tables.putTable(7, table)
		endSlowClose()
		time.Sleep(2 * time.Second)
		synctest.Wait()
		assert.Empty(t, reader.scans.queues)
	})
}

func TestClosesShareTheScanAfterTheFirstDelay(t *testing.T) {
	contentByPath := map[string]string{}
	for number := range minLargeTableLength {
		contentByPath[fmt.Sprint("7/fdinfo/", number)] = fmt.Sprintf("pos:\t0\nflags:\t01\nmnt_id:\t1\nino:\t%d\n", number)
	}
	reader := createFake(t, contentByPath)
	synctest.Test(t, func(t *testing.T) {
		defer reader.tables.closeIdleTables()
		_, err := reader.FindWritableDescriptors(7, 0)
		require.NoError(t, err)
		start := time.Now()
		var group sync.WaitGroup
		// The first close never ends its own delay.
		for inode, duration := range []time.Duration{time.Hour, 10 * time.Millisecond, 10 * time.Millisecond, 10 * time.Millisecond} {
			group.Go(func() {
				descriptors, endClose, err := reader.FindCallersWritableDescriptors(7, 7, uint64(inode), func(scanned <-chan struct{}) {
					select {
					case <-scanned:
					case <-time.After(duration):
					}
				})
				defer endClose()
				assert.NoError(t, err)
				assert.Len(t, descriptors, 1)
				assert.Equal(t, 11*time.Millisecond, time.Since(start))
			})
			time.Sleep(time.Millisecond)
		}
		group.Wait()
		assert.Equal(t, 2, reader.tables.idle[7].scanCount)
		assert.Empty(t, reader.scans.queues)
	})
}

func TestSharedScansBeginAfterEachOfTheirCalls(t *testing.T) {
	directory := t.TempDir()
	var group sync.WaitGroup
	for index := range 16 {
		group.Go(func() {
			for range 100 {
				descriptor, err := unix.Open(fmt.Sprint(directory, "/", index), unix.O_CREAT|unix.O_WRONLY|unix.O_CLOEXEC, 0o600)
				var stat unix.Stat_t
				if !assert.NoError(t, err) || !assert.NoError(t, unix.Fstat(descriptor, &stat)) {
					return
				}
				whileOpen, err := findOwnDescriptors(uint32(os.Getpid()), stat.Ino)
				assert.NoError(t, err)
				assert.Len(t, whileOpen, 1)
				assert.NoError(t, unix.Close(descriptor))
				afterClose, err := findOwnDescriptors(uint32(os.Getpid()), stat.Ino)
				assert.NoError(t, err)
				assert.Empty(t, afterClose)
			}
		})
	}
	group.Wait()
	require.Empty(t, Host.scans.queues)
}

func TestSharedScanIsNotUsedForAnotherDescriptorTable(t *testing.T) {
	time.Sleep(time.Millisecond) // The first timer opens the descriptors of the runtime's poller, which each table needs.
	directory := t.TempDir()
	var group sync.WaitGroup
	for index := range 8 {
		group.Go(func() {
			runtime.LockOSThread() // The thread ends with the goroutine.
			if unix.Gettid() == os.Getpid() || !assert.NoError(t, unix.Unshare(unix.CLONE_FILES)) {
				return
			}
			descriptor, err := unix.Open(fmt.Sprint(directory, "/", index), unix.O_CREAT|unix.O_WRONLY|unix.O_CLOEXEC, 0o600)
			var stat unix.Stat_t
			if !assert.NoError(t, err) || !assert.NoError(t, unix.Fstat(descriptor, &stat)) {
				return
			}
			// A Reader caches descriptors, so it must run on threads that share one table, as those of a node do.
			thread := uint32(unix.Gettid())
			var scans sync.WaitGroup
			scans.Go(func() {
				for range 200 {
					found, err := findOwnDescriptors(thread, stat.Ino)
					if !assert.NoError(t, err) || !assert.Len(t, found, 1) {
						return
					}
				}
			})
			scans.Wait()
		})
	}
	group.Wait()
}
