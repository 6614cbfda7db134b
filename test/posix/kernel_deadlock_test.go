package posix

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/testfs"
)

// repeatCall returns the first error of roundCount calls.
func repeatCall(roundCount int, call func(round int) error) error {
	for round := range roundCount {
		if err := call(round); err != nil {
			return err
		}
	}
	return nil
}

// runBesideLoad runs task while each of steps is repeated on a goroutine of its own.
func runBesideLoad(t *testing.T, task func() error, steps ...func() error) {
	t.Helper()
	var isFinished atomic.Bool
	var group errgroup.Group
	for _, step := range steps {
		group.Go(func() (err error) {
			for ; err == nil && !isFinished.Load(); time.Sleep(200 * time.Microsecond) {
				err = step()
			}
			return err
		})
	}
	group.Go(func() error {
		defer isFinished.Store(true)
		return task()
	})
	require.NoError(t, group.Wait())
}

func TestRequestsDoNotWaitForTheirOwnKernelLocks(t *testing.T) {
	suite := testfs.NewSuite(t, 2)
	suite.RunWithTimeout("SEEK_HOLE after an append and an extension", func(t *testing.T, a, _ string) {
		file := testfs.OpenFile(t, a+"/f", unix.O_CREAT|unix.O_RDWR|unix.O_APPEND)
		_, err := file.WriteString("x")
		require.NoError(t, errors.Join(err, file.Truncate(mib), file.Chmod(0o664)))
		offset, err := file.Seek(0, unix.SEEK_HOLE)
		require.NoError(t, err)
		require.Positive(t, offset)
	})

	suite.RunWithTimeout("ftruncate with a dirty page and a remote reader", func(t *testing.T, a, b string) {
		testfs.WriteFile(t, a+"/f", make([]byte, 2*pageBytes))
		reader, file := testfs.OpenFile(t, b+"/f", unix.O_RDONLY), testfs.OpenFile(t, a+"/f", unix.O_RDWR)
		require.NoError(t, testfs.CopyInKernel(testfs.MapFile(t, file, pageBytes, unix.MAP_SHARED), []byte("stored")))
		require.NoError(t, file.Truncate(6))
		requireKernelSize(t, reader, 6)
		testfs.RequireDescriptorContent(t, reader, "stored")
	})

	suite.RunWithTimeout("ftruncate with a dirty page beside remote faults and writes", func(t *testing.T, a, b string) {
		const mappedBytes, roundCount = 5000, 30
		testfs.WriteFile(t, a+"/f", make([]byte, 8000))
		file, writer := testfs.OpenFile(t, a+"/f", unix.O_RDWR), testfs.OpenFile(t, b+"/f", unix.O_RDWR)
		local, remote := testfs.MapFile(t, file, mappedBytes, unix.MAP_SHARED), testfs.MapFile(t, writer, mappedBytes, unix.MAP_SHARED)
		runBesideLoad(t, func() error {
			return repeatCall(roundCount, func(round int) error {
				return errors.Join(testfs.CopyInKernel(local, []byte{byte(round + 1)}), file.Truncate(int64(6000+1000*(round%2))))
			})
		}, func() error {
			return testfs.CopyInKernel(make([]byte, 1), remote[mappedBytes-1:])
		}, func() error {
			_, err := writer.WriteAt([]byte("w"), mappedBytes)
			return errors.Join(err, unix.Futimes(int(writer.Fd()), make([]unix.Timeval, 2)))
		})
		require.NoError(t, file.Sync())
		content, err := testfs.ReadDescriptor(writer)
		require.NoError(t, err)
		require.EqualValues(t, roundCount, content[0])
	})

	suite.RunWithTimeout("ftruncate on two nodes beside writes from each mapping to the other file", func(t *testing.T, a, b string) {
		const mappedBytes, callTimeout = 256 * kib, 10 * time.Second
		names, mounts := []string{"/f", "/g"}, []string{a, b}
		var calls []func(round int) error
		for _, name := range names {
			testfs.WriteFile(t, a+name, make([]byte, mappedBytes))
		}
		for index, mount := range mounts {
			file, target := testfs.OpenFile(t, mount+names[index], unix.O_RDWR), testfs.OpenFile(t, mount+names[1-index], unix.O_RDWR)
			mapping := testfs.MapFile(t, file, mappedBytes, unix.MAP_SHARED)
			calls = append(calls, func(round int) error {
				return errors.Join(testfs.CopyInKernel(mapping, []byte{1}), file.Truncate(mappedBytes+int64(round%3)*5000))
			}, func(round int) error {
				return ignoreLength(target.WriteAt(mapping[100*kib:][:5000], 110*kib+int64(round%2)*mappedBytes))
			})
		}
		deadline := time.Now().Add(4 * time.Second)
		testfs.RunConcurrently(t, len(calls), func(index int) error {
			for round := 0; time.Now().Before(deadline); round++ {
				time.Sleep(time.Duration((round+index)%6) * time.Millisecond)
				start := time.Now()
				if err := calls[index](round); err != nil {
					return err
				} else if duration := time.Since(start); duration > callTimeout {
					return fmt.Errorf("call %d took %v in round %d", index, duration, round)
				}
			}
			return nil
		})
	})

	suite.RunWithTimeout("mmap beside an asynchronous O_DIRECT write", func(t *testing.T, a, _ string) {
		testfs.WriteFile(t, a+"/f", make([]byte, 16*pageBytes))
		write := transfer{file: testfs.OpenFile(t, a+"/f", unix.O_WRONLY|unix.O_DIRECT), isWrite: true, buffer: allocateAligned(t, pageBytes), offset: pageBytes}
		runBesideLoad(t, func() error {
			return repeatCall(40, func(int) error {
				_, err := transferByAIO(write)
				return errors.Join(err, write.file.Sync())
			})
		}, func() error {
			return repeatCall(20, func(int) error {
				descriptor, err := unix.Open(a+"/f", unix.O_RDONLY|unix.O_CLOEXEC, 0)
				if err != nil {
					return err
				}
				mapping, err := unix.Mmap(descriptor, 0, pageBytes, unix.PROT_READ, unix.MAP_SHARED)
				return errors.Join(err, unix.Munmap(mapping), unix.Close(descriptor))
			})
		})
	})
}
