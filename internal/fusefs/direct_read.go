package fusefs

import (
	"context"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
)

// isFillForDirectRead reports whether thread is in a read from an O_DIRECT descriptor, which pins the filled pages.
func isFillForDirectRead(ctx context.Context, file *openFile, thread uint32) bool {
	call, state := procinfo.Host.PollCall(ctx, thread, procinfo.ShortRunTime)
	if state == procinfo.StillRunning { // The caller of a readahead may keep pinning earlier pages.
		return file.directReader.Load() == thread
	}
	if state == procinfo.BlockedInCall && call.IsRead() {
		if flags, isKnown := procinfo.Host.ReadOpenFlags(thread, call.GetDescriptor()); isKnown && flags&unix.O_DIRECT != 0 {
			file.directReader.Store(thread)
			return true
		}
	}
	file.directReader.Store(0)
	return false
}
