package watchdog

import (
	"context"
	"maps"
	"time"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/mountstate"
	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/wait"
)

// sizeIncrement leaves the result of FIONREAD unchanged, which has 32 bits.
const sizeIncrement = 1 << 32

// raiseSizes makes copy_file_range, splice and asynchronous reads send a request, which fails, where they would report the end of the
// file at the kernel's old size.
func (c *child) raiseSizes(inodes map[uint64]bool) {
	c.state.StartSizeRaise()
	for remaining := maps.Clone(inodes); len(remaining) > 0 && !c.HasEnded(); {
		canNodeReply, files, raisable := !wait.IsClosed(c.nodeClosed), c.state.ListFiles(), maps.Clone(remaining)
		for _, file := range files {
			if canNodeReply && file.HasRunningSizeReply() {
				delete(raisable, file.Inode)
			}
		}
		if omitRunningSeeks(raisable, files); len(raisable) == 0 {
			time.Sleep(validityPollInterval)
			continue
		}
		for inode, size := range c.readKernelSizes(raisable, func() bool { return true }) {
			c.connection.RaiseSize(inode, size+sizeIncrement)
		}
		maps.DeleteFunc(remaining, func(inode uint64, _ bool) bool { return raisable[inode] })
	}
}

// omitRunningSeeks removes each of inodes for which a thread has got the reply to a seek, and may not have read the kernel's size yet.
// That thread would return a raised size.
func omitRunningSeeks(inodes map[uint64]bool, files []mountstate.File) {
	ctx, cancel := context.WithTimeout(context.Background(), validityPollInterval)
	defer cancel()
	isSeeking := map[uint32]bool{0: false}
	for _, file := range files {
		thread := file.GetSeekThread()
		if _, isKnown := isSeeking[thread]; inodes[file.Inode] && !isKnown {
			isSeeking[thread] = mayBeFinishingSeek(ctx, thread)
		}
		if isSeeking[thread] {
			delete(inodes, file.Inode)
		}
	}
}

// mayBeFinishingSeek reports false once thread has used more CPU time than the rest of a seek takes, or has blocked. After its reply,
// a seek blocks only for pages. It reports true if ctx ends first.
func mayBeFinishingSeek(ctx context.Context, thread uint32) bool {
	call, state := procinfo.Host.SampleCall(thread)
	if state == procinfo.StillRunning {
		if call, state = procinfo.Host.PollCall(ctx, thread, procinfo.ShortRunTime); state == procinfo.Unknown && ctx.Err() != nil {
			return true
		}
	}
	return state == procinfo.BlockedInCall && call.Number == unix.SYS_LSEEK && procinfo.Host.IsWaitingForPage(thread)
}
