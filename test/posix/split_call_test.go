package posix

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/uring"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestRingReadsIntoManyBuffersEndWithTheFile(t *testing.T) {
	t.Parallel()
	suite := testfs.NewSuite(t, 2)
	for _, testCase := range []struct{ bufferBytes, fileBytes int }{{512, 1000}, {512, 128 * kib}, {512, 200_000}, {4096, 1000}, {4096, 1_500_000}} {
		suite.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T, a, _ string) {
			expected := testfs.GenerateBytes(1, testCase.fileBytes)
			testfs.WriteFile(t, a+"/f", expected)
			entry, buffers := describeVectorRead(t, a+"/f", testCase.bufferBytes)
			registeredEntryMutex.RLock()
			defer registeredEntryMutex.RUnlock()
			ring := requireRing(t)
			for _, variant := range []uring.Entry{{}, {EntryFlags: forceWorker}, {}, {Offset: 7}, {Offset: uring.CurrentPosition}} {
				entry.EntryFlags, entry.Offset = variant.EntryFlags, variant.Offset
				length, err := ring.Run(entry, nil)
				require.NoError(t, err)
				testfs.RequireBytes(t, expected[max(int64(entry.Offset), 0):], slices.Concat(buffers...)[:length], fmt.Sprintf("%+v", variant))
			}
		})
	}
}

func TestOverlappingLargeWritesDoNotInterleave(t *testing.T) {
	t.Parallel()
	suite := testfs.NewSuite(t, 2)
	for name, testCase := range map[string]struct {
		flags, bufferCount, bufferBytes int
		// submit is nil for pwritev.
		submit func(transfer) (int, error)
	}{
		"one buffer": {0, 1, 16*mib + 1, nil}, "O_DSYNC": {unix.O_DSYNC, 1, 4 * mib, nil}, "O_DIRECT": {unix.O_DIRECT, 1, 16 * mib, nil},
		"small buffers": {unix.O_DSYNC, 1024, 3, nil}, "io_submit": {unix.O_DSYNC, 1, 4 * mib, transferByAIO}, "io_submit of small buffers": {unix.O_DSYNC, 1024, 3, transferByAIO},
		"io_uring": {unix.O_DSYNC, 1, 4 * mib, transferByRing}, "io_uring of small buffers": {unix.O_DSYNC, 1024, 3, transferByRing},
	} {
		suite.RunOnAllMounts(name, func(t *testing.T, directories []string) {
			testfs.WriteFile(t, directories[0]+"/f", "")
			for range 6 {
				files := []*os.File{}
				for _, directory := range directories {
					files = append(files, testfs.OpenFile(t, directory+"/f", unix.O_WRONLY|testCase.flags))
				}
				testfs.RunConcurrently(t, len(files), func(index int) error {
					if testCase.submit != nil {
						write := describeVectorWrite(t, files[index], testCase.bufferCount, testCase.bufferBytes)
						copy(write.buffer, bytes.Repeat([]byte{byte(index)}, len(write.buffer)))
						return errors.Join(ignoreLength(repeatAfterRefusal(testCase.submit)(write)), files[index].Close())
					}
					buffers := slices.Repeat([][]byte{bytes.Repeat([]byte{byte(index)}, testCase.bufferBytes)}, testCase.bufferCount)
					_, err := unix.Pwritev(int(files[index].Fd()), buffers, 0)
					return errors.Join(err, files[index].Close())
				})
				content, err := os.ReadFile(directories[0] + "/f")
				require.NoError(t, err)
				require.Len(t, content, testCase.bufferCount*testCase.bufferBytes)
				count := bytes.Count(content, content[:1])
				require.Equal(t, len(content), count, "bytes of the first writer")
			}
		})
	}
}

// The other node is a subscriber, whose refresh first publishes its own appends.
func TestSynchronousLargeAppendBesideSharedAppends(t *testing.T) {
	t.Parallel()
	suite := testfs.NewSuite(t, 2)
	suite.Run("O_SYNC", func(t *testing.T, a, b string) {
		files, record := openSharedAppenders(t, a, b), bytes.Repeat([]byte("L"), 3*mib)
		synchronous := testfs.OpenFile(t, a+"/f", unix.O_WRONLY|unix.O_APPEND|unix.O_SYNC)
		testfs.RepeatDuring(t, func() error {
			_, firstErr := files[0].WriteString("a")
			_, secondErr := files[1].WriteString("b")
			time.Sleep(time.Millisecond)
			return errors.Join(firstErr, secondErr)
		}, func() error {
			for range 5 {
				time.Sleep(100 * time.Millisecond) // The small appends start shared append mode again.
				if length, err := unix.Write(int(synchronous.Fd()), record); err != nil || length != len(record) {
					return errors.Join(err, fmt.Errorf("appended %d of %d bytes", length, len(record)))
				}
			}
			return nil
		})
		content, err := os.ReadFile(b + "/f")
		require.NoError(t, err)
		require.Equal(t, 5, bytes.Count(content, record))
	})
}

