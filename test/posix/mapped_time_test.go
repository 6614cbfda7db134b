package posix

import (
	"errors"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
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

// The writes use up the time for checks of dirty pages.
func TestModificationTimeOfAStoreUnderSustainedWrites(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	index := testfs.OpenFile(t, cluster.GetMount(0, "index"), unix.O_WRONLY|unix.O_CREAT)
	knownbug.ExpectViolationInAttempts(t, "W19", "newer than its index", 10, func(t *testing.T) error {
		testfs.WriteFile(t, cluster.GetMount(0, "data"), make([]byte, pageBytes))
		data := testfs.OpenFile(t, cluster.GetMount(0, "data"), unix.O_RDWR)
		require.NoError(t, useMapping(data, pageBytes, func(mapping []byte) error {
			err := testfs.CopyInKernel(make([]byte, 1), mapping[:1])
			for start := time.Now(); time.Since(start) < 500*time.Millisecond; {
				testfs.WriteAt(t, index, 1, "i")
			}
			return errors.Join(err, testfs.CopyInKernel(mapping, []byte("stored")), ignoreLength(index.WriteAt([]byte("i"), 1)))
		}))
		require.NoError(t, data.Sync())
		if dataTime, indexTime := testfs.GetDescriptorStat(t, data).Mtim, testfs.GetDescriptorStat(t, index).Mtim; dataTime.Nano() > indexTime.Nano() {
			return errors.New("the data is newer than its index")
		}
		return nil
	})
}
