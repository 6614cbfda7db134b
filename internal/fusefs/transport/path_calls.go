package transport

import (
	"time"

	"github.com/leasefs/leasefs/internal/wait"
)

// NoteCall implements pathcall.Pacer.
func (d *Device) NoteCall() { d.detector.lastEventAt.Store(int64(wait.GetMonotonicTime())) }

// IsPolling implements pathcall.Pacer. It turns false no later than the event loop's polling, which would otherwise sleep beside a runnable poller.
func (d *Device) IsPolling() bool {
	return d.detector.isSerial.Load() && wait.GetMonotonicTime()-time.Duration(d.detector.lastEventAt.Load()) < pollWindow
}