// The append's last page is a mapping of a file whose writer has died, so its fault waits for the fence.
func TestAppendThatWaitsForADeadNodeStaysWhole(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{Nodes: 3, Replicas: 1})
	testfs.WriteFile(t, cluster.GetMount(2, "source"), make([]byte, 4*kib))
	testfs.WriteFile(t, cluster.GetMount(0, "log"), "")
	mapping, err := unix.Mmap(int(testfs.OpenFile(t, cluster.GetMount(0, "source"), unix.O_RDONLY).Fd()), 0, 4*kib, unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapping)) }()
	large := testfs.OpenFile(t, cluster.GetMount(0, "log"), unix.O_WRONLY|unix.O_APPEND)
	small := testfs.OpenFile(t, cluster.GetMount(1, "log"), unix.O_WRONLY|unix.O_APPEND)
	testfs.WriteAt(t, testfs.OpenFile(t, cluster.GetMount(2, "source"), unix.O_WRONLY), 0, "\x00")
	cluster.GetNode(2).Kill()
	var length int
	testfs.RunConcurrently(t, 2, func(index int) (err error) {
		if index == 0 {
			length, err = unix.Writev(int(large.Fd()), [][]byte{make([]byte, 2*mib), mapping})
		} else {
			time.Sleep(200 * time.Millisecond)
			_, err = small.WriteString("b")
		}
		return err
	})
	require.Equal(t, 2*mib+len(mapping), length)
}

// crossedWriterSource writes zeros and then a mapping of the other writer's file in one call. Threads would share an mmap lock.
var crossedWriterSource = fmt.Sprintf(`my ($index, $length, $barrier_directory, $directory) = @ARGV; my $other_index = 1 - $index;
sysopen(my $input, "$directory/$other_index", 0) or die "open: $!";
sysopen(my $output, "$directory/$index", %d) or die "open: $!";
my ($zeros, $address) = ("\0" x $length, syscall(%d, 0, 0 + $length, 1, 1, fileno $input, 0));
my $vector = pack("PQQQ", $zeros, $length, $address, $length);
mkdir "$barrier_directory/$index";
select(undef, undef, undef, 0.001) until -e "$barrier_directory/$other_index";
my $written_bytes = syscall(%d, fileno $output, $vector, 2, 0 + $length, 0);
$written_bytes == 2 * $length or die "pwritev returned $written_bytes";`, unix.O_WRONLY|unix.O_DSYNC, unix.SYS_MMAP, unix.SYS_PWRITEV)

func TestLargeWritesAreNotCutWithoutAnotherWriter(t *testing.T) {
	t.Parallel()
	suite := testfs.NewSuite(t, 2)
	suite.RunWithTimeout("beside the local removal of hard links", func(t *testing.T, a, _ string) {
		const linkCount, bufferCount = 100, 1024
		file := testfs.OpenFile(t, a+"/f", unix.O_CREAT|unix.O_WRONLY)
		require.NoError(t, repeatCall(linkCount, func(index int) error { return os.Link(a+"/f", fmt.Sprint(a, "/", index)) }))
		runBesideLoad(t, func() error {
			return repeatCall(linkCount, func(index int) error { return os.Remove(fmt.Sprint(a, "/", index)) })
		}, func() error {
			if length, err := unix.Pwritev(int(file.Fd()), slices.Repeat([][]byte{[]byte("x")}, bufferCount), 0); length != bufferCount {
				return errors.Join(err, fmt.Errorf("wrote %d of %d bytes", length, bufferCount))
			}
			return nil
		})
	})
	suite.RunWithTimeout("from mappings of each other's file", func(t *testing.T, a, b string) {
		testfs.SkipWithoutPrograms(t, "perl")
		const length = 4 * mib
		testfs.WriteFile(t, a+"/0", testfs.GenerateBytes(0, length))
		testfs.WriteFile(t, a+"/1", testfs.GenerateBytes(1, length))
		start, barrierDirectory := time.Now(), t.TempDir()
		testfs.RunConcurrently(t, 2, func(index int) error {
			command := exec.CommandContext(t.Context(), "perl", "-e", crossedWriterSource, fmt.Sprint(index), fmt.Sprint(length), barrierDirectory, []string{a, b}[index])
			if output, err := command.CombinedOutput(); err != nil {
				return fmt.Errorf("%w: %s", err, output)
			}
			return nil
		})
		require.Less(t, time.Since(start), 19*time.Second, "only the timeout of 20 s ended the deadlock")
		testfs.RequireContent(t, b+"/0", slices.Concat(testfs.GenerateBytes(0, length), make([]byte, length), testfs.GenerateBytes(1, length)))
	})
}
