package testfs

import (
	"encoding/gob"
	"errors"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// Operation is a system call that a Process makes.
type Operation int

// All operations act on the descriptor of the last Open, except Open, Mkdir and Stat.
const (
	Open  Operation = iota // Path, Flags
	Write                  // Data
	Read                   // the whole file, by pread
	Fsync
	Close
	Flock    // Flags
	Fcntl    // Flags is the command, Lock its argument
	Mkdir    // Path
	Stat     // Path
	Sendfile // the whole file
	Store    // Data, to the start of a shared mapping that the first Store creates and that stays mapped
)

// Call is one Operation with its arguments.
type Call struct {
	Operation Operation
	Path      string
	Flags     int
	Data      []byte
	Lock      unix.Flock_t
}

// Result is the outcome of a Call.
type Result struct {
	Errno unix.Errno
	Data  []byte
	Lock  unix.Flock_t
}

// Process is a child process that makes system calls for a test, one at a time.
//
// A test needs one to have a second lock owner, to kill a caller, and to hold buffered writes: every
// fork of the test process closes a duplicate of each of its descriptors, which publishes the data.
type Process struct {
	t       testing.TB
	command *exec.Cmd
	calls   *gob.Encoder
	results chan Result // closed when the child has exited
}

const childVariable = "LEASEFS_TEST_SYSCALL_CHILD"

func init() {
	if os.Getenv(childVariable) != "" {
		serveCalls()
		os.Exit(0)
	}
}

// StartProcess starts a Process, which is killed when the test ends.
func StartProcess(t testing.TB) *Process {
	t.Helper()
	executable, err := os.Executable()
	require.NoError(t, err)
	command := exec.Command(executable)
	command.Env = append(os.Environ(), childVariable+"=1")
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	process := &Process{t: t, command: command, calls: gob.NewEncoder(input), results: make(chan Result, 1)}
	go func() {
		defer close(process.results)
		for decoder := gob.NewDecoder(output); ; {
			var result Result
			if decoder.Decode(&result) != nil {
				_ = command.Wait() // The child normally ends by SIGKILL.
				return
			}
			process.results <- result
		}
	}()
	// The cleanup does not wait, because the exit blocks while a failed test has left a node paused.
	t.Cleanup(func() { _ = command.Process.Kill() })
	return process
}

// OpenInProcess starts a Process and opens path in it.
func OpenInProcess(t testing.TB, path string, flags int) *Process {
	t.Helper()
	process := StartProcess(t)
	process.Require(Call{Operation: Open, Path: path, Flags: flags})
	return process
}

// Start begins call and does not wait for its result.
func (p *Process) Start(call Call) {
	p.t.Helper()
	require.NoError(p.t, p.calls.Encode(call))
}

// PollResult waits up to timeout for the started call, and reports whether it returned.
func (p *Process) PollResult(timeout time.Duration) (Result, bool) {
	p.t.Helper()
	select {
	case result, running := <-p.results:
		require.True(p.t, running, "the child process exited during a call")
		return result, true
	case <-time.After(timeout):
		return Result{}, false
	}
}

// WaitResult returns the result of the started call.
func (p *Process) WaitResult() Result {
	p.t.Helper()
	result, returned := p.PollResult(Timeout)
	require.True(p.t, returned, "the call did not return within %v", Timeout)
	return result
}

// RequireBlocked checks that the started call does not return within duration.
func (p *Process) RequireBlocked(duration time.Duration) {
	p.t.Helper()
	result, returned := p.PollResult(duration)
	require.False(p.t, returned, "expected the call to block, but it returned errno %d", result.Errno)
}

// Run makes call and returns its result.
func (p *Process) Run(call Call) Result {
	p.t.Helper()
	p.Start(call)
	return p.WaitResult()
}

// TryRun makes a call that a signal can end, and reports whether it has succeeded.
func (p *Process) TryRun(call Call) bool {
	p.t.Helper()
	p.Start(call)
	select {
	case result, running := <-p.results:
		return running && result.Errno == 0
	case <-time.After(Timeout):
		p.t.Fatalf("the call did not return within %v", Timeout)
		return false
	}
}

// Require makes call and requires success.
func (p *Process) Require(call Call) Result {
	p.t.Helper()
	return p.RequireErrno(0, call)
}

// RequireErrno makes call and requires the errno expected.
func (p *Process) RequireErrno(expected unix.Errno, call Call) Result {
	p.t.Helper()
	result := p.Run(call)
	require.Equal(p.t, expected, result.Errno, "operation %d: %v", call.Operation, result.Errno)
	return result
}

// FillCache repeats call until the node has had reason and time to lock and cache its result.
func (p *Process) FillCache(call Call) {
	p.t.Helper()
	for range 20 {
		p.Require(call)
		time.Sleep(10 * time.Millisecond)
	}
}

// Kill sends SIGKILL and requires that the process exits, also in the middle of a call.
func (p *Process) Kill() {
	p.t.Helper()
	_ = p.command.Process.Kill() // It fails only if the process has exited.
	for deadline := time.After(Timeout); ; {
		select {
		case _, running := <-p.results:
			if !running {
				return
			}
		case <-deadline:
			p.t.Fatalf("process %d is still running %v after SIGKILL", p.command.Process.Pid, Timeout)
		}
	}
}

func serveCalls() {
	calls, results := gob.NewDecoder(os.Stdin), gob.NewEncoder(os.Stdout)
	var child callExecutor
	for {
		var call Call
		if calls.Decode(&call) != nil {
			return
		}
		var result Result
		if err := child.execute(call, &result); err != nil && !errors.As(err, &result.Errno) {
			panic(err)
		}
		if results.Encode(result) != nil {
			return
		}
	}
}

type callExecutor struct {
	file    *os.File
	mapping []byte
	// earlierFiles keeps a garbage collection from closing the files of earlier Open calls, which would release their locks.
	earlierFiles []*os.File
}

func (e *callExecutor) execute(call Call, result *Result) (err error) {
	switch call.Operation {
	case Open:
		e.earlierFiles = append(e.earlierFiles, e.file)
		e.file, err = os.OpenFile(call.Path, call.Flags, 0o644)
	case Write:
		_, err = e.file.Write(call.Data)
	case Read:
		result.Data, err = ReadDescriptor(e.file)
	case Sendfile:
		result.Data, err = ReadBySendfile(e.file, 0)
	case Store:
		if e.mapping == nil {
			e.mapping, err = unix.Mmap(int(e.file.Fd()), 0, len(call.Data), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		}
		copy(e.mapping, call.Data)
	case Fsync:
		err = e.file.Sync()
	case Close:
		err = e.file.Close()
	case Flock:
		err = unix.Flock(int(e.file.Fd()), call.Flags)
	case Fcntl:
		result.Lock = call.Lock
		err = unix.FcntlFlock(e.file.Fd(), call.Flags, &result.Lock)
	case Mkdir:
		err = unix.Mkdir(call.Path, 0o755)
	case Stat:
		err = unix.Stat(call.Path, new(unix.Stat_t))
	}
	return err
}
