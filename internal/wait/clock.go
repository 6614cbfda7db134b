package wait

import (
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxCalibrationTime bounds the error of GetBootTime.
	maxCalibrationTime = 10 * time.Microsecond
	// maxWallClockStep is far below the length of any suspension.
	maxWallClockStep = 100 * time.Microsecond
)

var processStart = time.Now()

// clockOffsets has the differences of two clocks from GetMonotonicTime.
type clockOffsets struct{ boot, wall time.Duration }

var calibration atomic.Pointer[clockOffsets]

// GetMonotonicTime returns the time since the start of the process, without suspensions of the machine.
func GetMonotonicTime() time.Duration { return time.Since(processStart) }

// GetBootTime returns CLOCK_BOOTTIME, which keeps running while the machine is suspended.
//
// The runtime reads only the monotonic and the wall clock without a system call. A suspension adds the same time
// to the wall clock as to this one, so the offset of this one holds for as long as that of the wall clock does.
func GetBootTime() time.Duration {
	now := time.Now()
	monotonic := now.Sub(processStart)
	wallOffset := time.Duration(now.UnixNano()) - monotonic
	previous := calibration.Load()
	if previous != nil && (wallOffset-previous.wall).Abs() < maxWallClockStep {
		return monotonic + previous.boot
	}
	var boot unix.Timespec
	// unix.ClockGettime would wake the runtime's monitor thread. The call fails only for an unknown clock.
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&boot)), 0)
	if end := time.Now(); end.Sub(now) < maxCalibrationTime && time.Duration(end.UnixNano()-now.UnixNano()).Abs() < maxCalibrationTime {
		calibration.Store(&clockOffsets{time.Duration(boot.Nano()) - monotonic, wallOffset})
	}
	return time.Duration(boot.Nano())
}
