package fusefs

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"runtime"
	"strconv"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// yieldsBeforeSleep is how often readSystemCall yields the CPU to a thread before it polls on a timer.
	yieldsBeforeSleep = 16
	threadPoll        = 100 * time.Microsecond

	// shortRunTime is far more CPU time than a thread needs to block after it has queued its last request.
	shortRunTime     = time.Millisecond
	unlimitedRunTime = time.Duration(math.MaxInt64)
)

type threadState int

const (
	// callUnknown means that the thread is hidden, has exited, or has blocked outside a system call.
	callUnknown threadState = iota
	blockedInCall
	stillRunning
)

// systemCall is the call in which a thread waits for a reply. It has what FUSE leaves out of a request.
type systemCall struct {
	thread    uint32
	number    uint64
	arguments [6]uint64
}

// readSystemCall returns the call of a thread that waits for a reply. It reports false if the
// thread is outside this process's PID namespace, or may not be traced by it.
func readSystemCall(ctx context.Context, thread uint32) (systemCall, bool) {
	call, state := pollSystemCall(ctx, thread, unlimitedRunTime)
	return call, state == blockedInCall
}

// pollSystemCall is readSystemCall for a request whose thread need not wait for the reply, so the result can be
// a later call. It gives up once the thread has used maxRunTime of CPU time.
func pollSystemCall(ctx context.Context, thread uint32, maxRunTime time.Duration) (systemCall, threadState) {
	if thread == 0 {
		warnOfHiddenCaller()
		return systemCall{}, callUnknown
	}
	var line [256]byte
	meter := runTimeMeter{thread: thread}
	for attempt := 0; ; attempt++ {
		// The run time is read first, because it also advances when the thread blocks.
		isLastAttempt := attempt > yieldsBeforeSleep && maxRunTime != unlimitedRunTime && meter.measure() > maxRunTime
		length, err := threadFiles[thread%uint32(len(threadFiles))].read(thread, line[:])
		switch {
		case errors.Is(err, os.ErrPermission):
			warnOfHiddenCaller()
			return systemCall{}, callUnknown
		case err != nil:
			return systemCall{}, callUnknown
		case !bytes.HasPrefix(line[:length], []byte("running")):
			return parseSystemCall(thread, line[:length])
		case isLastAttempt:
			return systemCall{}, stillRunning
		case attempt < yieldsBeforeSleep: // The thread has queued its request, but has not blocked yet.
			_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
		case wait.Sleep(ctx, threadPoll) != nil:
			return systemCall{}, callUnknown
		}
	}
}

var warnOfHiddenCaller = sync.OnceFunc(func() {
	slog.Warn("cannot read a caller's system call from /proc, so some of its calls are not coherent; " +
		"run the node as root in the host's PID namespace, and see docs/consistency.md")
})

// threadFile keeps /proc/TID/syscall of one thread open, because an open costs more than a read.
type threadFile struct {
	mutex sync.Mutex
	// thread is 0 if descriptor is not open.
	thread     uint32
	descriptor int
}

var threadFiles [61]threadFile

func (f *threadFile) read(thread uint32, line []byte) (int, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.thread == thread {
		// This fails if the descriptor belongs to an earlier thread with the same id.
		if length, err := f.readFromStart(line); err == nil {
			return length, nil
		}
	}
	descriptor, err := unix.Open(fmt.Sprintf("/proc/%d/syscall", thread), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	if f.thread != 0 {
		_ = unix.Close(f.descriptor)
	}
	f.thread, f.descriptor = thread, descriptor
	return f.readFromStart(line)
}

// readFromStart makes a raw system call, for the reason that package rawio gives.
func (f *threadFile) readFromStart(line []byte) (int, error) {
	length, _, errno := unix.RawSyscall6(unix.SYS_PREAD64, uintptr(f.descriptor), uintptr(unsafe.Pointer(&line[0])), uintptr(len(line)), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(length), nil
}

func parseSystemCall(thread uint32, line []byte) (systemCall, threadState) {
	var values [9]uint64 // The number, six arguments, the stack pointer and the program counter.
	fields := bytes.Fields(line)
	if len(fields) < len(values) {
		return systemCall{}, callUnknown
	}
	for index := range values {
		var err error
		if values[index], err = strconv.ParseUint(string(fields[index]), 0, 64); err != nil {
			return systemCall{}, callUnknown
		}
	}
	// A worker of io_uring has no user stack, and the other registers of the thread that started it.
	if values[7] == 0 {
		return systemCall{}, callUnknown
	}
	return systemCall{thread, values[0], [6]uint64(values[1:])}, blockedInCall
}

// isRemoval reports whether the call is a rename, an rmdir or an unlink.
func (c systemCall) isRemoval() bool {
	const amd64Rename, amd64Rmdir, amd64Unlink = 82, 84, 87
	switch c.number {
	case unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2, unix.SYS_UNLINKAT:
		return true
	case amd64Rename, amd64Rmdir, amd64Unlink:
		return runtime.GOARCH == "amd64"
	}
	return false
}

func (c systemCall) isSplice() bool {
	return c.number == unix.SYS_SENDFILE || c.number == unix.SYS_SPLICE || c.number == unix.SYS_COPY_FILE_RANGE
}

// getDescriptor returns the descriptor that a read or splice reads, or that a write writes.
func (c systemCall) getDescriptor() uint64 {
	if c.number == unix.SYS_SENDFILE {
		return c.arguments[1]
	}
	return c.arguments[0]
}
