package fusefs

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/childcall"
	"github.com/leasefs/leasefs/internal/fusefs/lockholder"
	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/fusefs/sparse"
	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/wait"
)

// /proc does not show whether a writable descriptor of the closed file's inode is a duplicate of the closed one, or comes from another
// open. Its access mode can, because that never changes. Otherwise a request through a duplicate of it shows its FUSE handle.
// Every doubt means that it is a duplicate, which leaves the handle unfinished until its RELEASE.

const (
	// maxProbedDescriptors keeps the cost of a close from growing with the opens of one file by one process.
	maxProbedDescriptors = 16
	// descriptorProbeTimeout covers a probe whose request the node does not read, as at its memory limit.
	descriptorProbeTimeout = time.Second
	// blockedProbeInterval is the time between two checks for a probe that waits for an execve, which can be waiting for a FLUSH.
	blockedProbeInterval = 2 * time.Millisecond
)

// descriptorMatcher implements lastclose.Matcher for one FLUSH.
type descriptorMatcher struct {
	*operations
	file   *openFile
	handle uint64
	// earlierOpeners is the result of ListOtherOpeners before any scan, whose descriptors can be released during it.
	earlierOpeners []uint32
}

// MayHaveOwn implements lastclose.Matcher.
func (m *descriptorMatcher) MayHaveOwn(thread uint32, descriptors []procinfo.WritableDescriptor) bool {
	var numbers []int
	isWriteOnly := !m.file.IsMappableForWriting()
	for _, descriptor := range descriptors {
		if descriptor.IsWriteOnly == isWriteOnly {
			numbers = append(numbers, descriptor.Number)
		}
	}
	if len(numbers) == 0 {
		return false
	}
	return len(numbers) > maxProbedDescriptors || !m.mayHaveOtherHandle(thread) || !m.areOtherHandles(thread, numbers)
}

// mayHaveOtherHandle reports whether the process of thread can have opened or inherited another handle with the same access mode.
func (m *descriptorMatcher) mayHaveOtherHandle(thread uint32) bool {
	openers := append(m.file.ListOtherOpeners(), m.earlierOpeners...)
	if len(openers) == 0 {
		return false
	}
	lineage := append(m.server.proc.ListLineage(thread), 0) // An opener that has exited has the process id 0.
	return slices.ContainsFunc(openers, func(opener uint32) bool { return slices.Contains(lineage, m.server.proc.ReadProcessID(opener)) })
}

// areOtherHandles reports whether each of the descriptors numbers of thread is known to be closed, or to have another handle.
func (m *descriptorMatcher) areOtherHandles(thread uint32, numbers []int) bool {
	ctx, cancel := context.WithTimeout(context.Background(), descriptorProbeTimeout)
	defer cancel()
	inode, _ := m.file.Identify()
	finish := sync.OnceFunc(m.descriptorProbes.add(inode))
	// duplicator is the probing thread while it duplicates a descriptor.
	var duplicator atomic.Uint32
	go func() {
		for wait.Sleep(ctx, blockedProbeInterval) == nil {
			if id := duplicator.Load(); id != 0 && m.server.proc.IsUninterruptible(id) && duplicator.Load() == id {
				cancel()
			}
		}
	}()
	process := m.server.proc.ReadProcessID(thread)
	exit, err := runOnIsolatedThread(ctx, func() error {
		defer finish()
		for _, number := range numbers {
			if duplicator.Store(uint32(unix.Gettid())); ctx.Err() != nil {
				return ctx.Err()
			}
			duplicate, err := lockholder.DuplicateThreadDescriptor(process, thread, number)
			if duplicator.Store(0); errors.Is(err, unix.EBADF) {
				continue
			} else if err != nil {
				return err
			}
			if !m.probeAndClose(duplicate) {
				return unix.EEXIST
			}
		}
		return nil
	})
	// After a timeout, closes keep waiting for a probe that has a duplicate, but not for one that can be waiting for them.
	if exit(); err == nil || !errors.Is(err, ctx.Err()) || duplicator.Load() != 0 {
		finish()
	}
	return err == nil
}

// probeAndClose requires an isolated thread. It reports whether duplicate is known to have another handle.
func (m *descriptorMatcher) probeAndClose(duplicate int) (isOther bool) {
	hook.Pause(hook.BeforeDescriptorProbe)
	var status unix.Statx_t
	err := unix.Statx(duplicate, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, 0, &status)
	if err == nil && unix.Mkdev(status.Dev_major, status.Dev_minor) != m.server.device.Number { // The number has been reused since the scan.
		_, _ = childcall.Syscall(unix.SYS_CLOSE, uintptr(duplicate))
		return true
	}
	m.server.lostLocks.killer.ProbeAndClose(duplicate, func(handle uint64, isKnown bool) { isOther = isKnown && handle != m.handle })
	return isOther
}

// descriptorProbes has the inode of each running areOtherHandles. Its duplicate delays the RELEASE of another handle, and with that
// the end of its flock and of its write access. So no close of that inode returns meanwhile.
type descriptorProbes struct {
	inodes sparse.Map[chan struct{}, uint64]
}

func (p *descriptorProbes) add(inode uint64) (finish func()) {
	finished := make(chan struct{})
	p.inodes.Set(finished, inode)
	return func() {
		p.inodes.Remove(finished, inode)
		close(finished)
	}
}

// waitForInode returns early if ctx ends.
func (p *descriptorProbes) waitForInode(ctx context.Context, inode uint64) {
	for finished, probed := range p.inodes.Clone() {
		if probed == inode {
			_ = waitForChannel(ctx, finished) // The close must go on in any case.
		}
	}
}
