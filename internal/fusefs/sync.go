package fusefs

import (
	"context"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
)

// syncSearchTimeout limits the wait for threads that get no CPU time. A missed sync still publishes, but leaves an output unsaved.
const syncSearchTimeout = 2 * time.Second

var _ transport.Syncer = (*Server)(nil)

// SyncAll implements transport.Syncer.
func (s *Server) SyncAll(cancel <-chan struct{}) error {
	ctx := interruption(cancel)
	return s.operations.fs.SyncAllIfRequested(ctx, func() bool { return s.hasSyncingThread(ctx) })
}

// hasSyncingThread reports whether a thread is in sync(2) or syncfs(2). Such a thread waits for the running SyncAll, or starts another.
func (s *Server) hasSyncingThread(ctx context.Context) bool {
	isSync := func(call procinfo.Call, state procinfo.ThreadState) bool {
		return state == procinfo.BlockedInCall && (call.Number == unix.SYS_SYNC || call.Number == unix.SYS_SYNCFS)
	}
	var running []uint32
	for _, process := range s.proc.ListProcesses() {
		if int(process) == os.Getpid() {
			continue
		}
		threads, _ := s.proc.ListThreads(process) // The process may have exited.
		for _, thread := range threads {
			if call, state := s.proc.SampleCall(thread); isSync(call, state) {
				return true
			} else if state == procinfo.StillRunning {
				running = append(running, thread)
			}
		}
	}
	// The caller may not have blocked yet.
	ctx, cancel := context.WithTimeout(ctx, syncSearchTimeout)
	defer cancel()
	return slices.ContainsFunc(running, func(thread uint32) bool {
		return (ctx.Err() == nil && isSync(s.proc.PollCall(ctx, thread, maxBlockingRunTime))) || isSync(s.proc.SampleCall(thread))
	})
}
