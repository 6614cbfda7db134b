package fusefs

import (
	"context"
	"time"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/eventloop"
	"github.com/leasefs/leasefs/internal/fusefs/childcall"
	"github.com/leasefs/leasefs/internal/fusefs/isolation"
)

// runOnIsolatedThread runs a task that may send requests to this process's own mount, and waits for it
// or for the end of ctx. The descriptors that task opens are closed, in the background, after exit is called.
//
// A thread that waits for a reply cannot be killed. If it shared the FUSE descriptor, a killed node
// would never close that, and its mount would hang. So the thread gets a descriptor table of its own,
// and task must use no descriptor of the process: it may not call the store or the disk. A call that takes the kernel's
// lock of a file or directory must also go through childcall.
func runOnIsolatedThread(ctx context.Context, task func() error) (exit func(), err error) {
	t := isolatedTask{task, make(chan error, 1), make(chan struct{})}
	eventloop.ReserveProcessors()
	select {
	case idleIsolatedThreads <- t:
	default:
		idleThreads := idleIsolatedThreads
		isolation.RunOnDisposableThread(func() { runIsolatedTasks(t, idleThreads) })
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
	for err := isolation.DetachDescriptors(); ; err = nil {
		if err == nil {
			err = t.run()
		}
		eventloop.ReleaseProcessors()
		t.done <- err
		if <-t.exiting; isolation.DetachDescriptors() != nil {
			return
		}
		select {
		case t = <-nextTasks:
		case <-time.After(isolatedThreadTimeout):
			return
		}
	}
}

// openBelow requires an isolated thread. root is opened directly, because a child may lack the permission for this process's paths in /proc.
func openBelow(root, relativePath string, flags int) (descriptor int, _ error) {
	directory, err := unix.Open(root, unix.O_PATH, 0)
	if err != nil {
		return -1, err
	}
	defer unix.Close(directory)
	return childcall.Openat(directory, relativePath, flags, 0)
}
