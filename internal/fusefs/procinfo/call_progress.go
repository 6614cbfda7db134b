package procinfo

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/kernelcall"
)

// minUserTicks exceeds the error with which cputime_adjust divides a thread's run time between user and kernel mode.
const minUserTicks = 3

// callWatch has the evidence that one call has applied its reply.
type callWatch struct {
	reader *Reader
	thread uint32
	// call is valid if isCallKnown. A worker of io_uring has none.
	call        Call
	isCallKnown bool
	// function is the kernel function that sends the request and applies its reply.
	function string

	// mutex is a leaf, and guards the rest. initialUserTicks is from the first inspection that has found the thread runnable.
	mutex            sync.Mutex
	initialUserTicks *uint64
}

// WatchCall inspects a thread that waits for the reply to a request of the kernel function named function. That must be exported or
// called through a pointer, so that no compiler inlines it.
//
// The call is finished if the thread has exited, has run in user mode, is blocked in another call or outside function, or waits for
// the kernel's lock of a file.
func (r *Reader) WatchCall(ctx context.Context, thread uint32, function string) kernelcall.Inspector {
	w := &callWatch{reader: r, thread: thread, function: function}
	w.call, w.isCallKnown = r.ReadCall(ctx, thread)
	return w.inspect
}

// WatchFunction is WatchCall for a thread that may already have its reply.
func (r *Reader) WatchFunction(thread uint32, function string) kernelcall.Inspector {
	return (&callWatch{reader: r, thread: thread, function: function}).inspect
}

func (w *callWatch) inspect() kernelcall.Progress {
	if errors.Is(unix.Kill(int(w.thread), 0), unix.ESRCH) {
		return kernelcall.Finished
	}
	call, state := w.reader.sampleCall(context.Background(), w.thread, false)
	switch {
	case state == StillRunning:
		return w.inspectRunnable()
	case state == BlockedInCall && w.isCallKnown && call != w.call:
		return kernelcall.Finished
	}
	frames, isKnown := w.reader.readBlockedStack(w.thread)
	switch {
	case !isKnown:
		return kernelcall.Pending
	case !hasFrame(frames, w.function) || hasFrame(frames[:1], w.function, "rwsem_down_write", "down_write"):
		return kernelcall.Finished
	case isPageWait(frames):
		return kernelcall.WaitingForPage
	}
	return kernelcall.Pending
}

func (w *callWatch) inspectRunnable() kernelcall.Progress {
	const userTimeIndex = 14 - 3 // That of proc_pid_stat(5), from the first field after the name.
	// /proc/TID/stat has the times of the whole process.
	content, _ := w.reader.readLockedFile(w.thread, fmt.Sprintf("task/%d/stat", w.thread))
	ticks, err := strconv.ParseUint(parseStatField(content, userTimeIndex), 10, 64)
	if err != nil {
		return kernelcall.Pending
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.initialUserTicks == nil {
		w.initialUserTicks = &ticks
	} else if ticks >= *w.initialUserTicks+minUserTicks {
		return kernelcall.Finished
	}
	return kernelcall.Runnable
}

// IsWaitingForPage reports whether thread is blocked in a truncation or invalidation of a page cache.
func (r *Reader) IsWaitingForPage(thread uint32) bool {
	frames, _ := r.readBlockedStack(thread)
	return isPageWait(frames)
}

// IsReadingPage reports whether thread waits for the reply to a fill that is no readahead.
func (r *Reader) IsReadingPage(ctx context.Context, thread uint32) bool {
	_, state := r.PollCall(ctx, thread, ShortRunTime)
	frames, _ := r.readBlockedStack(thread)
	return state == BlockedInCall && hasFrame(frames, "fuse_read_folio")
}

func isPageWait(frames []string) bool {
	return hasFrame(frames, "truncate_inode_pages", "truncate_pagecache", "invalidate_inode_pages2")
}

// hasFrame compares prefixes, because compilers add suffixes to the names of functions.
func hasFrame(frames []string, prefixes ...string) bool {
	return slices.ContainsFunc(frames, func(frame string) bool {
		return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(frame, prefix) })
	})
}

// readBlockedStack returns the kernel functions of thread, the innermost first, if it was blocked throughout the read.
// A zombie has one empty name.
func (r *Reader) readBlockedStack(thread uint32) (frames []string, isKnown bool) {
	before := r.readSchedulingState(thread)
	if before.state == 'Z' {
		return []string{""}, true
	}
	stack, _ := r.readLockedFile(thread, "stack")
	for line := range strings.Lines(stack) {
		_, symbol, _ := strings.Cut(line, "] ")
		if name, _, isNamed := strings.Cut(symbol, "+0x"); isNamed {
			frames = append(frames, name)
		}
	}
	if before.state == 0 || before.state == 'R' || len(frames) == 0 || r.readSchedulingState(thread) != before {
		return nil, false
	}
	return frames, true
}

type schedulingState struct {
	// state is the letter of proc_pid_status(5), or 0 if it is unknown.
	state       byte
	switchCount uint64
}

func (r *Reader) readSchedulingState(thread uint32) schedulingState {
	status, _ := r.readThreadFile(thread, "status")
	_, state, _ := strings.Cut(status, "\nState:\t")
	switchCount, isKnown := parseField(status, "voluntary_ctxt_switches", "%d")
	if !isKnown || state == "" {
		return schedulingState{}
	}
	return schedulingState{state[0], switchCount}
}

// HasPendingSignal reports whether a signal with a handler or a fatal default action waits for thread. A tracee also keeps
// the signals that it ignores.
func (r *Reader) HasPendingSignal(thread uint32) bool {
	status, _ := r.readThreadFile(thread, "status")
	getMask := func(name string) uint64 {
		mask, _ := parseField(status, name, "%x")
		return mask
	}
	ignored := getMask("SigIgn") | nonfatalSignals&^getMask("SigCgt")
	return (getMask("SigPnd")|getMask("ShdPnd"))&^(getMask("SigBlk")|ignored) != 0
}
