package lockholder

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/childcall"
	"github.com/leasefs/leasefs/internal/fusefs/isolation"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
)

// errNoDuplicate means that the main thread of the process has exited, or that a security policy forbids pidfd_getfd.
var errNoDuplicate = errors.New("the descriptor cannot be duplicated")

// Prober finds the FUSE handle of another process's descriptor, which /proc does not show.
type Prober struct {
	runningCount atomic.Int32
	// probes has a *probe for each thread that has a duplicate.
	probes sync.Map
}

type probe struct {
	// handle is valid once isAnswered is set.
	handle     atomic.Uint64
	isAnswered atomic.Bool
}

// findHandle reports false if the descriptor has been closed, or belongs to another mount by now.
func (p *Prober) findHandle(process uint32, descriptor int) (handle uint64, isKnown bool, _ error) {
	finished := make(chan error)
	isolation.RunOnDisposableThread(func() {
		if err := isolation.DetachDescriptors(); err != nil {
			finished <- err
			return
		}
		duplicate, err := duplicateDescriptor(process, descriptor)
		if err != nil {
			finished <- err
			return
		}
		p.ProbeAndClose(duplicate, func(found uint64, isFound bool) {
			handle, isKnown = found, isFound
			finished <- nil
		})
	})
	err := <-finished
	return handle, isKnown, err
}

// ProbeAndClose requires a thread with a descriptor table of its own. It passes the FUSE handle of duplicate to report, and then closes
// that. The close waits for the file's writeback, and so possibly for the node's next incarnation. It can also take the file's lock.
func (p *Prober) ProbeAndClose(duplicate int, report func(handle uint64, isKnown bool)) {
	var result probe
	thread := uint32(unix.Gettid())
	p.probes.Store(thread, &result)
	p.runningCount.Add(1)
	defer p.runningCount.Add(-1)
	defer p.probes.Delete(thread)
	for errors.Is(unix.FcntlFlock(uintptr(duplicate), unix.F_OFD_GETLK, &unix.Flock_t{Type: unix.F_RDLCK}), unix.EINTR) {
	}
	report(result.handle.Load(), result.isAnswered.Load())
	_, _ = childcall.Syscall(unix.SYS_CLOSE, uintptr(duplicate))
}

// DuplicateThreadDescriptor returns EBADF only if thread, which belongs to process, has no such descriptor. It waits for an execve of process.
func DuplicateThreadDescriptor(process, thread uint32, descriptor int) (duplicate int, _ error) {
	const pidfdThread, kcmpFiles = unix.O_EXCL, 2
	pidfd, err := unix.PidfdOpen(int(thread), pidfdThread)
	if errors.Is(err, unix.EINVAL) { // Before Linux 6.9, a pidfd reaches only the table of the main thread.
		if order, _, errno := unix.Syscall(unix.SYS_KCMP, uintptr(process), uintptr(thread), kcmpFiles); thread != process && (errno != 0 || order != 0) {
			return 0, errNoDuplicate
		}
		pidfd, err = unix.PidfdOpen(int(process), 0)
	}
	if err != nil {
		return 0, errNoDuplicate
	}
	defer unix.Close(pidfd)
	return unix.PidfdGetfd(pidfd, descriptor, 0)
}

func duplicateDescriptor(process uint32, descriptor int) (int, error) {
	pidfd, err := unix.PidfdOpen(int(process), 0)
	if err == nil {
		defer unix.Close(pidfd)
		descriptor, err = unix.PidfdGetfd(pidfd, descriptor, 0)
	}
	if errors.Is(err, unix.EMFILE) || errors.Is(err, unix.ENFILE) || errors.Is(err, unix.ENOMEM) {
		return 0, os.NewSyscallError("pidfd_getfd", err)
	} else if err != nil {
		return 0, errNoDuplicate
	}
	return descriptor, nil
}

// TryAnswer returns the reply to r if a probe has sent it, and otherwise nil. It does not block.
func (p *Prober) TryAnswer(r transport.Request) (reply []byte) {
	header := r.GetHeader()
	if p.runningCount.Load() == 0 || header.Opcode != transport.OpGetLock && header.Opcode != transport.OpFlush {
		return nil
	}
	value, isProbe := p.probes.Load(header.Pid)
	if !isProbe {
		return nil
	}
	status := fuse.OK
	if result := value.(*probe); header.Opcode == transport.OpGetLock {
		result.handle.Store(transport.CastPrefix[fuse.LkIn](r).Fh)
		result.isAnswered.Store(true)
		status = fuse.Status(unix.ENOLCK)
	}
	return transport.EncodeStatus(header.Unique, status)
}
