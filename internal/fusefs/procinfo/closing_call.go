package procinfo

import (
	"context"
	"runtime"
	"strings"

	"golang.org/x/sys/unix"
)

// readFlushingCall returns the call of a thread that waits for the reply to a FLUSH. The request must not be abandoned meanwhile.
//
// An execve that sends a FLUSH has a new address space, whose program is not loaded yet, and an exiting thread has none. Both have a text
// size of 0 in statm, which takes no lock. Another thread's execve gets the lock that ReadCall needs only after the exit of this thread.
func (r *Reader) readFlushingCall(ctx context.Context, thread uint32) (call Call, isKnown bool) {
	const textIndex = 3
	sizes, _ := r.readThreadFile(thread, "statm")
	if fields := strings.Fields(sizes); len(fields) <= textIndex || fields[textIndex] == "0" {
		return Call{}, false
	}
	return r.ReadCall(ctx, thread)
}

// ReadClose returns the call of a thread that waits for the reply to a FLUSH, if that is close(2). The request must not be abandoned meanwhile.
func (r *Reader) ReadClose(ctx context.Context, thread uint32) (call Call, isClose bool) {
	call, isKnown := r.readFlushingCall(ctx, thread)
	return call, isKnown && call.Number == unix.SYS_CLOSE
}

// ReadUntracedClose is ReadClose for a thread that no process traces. It also accepts dup2(2), which closes one descriptor too.
//
// The kernel queues an ignored signal whose target is traced, and wakes another thread for it, whose call then gives EINTR or a short count.
// So it refuses a process with several threads. The only thread waits, and so starts no other.
func (r *Reader) ReadUntracedClose(ctx context.Context, thread uint32) (call Call, isClose bool) {
	const amd64Dup2 = 33
	call, isKnown := r.readFlushingCall(ctx, thread)
	if !isKnown || (call.Number != unix.SYS_CLOSE && call.Number != unix.SYS_DUP3 && (call.Number != amd64Dup2 || runtime.GOARCH != "amd64")) {
		return Call{}, false
	}
	status, _ := r.readThreadFile(thread, "status")
	tracer, isKnown := parseField(status, "TracerPid", "%d")
	threadCount, _ := parseField(status, "Threads", "%d")
	return call, isKnown && tracer == 0 && threadCount == 1
}

// IsStoppedByTracer reports whether thread is in a ptrace stop, which only its tracer or SIGKILL ends.
func (r *Reader) IsStoppedByTracer(thread uint32) bool {
	return r.readSchedulingState(thread).state == 't'
}
