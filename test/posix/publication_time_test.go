package posix

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

func readTimes(t *testing.T, path string) (modifyTime, changeTime int64) {
	var stat unix.Stat_t
	require.NoError(t, unix.Stat(path, &stat))
	return stat.Mtim.Nano(), stat.Ctim.Nano()
}

// make and incremental backups read a file again only if one of its times is later than their last run.
func TestWritesThatAReaderHasMissedGetALaterTime(t *testing.T) {
	suite := testfs.NewSuite(t, 2)
	for name, flags := range map[string]int{"output": unix.O_WRONLY | unix.O_TRUNC, "append": unix.O_WRONLY | unix.O_APPEND, "update": unix.O_RDWR} {
		for _, setsTime := range []bool{false, true} {
			suite.Run(fmt.Sprint(name, ", explicit time ", setsTime), func(t *testing.T, a, b string) {
				testfs.WriteFile(t, a+"/source", "old")
				writer := testfs.OpenFile(t, a+"/source", flags)
				_, err := writer.WriteString("new content")
				require.NoError(t, err)
				writeTime, _ := readTimes(t, a+"/source")
				if setsTime {
					require.NoError(t, os.Chtimes(a+"/source", time.Time{}, time.Unix(0, writeTime)))
				}
				readTime := time.Now().UnixNano()
				seen, err := os.ReadFile(b + "/source")
				require.NoError(t, err)
				require.NoError(t, writer.Close())
				final, err := os.ReadFile(b + "/source")
				require.NoError(t, err)
				modifyTime, changeTime := readTimes(t, b+"/source")
				if setsTime {
					require.Equal(t, writeTime, modifyTime)
				}
				if string(seen) != string(final) {
					require.Greater(t, changeTime, readTime)
					require.True(t, setsTime || modifyTime > readTime, "the mtime precedes the read by %v", time.Duration(readTime-modifyTime))
				}
			})
		}
	}

	suite.Run("an output that nobody has read stays older than its index", func(t *testing.T, a, b string) {
		writer := testfs.OpenFile(t, a+"/data", unix.O_WRONLY|unix.O_CREAT)
		_, err := writer.WriteString("data")
		require.NoError(t, err)
		testfs.WriteFile(t, a+"/index", "index")
		require.NoError(t, writer.Close())
		dataTime, _ := readTimes(t, b+"/data")
		indexTime, _ := readTimes(t, b+"/index")
		require.Less(t, dataTime, indexTime)
	})
}

// cpio stores only these bits, and restores hard-linked files in which they are equal as one.
func TestFilesOfTwoNodesDifferInTheLowBitsOfTheirInodeNumbers(t *testing.T) {
	testfs.NewSuite(t, 2).Run("first files", func(t *testing.T, a, b string) {
		paths := map[uint32]string{}
		for index := range 200 {
			path := fmt.Sprint([]string{a, b}[index%2], "/", index)
			testfs.WriteFile(t, path, "")
			var stat unix.Stat_t
			require.NoError(t, unix.Stat(path, &stat))
			require.Empty(t, paths[uint32(stat.Ino)], "the same bits as %s", path)
			paths[uint32(stat.Ino)] = path
		}
	})
}

func TestTargetStaysOlderThanAnInputThatChangesAfterItsLastWrite(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	var violations []error
	for index := range 3 { // The periodic publication can precede the read.
		target := fmt.Sprint("target", index)
		writer := testfs.OpenFile(t, cluster.GetMount(0, target), unix.O_WRONLY|unix.O_CREAT)
		_, err := writer.WriteString("data")
		require.NoError(t, err)
		testfs.WriteFile(t, cluster.GetMount(0, "input"), target)
		_, err = os.ReadFile(cluster.GetMount(1, target))
		require.NoError(t, errors.Join(err, writer.Close()))
		targetTime, _ := readTimes(t, cluster.GetMount(1, target))
		if inputTime, _ := readTimes(t, cluster.GetMount(1, "input")); targetTime > inputTime {
			violations = append(violations, errors.New("the target is newer than its input"))
		}
	}
	knownbug.ExpectViolation(t, "W23", "newer than its input", errors.Join(violations...))
}

func TestWriteThatASnapshotHasMissedGetsALaterTime(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	writer := testfs.OpenInProcess(t, cluster.GetMount(0, "output"), unix.O_WRONLY|unix.O_CREAT)
	knownbug.ExpectViolationInAttempts(t, "W24", "precedes the snapshot", 5, func(t *testing.T) error {
		name := filepath.Base(t.Name())
		writer.Require(testfs.Call{Operation: testfs.Open, Path: cluster.GetMount(0, name), Flags: unix.O_WRONLY | unix.O_CREAT})
		writer.Require(testfs.Call{Operation: testfs.Write, Data: []byte("data")})
		start := time.Now()
		cluster.Run("snapshot", "create", name).RequireSuccess(t)
		isBuffered := time.Since(start) < 4*time.Second // The node publishes a buffer after 5 s.
		writer.Require(testfs.Call{Operation: testfs.Close})
		if _, changeTime := readTimes(t, cluster.GetMount(0, name)); isBuffered && changeTime < start.UnixNano() {
			return errors.New("the ctime precedes the snapshot that lacks the write")
		}
		return nil
	})
}
