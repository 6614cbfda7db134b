package exec

import (
	"fmt"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/monitoring"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/libccall"
	"github.com/leasefs/leasefs/test/testfs"
)

type argument = libccall.Argument

var integer, text, output = libccall.Integer, libccall.Text, libccall.Output

const statBytes = int(unsafe.Sizeof(unix.Stat_t{}))

// fixture is a cluster whose first node serves the programs, at local. The second is at remote.
type fixture struct {
	*harness.Cluster
	t                        *testing.T
	local, remote, directory string
}

func startFixture(t *testing.T) *fixture {
	t.Helper()
	testfs.SkipUnlessRoot(t)
	testfs.SkipWithoutPrograms(t, "cc")
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	f := &fixture{Cluster: cluster, t: t, local: cluster.GetMount(0), remote: cluster.GetMount(1), directory: harness.CreateDirectory(t)}
	require.NoError(t, libccall.BuildCaller(filepath.Join(f.directory, "caller")))
	return f
}

func (f *fixture) getCommandLine(arguments ...string) []string {
	return append([]string{harness.GetBinary(f.t), "exec", "--library-dir", f.directory, "--"}, arguments...)
}

func (f *fixture) runProgram(arguments ...string) harness.Result {
	return harness.Run(f.t, f.getCommandLine(arguments...)[1:]...)
}

func (f *fixture) sumMetric(name string) (total int) {
	body, err := monitoring.Fetch(f.t.Context(), f.GetNode(0).MetricsAddress, "/metrics")
	require.NoError(f.t, err)
	for _, match := range regexp.MustCompile(`(?m)^`+name+`\S* (\S+)$`).FindAllSubmatch(body, -1) {
		value, err := strconv.ParseFloat(string(match[1]), 64)
		require.NoError(f.t, err)
		total += int(value)
	}
	return total
}

// countAnswers returns the number of calls with a whole path that the first node has not declined.
func (f *fixture) countAnswers() int {
	return f.sumMetric("leasefs_exec_calls_total") - f.sumMetric("leasefs_exec_declined_calls_total")
}

// process runs under 'leasefs exec'.
type process struct {
	*libccall.Process
	f *fixture
}

func (f *fixture) startProcess() process {
	started, err := libccall.Start(f.getCommandLine(filepath.Join(f.directory, "caller"))...)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = started.Command.Process.Kill() }) // It fails only after the exit.
	return process{started, f}
}

func (p process) callFunction(name string, arguments ...argument) libccall.Result {
	p.f.t.Helper()
	result, err := p.Call(name, arguments...)
	require.NoError(p.f.t, err)
	return result
}

func (p process) callKernel(number int, arguments ...argument) libccall.Result {
	p.f.t.Helper()
	return p.callFunction(strconv.Itoa(number), arguments...)
}

// requireSystemCall makes a call that no library can notice.
func (p process) requireSystemCall(number int, arguments ...argument) int {
	p.f.t.Helper()
	result := p.callKernel(number, arguments...)
	require.Zero(p.f.t, result.Errno, "system call %d: %v", number, result.Errno)
	return result.Value
}

func (p process) openDirectory(path string) int {
	p.f.t.Helper()
	return p.requireSystemCall(unix.SYS_OPENAT, integer(unix.AT_FDCWD), text(path), integer(unix.O_PATH))
}

func (p process) becomeUser(uid, gid int, groups ...uint32) {
	p.f.t.Helper()
	p.requireSystemCall(unix.SYS_SETGROUPS, integer(len(groups)), text(encodeWords(groups...)))
	p.requireSystemCall(unix.SYS_SETRESGID, integer(gid), integer(gid), integer(gid))
	p.requireSystemCall(unix.SYS_SETRESUID, integer(uid), integer(uid), integer(uid))
}

func encodeWords(words ...uint32) string {
	return string(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(words))), 4*len(words)))
}

// compareStat requires that the library and the kernel agree on the status of path. It returns that, with the errno.
func (p process) compareStat(directory int, path string) (unix.Stat_t, unix.Errno) {
	p.f.t.Helper()
	arguments := []argument{integer(directory), text(path), output(statBytes), integer(0)}
	actual := p.callFunction("fstatat", arguments...)
	require.Equal(p.f.t, p.callKernel(unix.SYS_NEWFSTATAT, arguments...), actual, "stat of %q", path)
	return *(*unix.Stat_t)(unsafe.Pointer(&actual.Output[0])), actual.Errno
}

// requireAnswer is compareStat for a call that the node has to answer. Any one call can meet the end of its channel.
func (p process) requireAnswer(directory int, path string) {
	p.f.t.Helper()
	answerCount := p.f.countAnswers()
	harness.WaitUntil(p.f.t, fmt.Sprintf("an answer for %q", path), func() bool {
		for range 100 {
			p.compareStat(directory, path)
		}
		return p.f.countAnswers() > answerCount
	})
}

func (p process) requireErrno(expected unix.Errno, directory int, path string) {
	p.f.t.Helper()
	for range 3 { // The first call can end a channel, and the second starts another.
		_, actual := p.compareStat(directory, path)
		require.Equal(p.f.t, expected, actual, "stat of %q", path)
	}
}
