package posix

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/testfs"
)

func TestModificationTimeOfAStoreIsOrderedWithOtherFiles(t *testing.T) {
	suite := testfs.NewSuite(t, 2)
	// run calls use with a mapping of two pages of "data" that are cached, and returns the later times on another node.
	run := func(t *testing.T, a, b string, use func(data *os.File, mapping []byte)) (dataTime, indexTime time.Time) {
		testfs.WriteFile(t, a+"/data", make([]byte, 2*pageBytes))
		testfs.WriteFile(t, a+"/index", "")
		data := testfs.OpenFile(t, a+"/data", unix.O_RDWR)
		require.NoError(t, useMapping(data, 2*pageBytes, func(mapping []byte) error {
			err := testfs.CopyInKernel(make([]byte, len(mapping)), mapping)
			use(data, mapping)
			return err
		}))
		require.NoError(t, data.Close())
		dataInfo, dataErr := os.Stat(b + "/data")
		indexInfo, indexErr := os.Stat(b + "/index")
		require.NoError(t, errors.Join(dataErr, indexErr))
		return dataInfo.ModTime(), indexInfo.ModTime()
	}
	for name, writeIndex := range map[string]func(path string) error{
		"the same process": func(path string) error { return os.WriteFile(path, []byte("index"), 0) },
		"another process":  func(path string) error { return exec.Command("touch", path).Run() },
	} {
		suite.RunWithTimeout("an index by "+name+" follows the store", func(t *testing.T, a, b string) {
			var storeTime time.Time
			dataTime, indexTime := run(t, a, b, func(_ *os.File, mapping []byte) {
				storeTime = time.Now()
				require.NoError(t, errors.Join(testfs.CopyInKernel(mapping, []byte("stored")), writeIndex(a+"/index")))
			})
			require.WithinRange(t, dataTime, storeTime, indexTime)
		})
	}
	suite.RunWithTimeout("a store to another page follows the index", func(t *testing.T, a, b string) {
		dataTime, indexTime := run(t, a, b, func(_ *os.File, mapping []byte) {
			require.NoError(t, errors.Join(testfs.CopyInKernel(mapping, []byte("stored")), os.WriteFile(a+"/index", []byte("index"), 0),
				testfs.CopyInKernel(mapping[pageBytes:], []byte("later"))))
		})
		require.Greater(t, dataTime, indexTime)
	})
	suite.RunWithTimeout("an explicit time follows the store", func(t *testing.T, a, b string) {
		expected := time.Unix(1_000_000_000, 0)
		dataTime, _ := run(t, a, b, func(data *os.File, mapping []byte) {
			require.NoError(t, errors.Join(testfs.CopyInKernel(mapping, []byte("stored")), os.Chtimes(data.Name(), expected, expected)))
		})
		require.Equal(t, expected.UnixNano(), dataTime.UnixNano())
	})
}

// The larger mapping takes too long to scan before each write, so the node writes its stores back.
func TestModificationTimeOfAStoreUnderSustainedWrites(t *testing.T) {
	suite := testfs.NewSuite(t, 2)
	for _, size := range []int{16 * pageBytes, 128 << 20} {
		suite.RunWithTimeout(fmt.Sprint(size, " bytes"), func(t *testing.T, a, b string) {
			index := testfs.OpenFile(t, a+"/index", unix.O_WRONLY|unix.O_CREAT)
			data := testfs.OpenFile(t, a+"/data", unix.O_RDWR|unix.O_CREAT)
			require.NoError(t, data.Truncate(int64(size)))
			readTime := func(file *os.File) time.Time {
				status := testfs.GetDescriptorStat(t, file)
				return time.Unix(status.Mtim.Unix())
			}
			require.NoError(t, useMapping(data, int64(size), func(mapping []byte) error {
				err := testfs.CopyInKernel(make([]byte, size), mapping)
				for round := 0; round < 10 && err == nil; round++ {
					for start := time.Now(); time.Since(start) < 300*time.Millisecond; {
						testfs.WriteAt(t, index, 1, "i")
					}
					earlierIndexTime := readTime(index)
					time.Sleep(time.Duration(round%2) * 20 * time.Millisecond) // The clock of ext4 advances.
					err = testfs.CopyInKernel(mapping[round*pageBytes:], []byte("stored"))
					testfs.WriteAt(t, index, 1, "i")
					time.Sleep(20 * time.Millisecond)
					require.NoError(t, data.Sync())
					require.WithinRange(t, readTime(data), earlierIndexTime.Add(time.Duration(round%2)), readTime(index), "round %d", round)
				}
				return err
			}))
			require.Equal(t, testfs.GetDescriptorStat(t, data).Mtim, testfs.GetStat(t, b+"/data").Mtim)
		})
	}
}

// Before Linux 6.16, no count shows a page whose writeback has just begun.
func TestModificationTimeOfAStoreBesideItsFsync(t *testing.T) {
	testfs.NewSuite(t, 2).RunWithTimeout("in another thread", func(t *testing.T, a, _ string) {
		index := testfs.OpenFile(t, a+"/index", unix.O_WRONLY|unix.O_CREAT)
		data := testfs.OpenFile(t, a+"/data", unix.O_RDWR|unix.O_CREAT)
		require.NoError(t, data.Truncate(16*pageBytes))
		require.NoError(t, useMapping(data, 16*pageBytes, func(mapping []byte) error {
			testfs.RepeatDuring(t, func() error {
				time.Sleep(200 * time.Microsecond)
				return data.Sync()
			}, func() error {
				for round, start := 0, time.Now(); round < 500 && time.Since(start) < 30*time.Second; round++ {
					err := errors.Join(testfs.CopyInKernel(mapping[round%16*pageBytes:], []byte("s")), ignoreLength(index.WriteAt([]byte("i"), 1)), data.Sync())
					dataInfo, dataErr := data.Stat()
					indexInfo, indexErr := index.Stat()
					if err = errors.Join(err, dataErr, indexErr); err != nil {
						return err
					} else if dataInfo.ModTime().After(indexInfo.ModTime()) {
						return fmt.Errorf("the data is newer than its index in round %d", round)
					}
				}
				return nil
			})
			return nil
		}))
	})
}
