package transport

import (
	"time"

	"golang.org/x/sys/unix"
)

const emptyQueuePollInterval = 200 * time.Microsecond

// WaitForEmptyQueue returns once each request that the kernel had queued before the call has been read and has passed Handler.Inspect, or after timeout.
func (d *Device) WaitForEmptyQueue(timeout time.Duration) {
	for start := time.Now(); !d.isQueueEmpty() && time.Since(start) < timeout; {
		time.Sleep(emptyQueuePollInterval)
	}
}

func (d *Device) isQueueEmpty() (isEmpty bool) {
	d.reading.Lock()
	defer d.reading.Unlock()
	d.descriptor.Use(func(number uintptr) {
		readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(number), Events: unix.POLLIN}}, 0)
		isEmpty = readyCount == 0 && err == nil
	})
	return isEmpty
}
