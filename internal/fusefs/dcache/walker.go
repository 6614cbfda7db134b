package dcache

import (
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/childcall"
	"github.com/leasefs/leasefs/internal/rawio"
)

// maxMessageBytes is PIPE_BUF, up to which the kernel keeps a write to a pipe whole.
const maxMessageBytes = 4096

type walkHeader struct {
	sequence, node uint64
}

type walkMessage struct {
	walkHeader
	path [maxMessageBytes - unsafe.Sizeof(walkHeader{})]byte
}

// walker resolves paths, one at a time and in the order of their sequence numbers.
//
// Its thread stays outside the Go scheduler. It waits for replies from this process, so as a goroutine it would hand
// its processor over twice for each walk.
type walker struct {
	thread atomic.Uint32
	input  int

	// Only the thread writes these.
	current            walkMessage
	finishedSequence   uint64
	finishedAt         int64
	openOptions        unix.OpenHow
	clock              unix.Timespec
	workingDirectoryFD int

	// mutex guards next and output, and is a leaf.
	mutex  sync.Mutex
	next   walkMessage
	output int
}

// newWalker returns a walker that queues paths until run is called.
func newWalker() (*walker, error) {
	var pipe [2]int
	if err := unix.Pipe2(pipe[:], unix.O_CLOEXEC|unix.O_DIRECT); err != nil { // O_DIRECT keeps message boundaries.
		return nil, os.NewSyscallError("pipe2", err)
	}
	// A symbolic link that has replaced a directory must not lead this process out of its mount.
	options := unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_SYMLINKS}
	return &walker{input: pipe[0], output: pipe[1], openOptions: options, workingDirectoryFD: unix.AT_FDCWD}, unix.SetNonblock(pipe[1], true)
}

// close makes run return after the queued walks.
func (w *walker) close() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	_, _ = unix.Close(w.output), unix.Close(w.input)
	w.output = -1
}

// enqueue asks for a walk to the directory node, whose absolute path is given in components from last to first. It
// returns the sequence number of the walk, or 0 if the path is too long or the queue is full.
func (w *walker) enqueue(node uint64, reversedPath []string) uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	length := 0
	for index := len(reversedPath) - 1; index >= 0; index-- {
		if length += copy(w.next.path[length:], reversedPath[index]) + 1; length > len(w.next.path) {
			return 0
		}
		w.next.path[length-1] = '/'
	}
	w.next.path[length-1], w.next.walkHeader = 0, walkHeader{w.next.sequence + 1, node}
	message := unsafe.Slice((*byte)(unsafe.Pointer(&w.next)), int(unsafe.Sizeof(walkHeader{}))+length)
	if _, errno := rawio.Transfer(unix.SYS_WRITE, uintptr(w.output), message); errno != 0 {
		return 0
	}
	return w.next.sequence
}

// findTarget returns the node of the walk that sent a request of thread, or 0 for another thread.
func (w *walker) findTarget(thread uint32) uint64 {
	if thread == 0 || thread != w.thread.Load() {
		return 0
	}
	return atomic.LoadUint64(&w.current.node)
}

// hasFinished reports whether the walk with a sequence number has ended.
func (w *walker) hasFinished(sequence uint64) bool {
	return atomic.LoadUint64(&w.finishedSequence) >= sequence
}

// getFinishTime returns the boot time at which the latest walk ended. The kernel had then applied every reply to a
// request that the walker sent earlier.
func (w *walker) getFinishTime() time.Duration { return time.Duration(atomic.LoadInt64(&w.finishedAt)) }

// run walks until close. It needs a locked thread with a descriptor table of its own.
func (w *walker) run() {
	w.thread.Store(uint32(unix.Gettid()))
	defer w.thread.Store(0)
	// The thread handles no signal while it waits for a reply, so it must not be chosen for one of the process.
	rawio.BlockSignals()
	caller := childcall.NewCaller()
	defer caller.Close()
	w.runOutsideScheduler(caller)
}

//go:nosplit
//go:norace
func (w *walker) runOutsideScheduler(caller *childcall.Caller) {
	rawio.EnterBlockingCall()
	w.walkUntilClosed(caller)
	rawio.ExitBlockingCall()
}

//go:nosplit
//go:norace
//go:nocheckptr
//go:noinline
func (w *walker) walkUntilClosed(caller *childcall.Caller) {
	for {
		length, _, errno := syscall.RawSyscall6(unix.SYS_READ, uintptr(w.input), uintptr(unsafe.Pointer(&w.current)), maxMessageBytes, 0, 0, 0)
		if errno != 0 || length == 0 {
			return
		}
		descriptor, errno := caller.Run(unix.SYS_OPENAT2, &childcall.Arguments{
			uintptr(w.workingDirectoryFD), uintptr(unsafe.Pointer(&w.current.path)), uintptr(unsafe.Pointer(&w.openOptions)), unix.SizeofOpenHow,
		})
		_, _, _ = syscall.RawSyscall6(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&w.clock)), 0, 0, 0, 0)
		if w.finishedAt, w.finishedSequence = w.clock.Sec*int64(time.Second)+w.clock.Nsec, w.current.sequence; errno == 0 {
			_, _, _ = syscall.RawSyscall6(unix.SYS_CLOSE, descriptor, 0, 0, 0, 0, 0)
		}
	}
}
