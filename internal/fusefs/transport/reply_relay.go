package transport

import (
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/rawio"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// maxRelayedBytes is about the length whose extra copy costs as much as the relay saves.
	maxRelayedBytes = ReplyHeaderBytes + 64<<10
	// offerTimeout exceeds the time in which a caller blocks after it has queued its request.
	offerTimeout = 10 * time.Microsecond
	// The caller's CPU is read every locateInterval, or minLocateInterval if it seems to differ from the relay's.
	locateInterval    = 4 * time.Millisecond
	minLocateInterval = 150 * time.Microsecond
	// maxYieldCount takes longer than maxAnswerTime. It ends the polling for a reply that waits for another node.
	maxYieldCount = 1 << 15

	futexWaitPrivate, futexWakePrivate = 128, 129
)

// The values of replyRelay.command.
const (
	relaySleeps uint32 = iota
	relayPolls
	relayExits
)

// The values of replyRelay.slot.
const (
	slotEmpty uint32 = iota
	slotOffered
	slotWriting
)

// replyRelay is a thread that polls for replies on the CPU of a serial caller, and writes them from there. The
// caller then wakes without an interrupt to a halted CPU, which is three quarters of the time of a small request.
// Only under SCHED_IDLE does that CPU count as idle, so that the scheduler leaves the caller on it.
//
// Any other thread can starve this one. It therefore stays outside the Go scheduler and holds no lock, a reply that
// it does not take at once is written by its sender, and suspend lets it finish a write at the normal priority.
type replyRelay struct {
	// thread is 0 unless the relay is usable. allowedCPUs is set before it.
	thread      atomic.Uint32
	allowedCPUs unix.CPUSet
	// locatedAt is guarded by Device.reading.
	locatedAt                     time.Duration
	isLocating, hasUncheckedWrite atomic.Bool

	// These three are accessed atomically, and command is a futex. cpuNumber counts from 1, and is 0 if the caller's CPU is unknown or not allowed.
	command, cpuNumber, slot uint32
	// sending keeps a delayed sender from withdrawing the offer of the next. Nobody waits for it.
	sending sync.Mutex
	// These belong to the holder of sending in slotEmpty, and to the thread in slotWriting.
	length  int
	message [maxRelayedBytes]byte

	// affinity belongs to the thread.
	affinity [unsafe.Sizeof(unix.CPUSet{}) / 8]uint64
}

// run writes replies to descriptor until stop. It needs a locked thread that ends after it.
func (r *replyRelay) run(descriptor uintptr) {
	if hasRaceDetector() || !canRestorePolicy() || unix.SchedGetaffinity(0, &r.allowedCPUs) != nil {
		return
	}
	rawio.BlockSignals()
	r.thread.Store(uint32(unix.Gettid()))
	defer r.thread.Store(0)
	r.runOutsideScheduler(descriptor)
}

// hasRaceDetector reports whether atomic operations need a Go processor.
func hasRaceDetector() bool {
	build, isKnown := debug.ReadBuildInfo()
	return isKnown && slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// canRestorePolicy reports whether the calling thread could return from SCHED_IDLE, which needs the right to lower its nice value.
func canRestorePolicy() bool {
	attributes, err := unix.SchedGetAttr(0, 0)
	return err == nil && attributes.Policy == unix.SCHED_NORMAL &&
		unix.Setpriority(unix.PRIO_PROCESS, 0, int(attributes.Nice)-1) == nil && unix.Setpriority(unix.PRIO_PROCESS, 0, int(attributes.Nice)) == nil
}

//go:nosplit
//go:norace
func (r *replyRelay) runOutsideScheduler(descriptor uintptr) {
	rawio.EnterBlockingCall()
	r.writeUntilStopped(descriptor)
	rawio.ExitBlockingCall()
}

//go:nosplit
//go:norace
//go:nocheckptr
//go:noinline
func (r *replyRelay) writeUntilStopped(descriptor uintptr) {
	for currentCPUNumber, yieldCount := uint32(0), 0; ; {
		switch command, cpuNumber := atomic.LoadUint32(&r.command), atomic.LoadUint32(&r.cpuNumber); {
		case command == relayExits:
			return
		case command == relaySleeps:
			yieldCount = 0
			_, _, _ = syscall.RawSyscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&r.command)), futexWaitPrivate, uintptr(relaySleeps), 0, 0, 0)
		case cpuNumber != currentCPUNumber && cpuNumber != 0:
			word := &r.affinity[(cpuNumber-1)/64%uint32(len(r.affinity))]
			*word = 1 << ((cpuNumber - 1) % 64)
			_, _, _ = syscall.RawSyscall6(unix.SYS_SCHED_SETAFFINITY, 0, unsafe.Sizeof(r.affinity), uintptr(unsafe.Pointer(&r.affinity)), 0, 0, 0)
			*word, currentCPUNumber = 0, cpuNumber
		case atomic.LoadUint32(&r.slot) == slotOffered && atomic.CompareAndSwapUint32(&r.slot, slotOffered, slotWriting):
			_, _, _ = syscall.RawSyscall6(unix.SYS_WRITE, descriptor, uintptr(unsafe.Pointer(&r.message)), uintptr(r.length), 0, 0, 0)
			atomic.StoreUint32(&r.slot, slotEmpty)
			yieldCount = 0
		case yieldCount >= maxYieldCount:
			atomic.CompareAndSwapUint32(&r.command, relayPolls, relaySleeps)
		default:
			yieldCount++
			_, _, _ = syscall.RawSyscall6(unix.SYS_SCHED_YIELD, 0, 0, 0, 0, 0, 0)
		}
	}
}

