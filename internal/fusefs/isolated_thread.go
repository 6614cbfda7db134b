package fusefs

import (
	"context"
	"os"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/eventloop"
	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
)

// runOnIsolatedThread runs a task that may send requests to this process's own mount, and waits for it
// or for the end of ctx. The descriptors that task opens are closed, in the background, after exit is called.
//
// A thread that waits for a reply cannot be killed. If it shared the FUSE descriptor, a killed node
// would never close that, and its mount would hang. So the thread gets a descriptor table of its own,
// and task must use no descriptor of the process: it may not call the store or the disk.
func runOnIsolatedThread(ctx context.Context, task func() error) (exit func(), err error) {
	t := isolatedTask{task, make(chan error, 1), make(chan struct{})}
	eventloop.ReserveProcessors()
	select {
	case idleIsolatedThreads <- t:
	default:
		idleThreads := idleIsolatedThreads
		runOnDisposableThread(func() { runIsolatedTasks(t, idleThreads) })
	}
	select {
	case err = <-t.done:
	case <-ctx.Done():
		err = ctx.Err()
	}
	return func() { close(t.exiting) }, err
}

// isolatedThreadTimeout is how long a thread waits for another task. Its start costs more than most tasks.
const isolatedThreadTimeout = time.Second

type isolatedTask struct {
	run     func() error
	done    chan error
	exiting chan struct{}
}

var idleIsolatedThreads = make(chan isolatedTask)

func runIsolatedTasks(t isolatedTask, nextTasks <-chan isolatedTask) {
	for err := detachDescriptors(); ; err = nil {
		if err == nil {
			err = t.run()
		}
		eventloop.ReleaseProcessors()
		t.done <- err
		if <-t.exiting; detachDescriptors() != nil {
			return
		}
		select {
		case t = <-nextTasks:
		case <-time.After(isolatedThreadTimeout):
			return
		}
	}
}

// runOnDisposableThread starts task on a thread that ends after it. The main thread cannot end.
func runOnDisposableThread(task func()) {
	started := make(chan struct{})
	go func() {
		if runtime.LockOSThread(); unix.Gettid() == os.Getpid() {
			runOnDisposableThread(task)
			runtime.UnlockOSThread()
			close(started)
			return
		}
		close(started)
		task()
	}()
	<-started
}

// detachDescriptors leaves the calling thread only kept, the standard streams and the runtime's poller.
func detachDescriptors(kept ...int) error {
	if err := unix.Unshare(unix.CLONE_FILES); err != nil {
		return os.NewSyscallError("unshare", err)
	}
	descriptors, err := procinfo.Host.ListOwnFileDescriptors()
	for _, descriptor := range descriptors {
		if descriptor > unix.Stderr && !slices.Contains(kept, descriptor) {
			_ = unix.Close(descriptor)
		}
	}
	return err
}
