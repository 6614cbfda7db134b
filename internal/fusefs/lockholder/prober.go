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
	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
)

// errNoDuplicate means that the main thread lacks the descriptor's table before Linux 6.9, or that a security policy forbids pidfd_getfd.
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

// findHandle reports false if the descriptor has been closed, or belongs to another mount by now. An execve of process can give procinfo.ErrBlocked.
func (p *Prober) findHandle(process uint32, file procinfo.OpenFile) (handle uint64, isKnown bool, _ error) {
	if _, state := procinfo.Host.SampleCall(file.Thread); state == procinfo.InExecve { // Each repetition would block another thread.
		return 0, false, procinfo.ErrBlocked
	}
	type result struct {
		handle  uint64
		isKnown bool
		err     error
	}
	results := make(chan result, 2)
	isolation.RunOnDisposableThread(func() {
		var duplicate int
		err := isolation.DetachDescriptors()
		if err == nil {
			procinfo.RunBlockingCall(func() { duplicate, err = duplicateDescriptor(process, file) }, func() { results <- result{err: procinfo.ErrBlocked} })
		}
		if err != nil {
			results <- result{err: err}
			return
		}
		p.ProbeAndClose(duplicate, func(handle uint64, isKnown bool) { results <- result{handle, isKnown, nil} })
	})
	first := <-results
	return first.handle, first.isKnown, first.err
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
		return 0, errors.Join(errNoDuplicate, err)
	}
	defer unix.Close(pidfd)
	return unix.PidfdGetfd(pidfd, descriptor, 0)
}

func duplicateDescriptor(process uint32, file procinfo.OpenFile) (int, error) {
	descriptor, err := DuplicateThreadDescriptor(process, file.Thread, file.Descriptor)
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
