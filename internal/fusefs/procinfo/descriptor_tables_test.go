package procinfo

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// shell is a process whose descriptors a test changes. It calls a file "$0".
type shell struct {
	t       *testing.T
	command *exec.Cmd
	input   io.Writer
	output  *bufio.Reader
	process uint32
	inode   uint64
}

func startShell(t *testing.T) *shell {
	path := t.TempDir() + "/output"
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	var status unix.Stat_t
	require.NoError(t, unix.Stat(path, &status))
	command := exec.CommandContext(t.Context(), "bash", "-c", `while read -r line; do eval "$line"; echo; done`, path)
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test has killed it.
	s := &shell{t, command, input, bufio.NewReader(output), uint32(command.Process.Pid), status.Ino}
	// Descriptors that the test process has inherited would shift the numbers that the shell allocates.
	s.runLine(`for path in /proc/$$/fd/*; do number=${path##*/}; ((number < 3)) || exec {number}>&-; done`)
	return s
}

func (s *shell) runLine(line string) {
	_, err := fmt.Fprintln(s.input, line)
	require.NoError(s.t, err)
	_, err = s.output.ReadString('\n')
	require.NoError(s.t, err)
}

func (s *shell) countDescriptors(reader *Reader) int {
	descriptors, err := reader.FindWritableDescriptors(s.process, s.inode)
	require.NoError(s.t, err)
	return len(descriptors)
}

// cacheShell returns a Reader that has cached each fdinfo file of a new shell.
func cacheShell(t *testing.T) (*Reader, *shell) {
	reader, s := &Reader{root: "/proc", isHost: true}, startShell(t)
	t.Cleanup(func() { reader.tables.closeIdleTables() })
	s.runLine("exec 5> /dev/null")
	for range uncachedScanCount + 1 {
		require.Zero(t, s.countDescriptors(reader))
	}
	require.GreaterOrEqual(t, reader.tables.infoFileCount.Load(), int64(4))
	return reader, s
}

func TestCachedTableShowsEachChangeOfADescriptor(t *testing.T) {
	reader, s := cacheShell(t)
	for _, step := range []struct {
		line          string
		expectedCount int
	}{
		{`exec 5> "$0"`, 1}, {`exec 7>&5`, 2}, {`exec 5>&-`, 1}, {`exec 7< "$0"`, 0}, {`exec 5>> "$0"`, 1},
	} {
		s.runLine(step.line)
		require.Equal(t, step.expectedCount, s.countDescriptors(reader), "after %s", step.line)
	}
}

func TestCachedTableIsNotUsedForAReusedThreadID(t *testing.T) {
	reader, earlier := cacheShell(t)
	require.NoError(t, earlier.command.Process.Kill())
	require.Error(t, earlier.command.Wait())
	later := startShell(t)
	later.runLine(`exec 5> "$0"`)
	reader.tables.idle[later.process] = reader.tables.takeTable(earlier.process)
	require.Equal(t, 1, later.countDescriptors(reader))
	require.Zero(t, reader.tables.infoFileCount.Load())
}

func TestIdleTableIsClosed(t *testing.T) {
	reader, _ := cacheShell(t)
	require.Eventually(t, func() bool { return reader.tables.infoFileCount.Load() == 0 }, time.Minute, 10*time.Millisecond)
}

func TestScanFindsDescriptorsBeyondTheLimitOfTheCache(t *testing.T) {
	reader, s := cacheShell(t)
	reader.tables.infoFileCount.Add(maxCachedInfoFiles)
	fileCount := reader.tables.infoFileCount.Load()
	s.runLine(`exec 7> "$0"`)
	require.Equal(t, 1, s.countDescriptors(reader))
	require.LessOrEqual(t, reader.tables.infoFileCount.Load(), fileCount)
}

func TestOwnTableIsNotCached(t *testing.T) {
	reader := &Reader{root: "/proc", isHost: true}
	defer reader.tables.closeIdleTables()
	for range 2 * uncachedScanCount {
		_, err := reader.FindWritableDescriptors(uint32(os.Getpid()), 0)
		require.NoError(t, err)
	}
	require.Zero(t, reader.tables.infoFileCount.Load())
}

// startLargeShell returns a Reader that has scanned a shell with the descriptors 0 to 2 and 10 to 49.
func startLargeShell(t *testing.T) (*Reader, *shell) {
	reader, s := cacheShell(t)
	s.runLine(`exec 5>&-; for i in {1..40}; do exec {number}> /dev/null; done`)
	require.Zero(t, s.countDescriptors(reader))
	return reader, s
}

func TestLikelyDescriptorsAreCurrent(t *testing.T) {
	reader, s := startLargeShell(t)
	for _, step := range []struct {
		line            string
		expectedNumbers []int
	}{
		{`exec {number}> "$0"`, []int{50}},
		{`exec 3>&50`, []int{3, 50}},
		{`exec {number}>&3 3>&-`, []int{50, 51}},
		{`exec 50> /dev/null`, []int{51}},
		{`exec 51< "$0"`, nil},
	} {
		s.runLine(step.line)
		var numbers []int
		for _, descriptor := range reader.FindLikelyDescriptors(s.process, s.inode) {
			numbers = append(numbers, descriptor.Number)
		}
		require.Equal(t, step.expectedNumbers, numbers, "after %s", step.line)
	}
}

func TestScanOmitsALongFileOnlyWhileItIsAnonymous(t *testing.T) {
	const otherInfo, outputInfo = "pos:\t0\nflags:\t02\nmnt_id:\t1\nino:\t9\n", "pos:\t0\nflags:\t01\nmnt_id:\t1\nino:\t2\n"
	reader := createFake(t, map[string]string{"7/fdinfo/3": otherInfo + strings.Repeat("tfd: 4\n", longInfoBytes), "7/fd/0": ""})
	defer reader.tables.closeIdleTables()
	linkPath := reader.root + "/7/fd/3"
	require.NoError(t, os.Symlink("anon_inode:[eventpoll]", linkPath))
	listInodes := func(mayReadLinks bool) (inodes []uint64) {
		require.NoError(t, reader.scanDescriptors(7, mayReadLinks, func(entry descriptorEntry, _ []byte) { inodes = append(inodes, entry.inode) }))
		return inodes
	}
	require.Equal(t, []uint64{9}, listInodes(true))
	require.Empty(t, listInodes(true))
	require.Equal(t, []uint64{9}, listInodes(false))
	require.Empty(t, listInodes(true))
	require.NoError(t, os.Remove(linkPath))
	require.NoError(t, os.Symlink("/anon_inode:", linkPath))
	require.NoError(t, os.WriteFile(reader.root+"/7/fdinfo/3", []byte(outputInfo), 0o600))
	require.Equal(t, []uint64{2}, listInodes(true))
}
