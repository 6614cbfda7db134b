package vmpause

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// findHostClock prefers KVM's PTP clock, which needs the module ptp_kvm and access to its device.
func findHostClock() (_ hostClock, isFound bool) {
	namePaths, _ := filepath.Glob("/sys/class/ptp/*/clock_name") // The pattern is valid.
	for _, path := range namePaths {
		if name, _ := os.ReadFile(path); string(name) == "KVM virtual PTP\n" {
			if clock, err := openPTPClock("/dev/" + filepath.Base(filepath.Dir(path))); err == nil {
				return clock, true
			}
		}
	}
	if !isGuest(os.DirFS("/")) {
		return hostClock{}, false
	}
	clock, err := openRTC("/sys/class/rtc/rtc0/since_epoch")
	return clock, err == nil
}

func openPTPClock(path string) (hostClock, error) {
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return hostClock{}, err
	}
	read := func() (time.Duration, error) {
		var now unix.Timespec
		err := unix.ClockGettime(unix.FdToClockID(descriptor), &now)
		return time.Duration(now.Nano()), err
	}
	if _, err := read(); err != nil { // The host's own clock source must be the TSC.
		_ = unix.Close(descriptor) // It is read-only.
		return hostClock{}, err
	}
	return hostClock{read: read, resolution: time.Millisecond}, nil
}

// openRTC uses sysfs, because only one process can have /dev/rtc open.
func openRTC(path string) (hostClock, error) {
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	return hostClock{resolution: time.Second, isSlow: true, read: func() (time.Duration, error) {
		var text [32]byte
		length, err := unix.Pread(descriptor, text[:], 0)
		if err != nil {
			return 0, err
		}
		seconds, err := strconv.ParseInt(strings.TrimSpace(string(text[:length])), 10, 64)
		return time.Duration(seconds) * time.Second, err
	}}, err
}
