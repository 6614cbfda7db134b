package procinfo

import (
	"math/bits"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// The kernel adds no SIGKILL for a signal that dumps core, nor for a fatal one whose only possible receiver has
// another signal pending. Such a signal waits until its thread leaves the kernel.

// nonfatalSignals has the signals whose default action is to ignore them or to stop the process.
const nonfatalSignals = 1<<(unix.SIGCHLD-1) | 1<<(unix.SIGCONT-1) | 1<<(unix.SIGURG-1) | 1<<(unix.SIGWINCH-1) |
	1<<(unix.SIGSTOP-1) | 1<<(unix.SIGTSTP-1) | 1<<(unix.SIGTTIN-1) | 1<<(unix.SIGTTOU-1)

// signalState is the signal state of one thread at one instant. Bit n-1 of a mask stands for signal n.
type signalState struct {
	process, threadCount uint64
	// threadPending and processPending omit the signals that the thread blocks.
	threadPending, processPending uint64
	// fatal has the signals whose delivery ends the process.
	fatal uint64
}

// readSignalState returns the zero value if the state is unknown, or if the kernel may discard a fatal signal: for a
// traced thread, the init of a PID namespace, and an exiting thread, whose status has no field CoreDumping.
func (r *Reader) readSignalState(thread uint32) signalState {
	return r.readSignalStateIf(thread, func(tracer uint64) bool { return tracer == 0 })
}

// StoppedThreadHasFatalSignal is HasPendingFatalSignal for a thread that package calltrace has stopped, which discards no signal.
func (r *Reader) StoppedThreadHasFatalSignal(thread uint32) bool {
	state := r.readSignalStateIf(thread, func(uint64) bool { return true })
	return (state.threadPending|state.processPending)&state.fatal != 0
}

func (r *Reader) readSignalStateIf(thread uint32, acceptsTracer func(tracer uint64) bool) signalState {
	status, _ := r.readThreadFile(thread, "status")
	isComplete := true
	getField := func(name, verb string) uint64 {
		value, isKnown := parseField(status, name, verb)
		isComplete = isComplete && isKnown
		return value
	}
	blocked := getField("SigBlk", "%x")
	state := signalState{
		process: getField("Tgid", "%d"), threadCount: getField("Threads", "%d"),
		threadPending: getField("SigPnd", "%x") &^ blocked, processPending: getField("ShdPnd", "%x") &^ blocked,
		fatal: ^(getField("SigCgt", "%x") | getField("SigIgn", "%x") | nonfatalSignals),
	}
	if !acceptsTracer(getField("TracerPid", "%d")) || getField("CoreDumping", "%d") != 0 || !isComplete || r.isInit(uint32(state.process)) {
		return signalState{}
	}
	return state
}

// IsFatalSignalNext reports whether a signal ends the process of thread before any of its code runs again. The kernel
// dequeues a thread's own signals before those of its process, so no handler precedes it, and no other thread can exit.
// A pending SIGKILL does not count, because the exit of another thread also adds one, whatever its status.
func (r *Reader) IsFatalSignalNext(thread uint32) bool {
	state := r.readSignalState(thread)
	fatal := state.fatal &^ (1 << (unix.SIGKILL - 1))
	return state.threadCount == 1 && state.threadPending != 0 && state.threadPending&^fatal == 0
}

// HasPendingFatalSignal reports whether thread ends its process before its call returns to the program. A handler can run first.
func (r *Reader) HasPendingFatalSignal(thread uint32) bool {
	state := r.readSignalState(thread)
	return (state.threadPending|state.processPending)&state.fatal != 0
}

// SelectFaultSignal returns the signal that acts on the process of thread as signal does after a fault. The kernel discards a signal that
// the init of a container neither handles nor ignores. The result is 0 for the init of this namespace, whose end would stop the machine.
func (r *Reader) SelectFaultSignal(thread uint32, signal unix.Signal) unix.Signal {
	status, _ := r.readThreadFile(thread, "status")
	process, _ := parseField(status, "Tgid", "%d")
	caught, _ := parseField(status, "SigCgt", "%x")
	ignored, _ := parseField(status, "SigIgn", "%x")
	switch {
	case process <= 1:
		return 0
	case (caught|ignored)&(1<<(signal-1)) == 0 && r.isInit(uint32(process)):
		return unix.SIGKILL
	}
	return signal
}

// ForwardFatalSignal repeats a fatal signal that is pending for the process of thread, and that thread does not block.
// The receivers are the other threads that do not block it, which can deliver it while thread waits. In a process
// without other threads it is thread itself, for IsFatalSignalNext. The process could have ended on that signal's arrival.
func (r *Reader) ForwardFatalSignal(thread uint32) {
	state := r.readSignalState(thread)
	pending := state.processPending & state.fatal
	if pending == 0 {
		return
	}
	index := bits.TrailingZeros64(pending)
	entries, _ := os.ReadDir(r.getThreadPath(thread, "task"))
	for _, entry := range entries {
		receiver, _ := strconv.ParseUint(entry.Name(), 10, 32)
		if current := r.readSignalState(uint32(receiver)); current.process == state.process &&
			current.processPending&current.fatal&^current.threadPending&(1<<index) != 0 && (uint32(receiver) != thread || current.threadCount == 1) {
			_ = unix.Tgkill(int(state.process), int(receiver), unix.Signal(index+1)) // Without the permission, thread keeps waiting.
		}
	}
}
