// Package eventloop polls the FUSE device, the store's connections and disk completions in one system call.
//
// A node serves most requests one at a time, so each wake-up of a second thread, and each pass through the runtime's idle
// path, costs more than the request. The process therefore runs on one Go processor until it needs more. The loop then keeps
// that processor while it sleeps, and the goroutines that an event wakes run on its thread before it polls again.
// journal/event-loop.md has the alternatives.
//
// Lock order: the mutex of the started loops, then flushQueue.mutex. The others are leaves, and no handler runs under any.
package eventloop

import (
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/wait"
)

// holdMilliseconds is how long the loop sleeps with the only processor, and so how late a timer can be.
const holdMilliseconds = 4

// Source is a descriptor that the loop watches.
type Source struct {
	loop       *loop
	descriptor int
	index      int32
	handle     func(events uint32)
	// These are guarded by loop.mutex.
	events      uint32
	isSuspended bool
}

type loop struct {
	descriptor int
	// file puts the descriptor in the runtime's poller, where the loop waits without a processor.
	file   syscall.RawConn
	events [32]unix.EpollEvent
	usage  usageMeter
	// tryUnpark polls, and stores the number of events in unparkedCount.
	tryUnpark     func(uintptr) bool
	unparkedCount int

	shouldSpin atomic.Pointer[func() bool]
	// sources is replaced under mutex. A removed source leaves nil.
	sources atomic.Pointer[[]*Source]
	mutex   sync.Mutex
}

var loops struct {
	mutex   sync.Mutex
	started [1 + maxDedicatedCount]*loop
}

func (id ID) getLoop() (*loop, error) {
	loops.mutex.Lock()
	defer loops.mutex.Unlock()
	if l := loops.started[id]; l != nil {
		return l, nil
	}
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	l := &loop{descriptor: descriptor, usage: usageMeter{watchRunDelay: watchRunDelay}}
	l.sources.Store(new([]*Source))
	if id != Main {
		loops.started[id] = l
		wait.Go(func() { l.runDedicated(&flushQueues[id]) })
		return l, nil
	}
	l.tryUnpark = func(uintptr) bool {
		l.unparkedCount = l.poll(0)
		return l.unparkedCount > 0
	}
	if err = unix.SetNonblock(descriptor, true); err == nil {
		l.file, err = os.NewFile(uintptr(descriptor), "epoll").SyscallConn()
	}
	if err != nil {
		return nil, err
	}
	loops.started[id] = l
	wait.Go(l.run)
	return l, nil
}

// Watch calls handle on the loop's goroutine whenever descriptor has one of the epoll events. handle must not block. It may
// be called without a cause, and once more after Remove.
func Watch(descriptor int, events uint32, handle func(events uint32)) (*Source, error) {
	return Main.Watch(descriptor, events, handle)
}

// Watch is the function Watch on this loop.
func (id ID) Watch(descriptor int, events uint32, handle func(events uint32)) (*Source, error) {
	l, err := id.getLoop()
	if err != nil {
		return nil, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	sources := slices.Clone(*l.sources.Load())
	if !slices.Contains(sources, nil) {
		sources = append(sources, nil)
	}
	s := &Source{loop: l, descriptor: descriptor, index: int32(slices.Index(sources, nil)), handle: handle, events: events}
	sources[s.index] = s
	previous := l.sources.Swap(&sources)
	if err := s.control(unix.EPOLL_CTL_ADD, events); err != nil {
		l.sources.Store(previous)
		return nil, err
	}
	return s, nil
}

func (s *Source) control(operation int, events uint32) error {
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(s.loop.descriptor, operation, s.descriptor, &unix.EpollEvent{Events: events, Fd: s.index}))
}

// SetEvents replaces the events of Watch, unless the source has been removed.
func (s *Source) SetEvents(events uint32) {
	s.loop.mutex.Lock()
	defer s.loop.mutex.Unlock()
	if s.events = events; (*s.loop.sources.Load())[s.index] == s && !s.isSuspended {
		_ = s.control(unix.EPOLL_CTL_MOD, events) // It fails only for a descriptor that is not watched.
	}
}

// SetSuspended keeps the descriptor from waking the loop's thread, which /dev/fuse does even if no event is watched.
func (s *Source) SetSuspended(isSuspended bool) error {
	s.loop.mutex.Lock()
	defer s.loop.mutex.Unlock()
	operation := unix.EPOLL_CTL_ADD
	if s.isSuspended == isSuspended || (*s.loop.sources.Load())[s.index] != s {
		return nil
	} else if s.isSuspended = isSuspended; isSuspended {
		operation = unix.EPOLL_CTL_DEL
	}
	return s.control(operation, s.events)
}

// Remove ends the watch. It must precede the close of the descriptor, and may be called again after that.
func (s *Source) Remove() {
	s.loop.mutex.Lock()
	defer s.loop.mutex.Unlock()
	if sources := slices.Clone(*s.loop.sources.Load()); sources[s.index] == s {
		_ = s.control(unix.EPOLL_CTL_DEL, 0)
		sources[s.index] = nil
		s.loop.sources.Store(&sources)
	}
}

// SpinWhile makes the loop poll without sleeping for as long as shouldSpin, which runs on its goroutine, reports true.
func (s *Source) SpinWhile(shouldSpin func() bool) { s.loop.shouldSpin.Store(&shouldSpin) }

func (l *loop) run() {
	flushes := &flushQueues[Main]
	for {
		eventCount := l.waitForEvents()
		isSerial := hasOneProcessor.Load()
		flushes.isDeferring.Store(isSerial)
		l.dispatchEvents(eventCount)
		if isSerial {
			runtime.Gosched()
			l.collectOutput(flushes)
			flushes.runDeferred()
			runtime.Gosched() // The scheduler now and then resumes a yielding goroutine before the others.
		}
	}
}

func (l *loop) dispatchEvents(eventCount int) {
	sources := *l.sources.Load()
	for _, event := range l.events[:eventCount] {
		if s := sources[event.Fd]; s != nil {
			s.handle(event.Events)
		}
	}
}

func (l *loop) waitForEvents() (eventCount int) {
	start := wait.GetMonotonicTime()
	defer l.usage.addWait(start)
	if shouldSpin := l.shouldSpin.Load(); shouldSpin != nil && (*shouldSpin)() {
		for eventCount = l.poll(0); eventCount == 0 && (*shouldSpin)(); eventCount = l.poll(0) {
			runtime.Gosched()
		}
		spinTime.Add(int64(wait.GetMonotonicTime() - start))
	}
	if eventCount == 0 && hasOneProcessor.Load() && !wait.HasShortSleep() {
		eventCount = l.poll(holdMilliseconds)
	}
	if eventCount == 0 {
		eventCount = l.park()
	}
	return eventCount
}

func (l *loop) park() int {
	_ = l.file.Read(l.tryUnpark) // The file is never closed.
	return l.unparkedCount
}

func (l *loop) poll(timeoutMilliseconds uintptr) int {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(l.descriptor), uintptr(unsafe.Pointer(&l.events)),
		uintptr(len(l.events)), timeoutMilliseconds, 0, 0)
	if errno != 0 { // The runtime has sent a signal, to get the processor back.
		return 0
	}
	return int(count)
}
