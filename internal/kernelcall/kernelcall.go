// Package kernelcall describes the system call behind a FUSE request, for waits that outlast the reply.
package kernelcall

import "time"

// DataStallTimeout is how long a truncation, a synchronous write or an fsync waits for subscribers under the kernel's lock of its
// file. The wait then continues with the caller stopped. It exceeds the timeout of other changes, because a stop costs a thread.
const DataStallTimeout = time.Second

// Progress is the state of a call that holds the kernel's lock of a file from its request until it has applied the reply.
type Progress int

const (
	// Pending proves nothing. The call may be waiting for its reply.
	Pending Progress = iota
	// Runnable means that the thread needs only a CPU, and may not have applied the reply.
	Runnable
	// WaitingForPage means that the call has its reply, and waits for a page that it truncates or invalidates.
	WaitingForPage
	// Finished means that the call has applied its reply.
	Finished
)

// Inspector returns the present Progress of one call. It is safe for concurrent use, and can block during an execve of the thread.
type Inspector func() Progress

// Control stops the caller of a request as it leaves the kernel, where it holds no kernel lock and suspends no writeback.
// Each method reports false, without an effect, if the caller cannot be stopped. outcome must have room for its one value.
type Control interface {
	// TryRestartAfter repeats the call once outcome has nil. The request must have had no effect, and must fail with EINTR.
	TryRestartAfter(outcome <-chan error) bool
	// TryReturnAfter lets the call return once outcome has nil. After an error it returns EIO.
	TryReturnAfter(outcome <-chan error) bool
}
