package exec

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/libccall"
	"github.com/leasefs/leasefs/test/testfs"
)

func (f *fixture) buildProgram(name string) string {
	path := filepath.Join(f.directory, name)
	require.NoError(f.t, libccall.BuildProgram(path, testfs.ReadText(f.t, "testdata/"+name+".c")))
	return path
}

func TestThreadsSignalHandlersAndForksGetTheirOwnAnswers(t *testing.T) {
	f := startFixture(t)
	for size := range 10 {
		testfs.WriteFile(t, filepath.Join(f.remote, fmt.Sprint(size)), make([]byte, size))
	}
	f.runProgram(f.buildProgram("concurrent_calls"), f.local, "2").RequireSuccess(t)
	require.Greater(t, f.countAnswers(), 100)
}

func TestStatSeesEachCloseAcrossReloads(t *testing.T) {
	f := startFixture(t)
	testfs.MakeDirectory(t, f.remote+"/directory")
	testfs.WriteFile(t, f.remote+"/directory/file", "")
	program, results := f.buildProgram("follow_size"), make(chan harness.Result, 1)
	go func() { results <- f.runProgram(program, f.remote+"/directory/file", f.local+"/directory/file", "200") }()
	for node := f.GetNode(0); len(results) == 0; node = node.Reload(f.local) {
		harness.WaitUntil(t, "answers of the node's present process", func() bool { return f.countAnswers() > 1000 || len(results) > 0 })
		time.Sleep(time.Second)
	}
	(<-results).RequireSuccess(t)
}

// startCachedStat returns once the node has had reason and time to lock the file.
func (f *fixture) startCachedStat(name string) process {
	p := f.startProcess()
	for range 10 {
		p.requireAnswer(unix.AT_FDCWD, filepath.Join(f.local, name))
	}
	return p
}

func (p process) startStat(path string) <-chan libccall.Result {
	results := make(chan libccall.Result, 1)
	go func() {
		result, _ := p.Call("stat", text(path), output(statBytes)) // A killed process gives no output.
		results <- result
	}()
	return results
}

func TestStatOnAFencedNodeIsNotStale(t *testing.T) {
	f := startFixture(t)
	testfs.WriteFile(t, f.remote+"/file", "old")
	p := f.startCachedStat("file")
	f.GetNode(0).Pause()
	require.NoError(t, os.Remove(f.remote+"/file"))
	require.NoError(t, os.Chown(f.remote, 1, 1)) // This waits for all members.
	results := p.startStat(f.local + "/file")
	time.Sleep(100 * time.Millisecond)
	require.Empty(t, results)
	f.GetNode(0).Resume()
	require.Contains(t, []unix.Errno{unix.EIO, unix.ENOENT}, (<-results).Errno)
	testfs.WaitForService(t, f.local)
	p.requireAnswer(unix.AT_FDCWD, f.local+"/file")
}

func TestStatBlocksWithoutQuorumAndFailsWithoutNode(t *testing.T) {
	f := startFixture(t)
	testfs.WriteFile(t, f.remote+"/file", "data")
	p, killed := f.startCachedStat("file"), f.startCachedStat("file")
	f.GetReplica(0).Pause()
	time.Sleep(membership.ValidityWindow + 100*time.Millisecond)
	results, killedResults := p.startStat(f.local+"/file"), killed.startStat(f.local+"/file")
	time.Sleep(200 * time.Millisecond)
	require.NoError(t, killed.Command.Process.Signal(unix.SIGTERM))
	require.Empty(t, (<-killedResults).Output, "the process must exit without a quorum")
	time.Sleep(1500 * time.Millisecond) // The channel ends meanwhile.
	require.Empty(t, results)
	f.GetReplica(0).Resume()
	require.Contains(t, []unix.Errno{0, unix.EIO}, (<-results).Errno)
	testfs.WaitForService(t, f.local)

	p.requireAnswer(unix.AT_FDCWD, f.local+"/file")
	f.GetNode(0).Kill()
	require.Contains(t, []unix.Errno{unix.ENOTCONN, unix.ECONNABORTED}, (<-p.startStat(f.local + "/file")).Errno)
	f.Up()
	p.requireAnswer(p.openDirectory(f.local), "file")
}

func TestStatOfMappedAndIncompleteFiles(t *testing.T) {
	f := startFixture(t)
	p := f.startProcess()
	for _, mount := range []string{f.local, f.remote} {
		testfs.WriteFile(t, mount+"/mapped", "data")
		p.requireAnswer(unix.AT_FDCWD, f.local+"/mapped")
		writer := testfs.OpenInProcess(t, mount+"/mapped", os.O_RDWR)
		writer.Require(testfs.Call{Operation: testfs.Store, Data: []byte("DATA")})
		answerCount := f.countAnswers()
		if p.requireErrno(0, unix.AT_FDCWD, f.local+"/mapped"); mount == f.local {
			require.Equal(t, answerCount, f.countAnswers(), "the kernel must see each stat of an open file")
		}
		writer.Kill()
	}

	writer := testfs.OpenInProcess(t, f.remote+"/output", os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
	writer.Require(testfs.Call{Operation: testfs.Write, Data: []byte("partial")})
	f.GetNode(1).Kill()
	f.Up()
	require.ErrorIs(t, testfs.TryOpen(f.local+"/output", os.O_RDONLY), unix.EIO)
	p.requireAnswer(unix.AT_FDCWD, f.local+"/mapped")
	status, _ := p.compareStat(unix.AT_FDCWD, f.local+"/output")
	require.EqualValues(t, 1, status.Size, "the unreadable byte")
}
