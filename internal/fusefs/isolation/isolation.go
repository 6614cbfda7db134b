// Package isolation prepares threads for calls on the own mount of this process, which must not keep its descriptors open.
package isolation

import (
	"os"
	"runtime"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
)

// RunOnDisposableThread starts task on a thread that ends after it. The main thread cannot end.
func RunOnDisposableThread(task func()) {
	started := make(chan struct{})
	go func() {
		if runtime.LockOSThread(); unix.Gettid() == os.Getpid() {
			RunOnDisposableThread(task)
			runtime.UnlockOSThread()
			close(started)
			return
		}
		close(started)
		task()
	}()
	<-started
}

// DetachDescriptors leaves the calling thread only kept, the standard streams and the runtime's poller.
func DetachDescriptors(kept ...int) error {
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
