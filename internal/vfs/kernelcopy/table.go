package kernelcopy

import (
	"context"
	"sync/atomic"
	"syscall"

	"github.com/leasefs/leasefs/internal/kernelcall"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/monotonic"
)

// TableConfig is the dependencies of a Table.
type TableConfig struct {
	Inodes *metacache.Table
	Clock  *monotonic.Clock
	// GetFile returns the File of an entry of Inodes.
	GetFile func(*metacache.Inode) *File
	// GetManager returns the Manager of the current incarnation.
	GetManager func() *Manager
}

// Table is the entry point for the server of the kernel's requests. It finds each File by inode number, and outlives incarnations.
type Table struct {
	config           TableConfig
	runningFillCount atomic.Int32
}

// NewTable starts no goroutine.
func NewTable(config TableConfig) *Table { return &Table{config: config} }

// acquire keeps the inode in the table until release.
func (t *Table) acquire(number uint64) (*metacache.Inode, *File) {
	inode := t.config.Inodes.Acquire(number)
	return inode, t.config.GetFile(inode)
}

func (t *Table) release(inode *metacache.Inode) { t.config.Inodes.Release(inode) }

// RefreshAfterOpen is Manager.RefreshAfterOpen.
func (t *Table) RefreshAfterOpen(ctx context.Context, n *File) error {
	return t.config.GetManager().RefreshAfterOpen(ctx, n)
}

// UndoForeignRaises is Manager.UndoForeignRaises.
func (t *Table) UndoForeignRaises(ctx context.Context, n *File) error {
	return t.config.GetManager().UndoForeignRaises(ctx, n)
}

// UpdateKernelCopy is Manager.UpdateKernelCopy.
func (t *Table) UpdateKernelCopy(ctx context.Context, file *metacache.Attributes, classify func() AttributeUse, update func(KernelUpdate) (bool, error)) error {
	inode, n := t.acquire(file.Inode)
	defer t.release(inode)
	return t.config.GetManager().UpdateKernelCopy(ctx, n, file, classify, update)
}

// NoteInodeLockHolder is File.NoteInodeLockHolder.
func (t *Table) NoteInodeLockHolder(number uint64) {
	inode, n := t.acquire(number)
	defer t.release(inode)
	n.NoteInodeLockHolder()
}

// WatchCall is File.WatchCall.
func (t *Table) WatchCall(number uint64, watch func() kernelcall.Inspector) {
	inode, n := t.acquire(number)
	defer t.release(inode)
	n.WatchCall(watch)
}

// ListFilledRegions is pageset.Set.ListFilledRegions for the kernel's pages of a file. It does not block.
func (t *Table) ListFilledRegions(number uint64) []uint64 {
	inode, n := t.acquire(number)
	defer t.release(inode)
	if pages := n.pages.Load(); pages != nil {
		return pages.ListFilledRegions()
	}
	return nil
}

// NoteStores gives a file whose mapping has new stores the present modification time. A writeback sets none itself. It does not block.
func (t *Table) NoteStores(number uint64) {
	inode, n := t.acquire(number)
	defer t.release(inode)
	n.NoteStores(t.config.Clock.GetNext())
}

// NeedsSizeCheck precedes a GETATTR or LOOKUP reply with file. If it reports true, the caller must either call
// SetKernelSize, or make the kernel ignore the reply.
func (t *Table) NeedsSizeCheck(file *metacache.Attributes) bool {
	if file.Mode&syscall.S_IFMT != syscall.S_IFREG {
		return false
	}
	inode, n := t.acquire(file.Inode)
	defer t.release(inode)
	return n.NeedsSizeCheck(file.Size)
}

// SetKernelSize is Manager.SetKernelSize.
func (t *Table) SetKernelSize(ctx context.Context, file *metacache.Attributes, mayWait bool) (isLimited bool, err error) {
	inode, n := t.acquire(file.Inode)
	defer t.release(inode)
	return t.config.GetManager().SetKernelSize(ctx, n, file, mayWait)
}

// PrepareRefreshReply is Manager.PrepareRefreshReply. It does nothing unless file is a regular file.
func (t *Table) PrepareRefreshReply(ctx context.Context, file *metacache.Attributes, readKernelSize func() (size uint64, isKnown bool), stat OwnStat) error {
	if file.Mode&syscall.S_IFMT != syscall.S_IFREG {
		return nil
	}
	inode, n := t.acquire(file.Inode)
	defer t.release(inode)
	return t.config.GetManager().PrepareRefreshReply(ctx, n, file, readKernelSize, stat)
}

// StartTruncationRequest is File.StartTruncationRequest.
func (t *Table) StartTruncationRequest(number uint64, interrupt func()) (finish func()) {
	inode, n := t.acquire(number)
	finishRequest := n.StartTruncationRequest(t.config.GetManager, interrupt)
	return func() {
		finishRequest()
		t.release(inode)
	}
}
