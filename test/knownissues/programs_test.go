package knownissues

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

// checkOutput returns the output of script as an error, unless it is expected.
func checkOutput(shell *testfs.Interpreter, script, expected string) error {
	if output := shell.Execute(script); output != expected {
		return errors.New(output)
	}
	return nil
}

// startExecShell returns a shell in an empty directory, in which run_exec is 'leasefs exec'.
func startExecShell(t *testing.T) *testfs.Interpreter {
	testfs.SkipWithoutPrograms(t, "cc")
	shell := testfs.StartShell(t, harness.GetBinary(t), harness.CreateDirectory(t))
	require.Empty(t, shell.Execute(`binary=$1; cd "$2"; run_exec() { "$binary" exec --config= --library-dir "$PWD/library" -- "$@"; }; run_exec true`))
	return shell
}

func TestExecKeepsIgnoredSignals(t *testing.T) {
	t.Parallel()
	shell := startExecShell(t)
	require.Empty(t, shell.Execute(`trap "" PIPE; sh -c 'kill -PIPE $$'`))
	knownbug.ExpectViolation(t, "E339", "^status 141$", checkOutput(shell, `run_exec sh -c 'kill -PIPE $$'; echo status $?`, "status 0"))
}

func TestExecStartsScriptsAndSanitizedPrograms(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "gcc")
	shell := startExecShell(t)
	require.Empty(t, shell.Execute(`echo true > script; chmod +x script; env ./script
		gcc -fsanitize=address -o sanitized -x c - <<< 'int main(void) { return 0; }'`))
	knownbug.ExpectViolation(t, "E340", "exec format error", checkOutput(shell, `run_exec ./script`, ""))
	knownbug.ExpectViolation(t, "E340", "ASan runtime does not come first", checkOutput(shell, `run_exec ./sanitized`, ""))
}

func TestFirstAppendOfATracedProcessSucceeds(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "perl")
	c := startCluster(t, 2)
	shell := testfs.StartShell(t, c.GetMount(0, "log"))
	require.Empty(t, shell.Execute(`exec 3> "$1"; perl -MFcntl -e 'fcntl STDOUT, F_SETFL, O_APPEND or die' >&3`))
	runtime.LockOSThread() // This thread is the tracer, and ends with the test.
	require.NoError(t, unix.PtraceSeize(shell.GetPID()))
	testfs.Append(t, c.GetMount(1, "log"), "remote\n")
	knownbug.ExpectViolation(t, "E335", "Interrupted system call", checkOutput(shell, `echo local >&3`, ""))
}

func TestBindMountOfAFileSurvivesItsReplacement(t *testing.T) {
	t.Parallel()
	c, boundPath := startCluster(t, 1), t.TempDir()+"/bound"
	testfs.RunScript(t, c.GetMount(0), `echo old > reference; echo new > next; touch "$1"`, boundPath)
	require.NoError(t, unix.Mount(c.GetMount(0, "reference"), boundPath, "", unix.MS_BIND, ""))
	defer func() { require.NoError(t, unix.Unmount(boundPath, unix.MNT_DETACH)) }()
	require.NoError(t, os.Rename(c.GetMount(0, "next"), c.GetMount(0, "reference")))
	var violation error
	for attempt := 0; attempt < maxAttemptCount && violation == nil; attempt++ {
		time.Sleep(8 * time.Second)
		violation = checkContent(boundPath, "old\n")
	}
	knownbug.ExpectViolation(t, "E336", "stale file handle", violation)
}

func TestCoreDumpDuringAWriteIsComplete(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "perl")
	if pattern := testfs.ReadText(t, "/proc/sys/kernel/core_pattern"); strings.ContainsAny(pattern, "/|@") {
		t.Skipf("kernel.core_pattern is %q, expected a file name", pattern)
	}
	knownbug.ExpectViolationInAttempts(t, "E338", "the core file has [01] bytes", maxAttemptCount, func(t *testing.T) error {
		directory := testfs.MakeDirectory(t, startCluster(t, 1).GetMount(0, "job"))
		testfs.StartShell(t, directory).Execute(`cd "$1"; ulimit -c unlimited
			perl -e 'pipe my $reader, my $writer; syswrite $writer, "x" x 20 while 1' &
			sleep 2; kill -ABRT $!; wait`)
		names := testfs.ListNames(t, directory)
		require.Len(t, names, 1)
		if size := testfs.GetStat(t, directory+"/"+names[0]).Size; size < 64*testfs.KiB {
			return fmt.Errorf("the core file has %d bytes", size)
		}
		return nil
	})
}

func TestImportKeepsAccessTimes(t *testing.T) {
	t.Parallel()
	c, source := startCluster(t, 1), harness.CreateDirectory(t)
	expected := time.Date(2020, time.January, 1, 0, 0, 0, 0, time.UTC)
	testfs.WriteFile(t, source+"/file", "content")
	require.NoError(t, os.Chtimes(source+"/file", expected, expected.Add(-time.Hour)))
	testfs.RunScript(t, c.GetMount(0), `"$1" list "$2" lists; "$1" copy "$2" lists imported; "$1" finish "$2" lists imported`,
		harness.GetModuleRoot(t)+"/packaging/examples/import-tree", source)
	var violation error
	if actual := time.Unix(testfs.GetStat(t, c.GetMount(0, "imported", "file")).Atim.Sec, 0); !actual.Equal(expected) {
		violation = fmt.Errorf("the access time is %v, expected %v", actual, expected)
	}
	knownbug.ExpectViolation(t, "W302", "the access time is", violation)
}

func TestFullSharedMemoryFailsNoOpen(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "unshare", "perl")
	c, mount := startCluster(t, 1), harness.CreateDirectory(t)
	// The node and its job have a /dev/shm of their own.
	node := harness.StartProgram(t, nil, "unshare", "--mount", "sh", "-ec", `mount -t tmpfs -o size=8M none /dev/shm; exec "$@"`,
		"sh", harness.GetBinary(t), "mount", mount, "--dir", c.Directory)
	harness.WaitUntil(t, "the node serves", func() bool { return strings.Contains(node.ReadLog(), "msg=serving") })
	job := testfs.StartShell(t, fmt.Sprint(node.PID), mount)
	require.Empty(t, job.Execute(`exec nsenter --mount --target "$1" bash -s -- "$@"`))
	require.Equal(t, "8388608", job.Execute(`echo $(($(stat -f -c '%b * %S' /dev/shm)))`))
	require.Contains(t, job.Execute(`cd "$2"; touch file; ulimit -n 2000; head -c 9M /dev/zero > /dev/shm/input`), "No space left on device")
	violation := checkOutput(job, `perl -e 'open $files[$_], "<", "file" or die $! for 1..1500'`, "")
	job.Kill()
	node.Terminate()
	knownbug.ExpectViolation(t, "E325", "Too many open files in system", violation)
}