// pinToCallerCPU has the relay poll on the CPU of caller, until suspend.
func (r *replyRelay) pinToCallerCPU(caller uint32, now time.Duration) {
	if r.thread.Load() == 0 {
		return
	}
	if r.startLocating(caller, now, locateInterval); atomic.LoadUint32(&r.cpuNumber) == 0 {
		r.suspend()
	} else if r.tryChangeCommand(relaySleeps, relayPolls) {
		r.setPolicy(unix.SCHED_IDLE)
		r.wakeThread()
	}
}

// checkLocation runs between a reply to caller and its next request. On the relay's CPU, the caller would have preempted its write.
func (r *replyRelay) checkLocation(caller uint32, now time.Duration) {
	if r.hasUncheckedWrite.Load() && atomic.LoadUint32(&r.slot) == slotEmpty {
		r.hasUncheckedWrite.Store(false)
		r.startLocating(caller, now, minLocateInterval)
	}
}

func (r *replyRelay) startLocating(caller uint32, now, interval time.Duration) {
	if now-r.locatedAt >= interval && r.isLocating.CompareAndSwap(false, true) {
		r.locatedAt = now
		go r.locateCaller(caller)
	}
}

func (r *replyRelay) locateCaller(caller uint32) {
	defer r.isLocating.Store(false)
	var cpuNumber uint32
	if cpu, isKnown := procinfo.Host.ReadCPU(caller); isKnown && r.allowedCPUs.IsSet(cpu) {
		cpuNumber = uint32(cpu) + 1
	}
	atomic.StoreUint32(&r.cpuNumber, cpuNumber)
}

func (r *replyRelay) suspend() {
	if r.tryChangeCommand(relayPolls, relaySleeps) {
		r.setPolicy(unix.SCHED_NORMAL)
	}
}

func (r *replyRelay) stop() {
	r.suspend()
	atomic.StoreUint32(&r.command, relayExits)
	r.wakeThread()
}

func (r *replyRelay) tryChangeCommand(current, next uint32) bool {
	return atomic.LoadUint32(&r.command) == current && atomic.CompareAndSwapUint32(&r.command, current, next)
}

func (r *replyRelay) setPolicy(policy uintptr) {
	var priority int32
	if thread := r.thread.Load(); thread != 0 {
		_, _, _ = unix.RawSyscall(unix.SYS_SCHED_SETSCHEDULER, uintptr(thread), policy, uintptr(unsafe.Pointer(&priority)))
	}
}

func (r *replyRelay) wakeThread() {
	_, _, _ = unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&r.command)), futexWakePrivate, 1)
}

// tryWrite reports whether the thread has taken a copy of the reply that consists of parts.
func (r *replyRelay) tryWrite(parts ...unix.Iovec) bool {
	if atomic.LoadUint32(&r.command) != relayPolls {
		return false
	}
	length := 0
	for _, part := range parts {
		length += int(part.Len)
	}
	if length > len(r.message) || !r.sending.TryLock() {
		return false
	}
	defer r.sending.Unlock()
	if !r.waitForSlotChange(slotWriting) {
		return false
	}
	r.length = 0
	for _, part := range parts {
		r.length += copy(r.message[r.length:], unsafe.Slice(part.Base, part.Len))
	}
	atomic.StoreUint32(&r.slot, slotOffered)
	r.hasUncheckedWrite.Store(true)
	return r.waitForSlotChange(slotOffered) || !atomic.CompareAndSwapUint32(&r.slot, slotOffered, slotEmpty)
}

// waitForSlotChange reports whether the slot has left state within offerTimeout.
func (r *replyRelay) waitForSlotChange(state uint32) bool {
	for deadline := wait.GetMonotonicTime() + offerTimeout; atomic.LoadUint32(&r.slot) == state; {
		if wait.GetMonotonicTime() > deadline {
			return false
		}
	}
	return true
}
