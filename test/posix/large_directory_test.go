package posix

import (
	"flag"
	"fmt"
	"io"
	"os"
	"regexp"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/admin/headless"
	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

var directoryEntryCount = flag.Int("directory-entries", 0, "number of names in TestLargeDirectory, which 0 skips")

func TestLargeDirectory(t *testing.T) {
	if *directoryEntryCount == 0 {
		t.Skip("the flag -directory-entries is not set")
	}
	const memoryLimit = 128 * mib
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1, Env: []string{fmt.Sprint("LEASEFS_MEMORY_LIMIT=", memoryLimit)}})
	path := testfs.MakeDirectory(t, cluster.GetMount(0, "large"))
	formatName := func(index int) string { return fmt.Sprintf("file-%010d", index) }
	measure := func(description string, step func()) {
		start := time.Now()
		step()
		t.Logf("%s: %v; the node's peak memory is %d MiB", description, time.Since(start), readPeakMemory(t, cluster.GetNode(0).PID)/mib)
	}
	measure("create without FUSE", func() { createWithoutFUSE(t, cluster, testfs.GetStat(t, path).Ino, formatName) })

	directory := testfs.OpenFile(t, path, unix.O_DIRECTORY)
	middle, middleOffset := *directoryEntryCount/2, int64(0)
	measure("list", func() {
		index := -2 // The dot entries come first.
		for page := readEntryPage(t, directory); len(page) > 0; page = readEntryPage(t, directory) {
			for _, entry := range page {
				if index >= 0 && entry.name != formatName(index) {
					t.Fatalf("entry %d is %q", index, entry.name)
				}
				if index++; index == middle {
					middleOffset = entry.nextOffset
				}
			}
		}
		require.Equal(t, *directoryEntryCount, index)
	})
	measure("seekdir to the middle", func() {
		requireSeek(t, directory, middleOffset, io.SeekStart, middleOffset)
		require.Equal(t, formatName(middle), readEntryPage(t, directory)[0].name)
	})
	measure("1,000 renames", func() {
		for step := range 1000 {
			name := path + "/" + formatName(step*(*directoryEntryCount/1000))
			require.NoError(t, unix.Rename(name, name+".renamed"))
		}
	})
	measure("rmdir", func() { require.ErrorIs(t, unix.Rmdir(path), unix.ENOTEMPTY) })
	require.Less(t, readPeakMemory(t, cluster.GetNode(0).PID), memoryLimit)
	measure("fsck", func() { cluster.Fsck() })
}

func createWithoutFUSE(t *testing.T, cluster *harness.Cluster, parent uint64, formatName func(index int) string) {
	const memberCount, workersPerMember = 4, 400
	device, err := disk.Open(cluster.GetState().Disk)
	require.NoError(t, err)
	defer device.Close()
	members := make([]*headless.Node, memberCount)
	for index := range members {
		store := kv.Config{Endpoints: cluster.GetState().Endpoints, Volume: kv.DefaultVolume}
		members[index], err = headless.Join(t.Context(), store, device, fence.Config{NodeName: "test"})
		require.NoError(t, err)
		defer func() { require.NoError(t, members[index].Leave()) }()
	}
	var startedCount atomic.Int64
	testfs.RunConcurrently(t, memberCount*workersPerMember, func(worker int) (err error) {
		for index := int(startedCount.Add(1) - 1); index < *directoryEntryCount && err == nil; index = int(startedCount.Add(1) - 1) {
			_, err = members[worker%memberCount].CreateFile(t.Context(), parent, formatName(index), nil)
		}
		return err
	})
}

func readPeakMemory(t *testing.T, pid int) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	require.NoError(t, err)
	kibibytes, err := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))
	require.NoError(t, err)
	return kibibytes * kib
}
