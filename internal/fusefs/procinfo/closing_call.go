package procinfo

import (
	"context"
	"strings"

	"golang.org/x/sys/unix"
)

// ReadClose returns the call of a thread that waits for the reply to a FLUSH, if that is close(2).
// The request must not be abandoned meanwhile.
//
// An execve that sends a FLUSH has a new address space, whose program is not loaded yet, and an exiting thread has none. Both have a text
// size of 0 in statm, which takes no lock. Another thread's execve gets the lock that ReadCall needs only after the exit of this thread.
func (r *Reader) ReadClose(ctx context.Context, thread uint32) (call Call, isClose bool) {
	const textIndex = 3
	sizes, _ := r.readThreadFile(thread, "statm")
	if fields := strings.Fields(sizes); len(fields) <= textIndex || fields[textIndex] == "0" {
		return Call{}, false
	}
	call, isKnown := r.ReadCall(ctx, thread)
	return call, isKnown && call.Number == unix.SYS_CLOSE
}

// ReadUntracedClose is ReadClose for a thread that no process traces.
func (r *Reader) ReadUntracedClose(ctx context.Context, thread uint32) (call Call, isClose bool) {
	if call, isClose := r.ReadClose(ctx, thread); isClose {
		tracer, isKnown := r.readField(thread, "status", "TracerPid", "%d")
		return call, isKnown && tracer == 0
	}
	return Call{}, false
}

// IsStoppedByTracer reports whether thread is in a ptrace stop, which only its tracer or SIGKILL ends.
func (r *Reader) IsStoppedByTracer(thread uint32) bool {
	return r.readSchedulingState(thread).state == 't'
}
