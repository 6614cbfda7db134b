package kernelcopy

import (
	"context"
	"fmt"

	"github.com/leasefs/leasefs/internal/vfs/monotonic"
	"github.com/leasefs/leasefs/internal/wait"
)

// Before Linux 6.16 the writeback of a page can arrive after its invalidation, and would then replace newer data.

// mayHaveLateWriteback reports whether a page that has left the set can still be written back.
func (p *Pages) mayHaveLateWriteback() bool {
	return p.awaitedInvalidationCount.Load() < p.invalidationCount.Load()
}

// waitForInvalidatedPages waits for the writeback of the pages that have been invalidated, unless that is suspended.
func (m *Manager) waitForInvalidatedPages(ctx context.Context, n *File, pages *Pages) error {
	invalidationCount := pages.invalidationCount.Load()
	err := m.config.Kernel.WaitForWriteback(ctx, n.inode.GetNumber())
	if err == nil {
		monotonic.RaiseTo(&pages.awaitedInvalidationCount, invalidationCount)
	}
	return err
}

// WaitForStartedWriteback returns once the pages whose writeback the kernel has begun are in the file's buffer. Before Linux 6.16, syncfs(2)
// does not wait for those, and its own request can overtake them.
func (m *Manager) WaitForStartedWriteback(ctx context.Context, n *File) error {
	kernel, number := m.config.Kernel, n.inode.GetNumber()
	for refusedProbeCount := 0; refusedProbeCount < maxRefusedProbes; {
		pages, start := n.pages.Load(), m.incarnation.Now()
		// A drop waits for the writeback itself, and a queued page keeps its handle from being released.
		if pages == nil || !n.content.MayHaveWritableMapping() || kernel.WaitForSuspendedWriteback(ctx, number, pages.ListFilledRegions()) {
			return nil
		} else if m.incarnation.Now()-start < suspendedWritebackTimeout {
			refusedProbeCount++
		}
		if err := wait.Sleep(ctx, suspendedWritebackTimeout); err != nil {
			return err
		}
	}
	return fmt.Errorf("cannot wait for the writeback of inode %d: %d probes were refused", number, maxRefusedProbes)
}

// drainWriteback returns once the writeback of pages, which may be nil, has arrived. It waits for the kernel's lock of the
// file, under which a call suspends that queue, so no request may wait for it.
func (m *Manager) drainWriteback(ctx context.Context, inode uint64, pages *Pages) {
	if kernel := m.config.Kernel; pages != nil && !kernel.WaitForSuspendedWriteback(ctx, inode, pages.ListFilledRegions()) {
		kernel.ProbeInodeLock(ctx, 0, inode)
		_ = kernel.WaitForWriteback(ctx, inode) // It fails only when the file system stops.
	}
}
