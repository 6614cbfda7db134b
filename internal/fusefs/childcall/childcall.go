// Package childcall makes a system call in a child process, so that an uninterruptible wait in it cannot delay the exit of this process.
//
// The watchdog of a killed node holds a program's write until the file is marked, which needs the store. That write keeps the kernel's
// lock of its file, and an unlink or rename that waits for it keeps the lock of a directory. So each call of the node that takes such a
// lock on its own mount goes through this package.
//
// The child is created as by vfork(2), makes that one call and exits. It runs no Go code, and all its signals are blocked. It shares
// the memory of this process and the descriptor table of the calling thread, whose wait for it SIGKILL ends.
//
// If the child cannot be created, or is killed alone, the calling thread makes the call itself. So a call must be repeatable.
//
// The package has one mutex, which is a leaf.
package childcall

import (
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/rawio"
)

const (
	// cloneFlags has no exit signal, so only a wait with WCLONE or WALL reaps the child.
	cloneFlags     = unix.CLONE_VM | unix.CLONE_VFORK | unix.CLONE_FILES | unix.CLONE_FS | unix.CLONE_PARENT_SETTID
	signalSetBytes = 8
)

// Arguments are those of a system call.
type Arguments [5]uintptr

type call struct {
	number    uintptr
	arguments Arguments
}

// Caller makes the calls of one locked thread. The assembly code uses its fields.
type Caller struct {
	// The child makes calls in order, until remainingCount is 0 or one has a result other than 0.
	calls          [4]call
	remainingCount int
	result         int
	// preparationCount is the number of calls that precede the one of Run.
	preparationCount int
	// childID is accessed atomically. The kernel sets it before the child runs.
	childID, thread       uint32
	allSignals, savedMask uint64
}

// callers is replaced under its mutex, because every request reads it.
var callers struct {
	mutex sync.Mutex
	list  atomic.Pointer[[]*Caller]
}

func listCallers() []*Caller {
	if list := callers.list.Load(); list != nil {
		return *list
	}
	return nil
}

// ResolveThread returns the thread of this process for which thread is making a call, or else thread itself.
func ResolveThread(thread uint32) uint32 {
	for _, c := range listCallers() {
		if thread != 0 && atomic.LoadUint32(&c.childID) == thread {
			return c.thread
		}
	}
	return thread
}

// FindCall returns the call that a child is making for thread. The result is stable only while that call is blocked.
func FindCall(thread uint32) (number uintptr, _ Arguments, isFound bool) {
	for _, c := range listCallers() {
		if c.thread == thread && atomic.LoadUint32(&c.childID) != 0 {
			return c.calls[c.preparationCount].number, c.calls[c.preparationCount].arguments, true
		}
	}
	return 0, Arguments{}, false
}

// NewCaller locks the goroutine to its thread until Close.
func NewCaller() *Caller {
	runtime.LockOSThread()
	c := &Caller{thread: uint32(unix.Gettid()), allSignals: math.MaxUint64}
	c.addPreparation(unix.SYS_PRCTL, Arguments{unix.PR_SET_PDEATHSIG, uintptr(unix.SIGKILL)})
	callers.mutex.Lock()
	defer callers.mutex.Unlock()
	callers.list.Store(new(append(slices.Clone(listCallers()), c)))
	return c
}

// Close follows the last call of Run.
func (c *Caller) Close() {
	runtime.UnlockOSThread()
	callers.mutex.Lock()
	defer callers.mutex.Unlock()
	callers.list.Store(new(slices.DeleteFunc(slices.Clone(listCallers()), func(other *Caller) bool { return other == c })))
}

func (c *Caller) addPreparation(number uintptr, arguments Arguments) {
	c.calls[c.preparationCount] = call{number, arguments}
	c.preparationCount++
}

// Run is syscall.RawSyscall6, and must follow rawio.EnterBlockingCall. A child that outlives this process keeps the descriptors
// of the thread open, so that must have called isolation.DetachDescriptors.
//
//go:nosplit
//go:norace
//go:nocheckptr
func (c *Caller) Run(number uintptr, arguments *Arguments) (uintptr, syscall.Errno) {
	c.calls[c.preparationCount%len(c.calls)], c.remainingCount = call{number, *arguments}, c.preparationCount+1
	// A signal handler would run in the child, on the signal stack of this thread.
	_, _, _ = syscall.RawSyscall6(unix.SYS_RT_SIGPROCMASK, unix.SIG_SETMASK, uintptr(unsafe.Pointer(&c.allSignals)), uintptr(unsafe.Pointer(&c.savedMask)), signalSetBytes, 0, 0)
	if child := runChild(cloneFlags, c); child > 0 {
		c.childID = 0 // The wait frees the id for reuse.
		_, _, _ = syscall.RawSyscall6(unix.SYS_WAIT4, uintptr(child), 0, unix.WALL, 0, 0, 0)
	}
	_, _, _ = syscall.RawSyscall6(unix.SYS_RT_SIGPROCMASK, unix.SIG_SETMASK, uintptr(unsafe.Pointer(&c.savedMask)), 0, signalSetBytes, 0, 0)
	if c.remainingCount > 0 {
		result, _, errno := syscall.RawSyscall6(number, arguments[0], arguments[1], arguments[2], arguments[3], arguments[4], 0)
		return result, errno
	} else if c.result < 0 {
		return math.MaxUint, syscall.Errno(-c.result)
	}
	return uintptr(c.result), 0
}

//go:nosplit
//go:norace
//go:noinline
func (c *Caller) runWithoutProcessor(number uintptr, arguments *Arguments) (uintptr, syscall.Errno) {
	rawio.EnterBlockingCall()
	result, errno := c.Run(number, arguments)
	rawio.ExitBlockingCall()
	return result, errno
}

// runChild returns the child's id once that exits, or the negated errno of clone(2).
func runChild(flags uintptr, c *Caller) (child int)
