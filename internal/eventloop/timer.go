package eventloop

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Timer is a timer of the main loop. Unlike the runtime's, it is not late while the loop sleeps, and the goroutines that
// it wakes share a flush. Reset must not overlap or follow Close.
type Timer struct{ source *Source }

// NewTimer returns a stopped timer. handle is as in Watch.
func NewTimer(handle func()) (*Timer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	source, err := Watch(descriptor, unix.EPOLLIN|unix.EPOLLET, func(uint32) { handle() })
	if err != nil {
		_ = unix.Close(descriptor)
		return nil, err
	}
	return &Timer{source}, nil
}

// Reset makes the timer expire once, after delay.
func (t *Timer) Reset(delay time.Duration) {
	expiry := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(delay, 1)))}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(t.source.descriptor), 0, uintptr(unsafe.Pointer(&expiry)), 0, 0, 0)
}

// Close releases the timer's descriptor.
func (t *Timer) Close() {
	t.source.Remove()
	_ = unix.Close(t.source.descriptor)
}
