package procinfo

import (
	"bytes"
	"context"
	"math"
	"time"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/childcall"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// yieldsBeforeSleep is how often PollCall yields the CPU to a thread before it polls on a timer.
	yieldsBeforeSleep = 16
	pollInterval      = 100 * time.Microsecond

	// ShortRunTime is far more CPU time than a thread needs to block after it has queued its last request.
	ShortRunTime     = time.Millisecond
	unlimitedRunTime = time.Duration(math.MaxInt64)
)

// ThreadState is the outcome of PollCall.
type ThreadState int

const (
	// Unknown means that the thread has exited, or has blocked outside a system call.
	Unknown ThreadState = iota
	// BlockedInCall means that the Call is valid.
	BlockedInCall
	// StillRunning means that the thread has not blocked.
	StillRunning
	// InExecve means that the thread holds the lock that the read needs, and can be waiting for this mount.
	InExecve
)

// ReadCall returns the call of a thread that waits for a reply. If the thread has blocked and was inspected
// before, it costs one pread and no allocation.
//
// It must not run for a FLUSH: execve sends one while it holds the lock that the read needs.
func (r *Reader) ReadCall(ctx context.Context, thread uint32) (call Call, isKnown bool) {
	call, state := r.sampleUntilBlocked(ctx, thread, unlimitedRunTime, ctx.Err() == nil) // A cancelled request can have its reply.
	return call, state == BlockedInCall
}

// ReadLatestCall replaces ReadCall for a thread that need not be waiting for a reply, so the result can be a later call.
func (r *Reader) ReadLatestCall(ctx context.Context, thread uint32) (call Call, isKnown bool) {
	call, state := r.PollCall(ctx, thread, unlimitedRunTime)
	return call, state == BlockedInCall
}

// PollCall is ReadLatestCall, but gives up once the thread has used maxRunTime of CPU time.
func (r *Reader) PollCall(ctx context.Context, thread uint32, maxRunTime time.Duration) (Call, ThreadState) {
	return r.sampleUntilBlocked(ctx, thread, maxRunTime, false)
}

// SampleCall is PollCall without a repetition.
func (r *Reader) SampleCall(thread uint32) (Call, ThreadState) {
	return r.sampleCall(context.Background(), thread, false)
}

func (r *Reader) sampleUntilBlocked(ctx context.Context, thread uint32, maxRunTime time.Duration, awaitsReply bool) (Call, ThreadState) {
	meter := runTimeMeter{reader: r, thread: thread}
	for attempt := 0; ; attempt++ {
		// The run time is read first, because it also advances when the thread blocks.
		isLastAttempt := attempt > yieldsBeforeSleep && maxRunTime != unlimitedRunTime && meter.measure() > maxRunTime
		switch call, state := r.sampleCall(ctx, thread, awaitsReply); {
		case state != StillRunning || isLastAttempt:
			return call, state
		case attempt < yieldsBeforeSleep: // The thread has queued its request, but has not blocked yet.
			_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
		case wait.Sleep(ctx, pollInterval) != nil:
			return Call{}, Unknown
		}
	}
}

func (r *Reader) sampleCall(ctx context.Context, thread uint32, awaitsReply bool) (Call, ThreadState) {
	if awaitsReply {
		return r.readCallOnce(ctx, thread, true)
	}
	type sample struct {
		call  Call
		state ThreadState
	}
	result, err := inspectUnlessBlocked(r, thread, func() (sample, error) {
		call, state := r.readCallOnce(ctx, thread, false)
		return sample{call, state}, nil
	})
	if err != nil {
		return Call{}, InExecve
	}
	return result.call, result.state
}

func (r *Reader) readCallOnce(ctx context.Context, thread uint32, awaitsReply bool) (Call, ThreadState) {
	var line [256]byte
	length, _ := r.readCallFile(ctx, callFileKey{thread, "syscall"}, line[:], awaitsReply)
	call, state := r.parseCall(ctx, thread, line[:length])
	if state == BlockedInCall && call.Number == unix.SYS_CLONE { // The requests of a child count as those of its thread, and so does its call.
		if number, arguments, isFound := childcall.FindCall(thread); isFound {
			call = Call{Thread: thread, Number: uint64(number)}
			for index, argument := range arguments {
				call.Arguments[index] = uint64(argument)
			}
		}
	}
	return call, state
}

func (r *Reader) parseCall(ctx context.Context, thread uint32, line []byte) (Call, ThreadState) {
	if line = bytes.TrimSpace(line); string(line) == "running" {
		return Call{}, StillRunning
	}
	var values [9]uint64 // The decimal number, then six arguments, the stack pointer and the program counter in hexadecimal.
	index, base := 0, uint64(10)
	for _, character := range line {
		switch {
		case character >= '0' && character <= '9':
			values[index] = values[index]*base + uint64(character-'0')
		case character >= 'a' && character <= 'f' && base == 16:
			values[index] = values[index]*base + uint64(character-'a') + 10
		case character == ' ' && index < len(values)-1:
			index, base = index+1, 16
		case character != 'x':
			return Call{}, Unknown
		}
	}
	stackPointer, programCounter := values[7], values[8]
	// A worker of io_uring has no user stack, and the other registers of the thread that started it.
	if index < len(values)-1 || stackPointer == 0 {
		return Call{}, Unknown
	}
	call := Call{Thread: thread, Number: values[0], Arguments: [6]uint64(values[1:])}
	// The file does not name the ABI, but 32-bit code can have no address above 4 GiB.
	if max(stackPointer, programCounter) <= math.MaxUint32 {
		if is32Bit, isKnown := r.Is32Bit(ctx, thread); !isKnown {
			return Call{}, Unknown
		} else if is32Bit {
			call = translateCompatCall(call)
		}
	}
	return call, BlockedInCall
}
