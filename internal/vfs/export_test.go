package vfs

import (
	"context"
	"reflect"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/dirpage"
)

// ReadEntriesForLater is a read ahead of all entries that pauses until the result is called.
func (fs *FileSystem) ReadEntriesForLater(t *testing.T, directory uint64) (remember func()) {
	snapshot, err := fs.client.Read(t.Context(), kv.List(meta.ClassEntry.Key(directory)))
	require.NoError(t, err)
	entries := dirpage.DecodeEntries(snapshot.Results[0].Pairs)
	return func() {
		n := fs.table.acquire(directory)
		defer fs.table.release(n)
		fs.session.Load().metadata.RememberEntries(&n.Inode, entries, snapshot.Revision)
	}
}

// BlockCloses makes each Close of the file wait between its decision on the exclusive lock and the removal of its handle.
func (h *Handle) BlockCloses() (unblock func()) {
	mutex := (*sync.Mutex)(reflect.ValueOf(&h.inode.subscription).Elem().FieldByName("subscription").FieldByName("mutex").Addr().UnsafePointer())
	mutex.Lock()
	return mutex.Unlock
}

// StartTruncationWait acts as a release of the file's lock that waits for writeback.
func (h *Handle) StartTruncationWait() (finish func()) { return h.inode.kernel.StartTruncationWait() }

// RefreshAfterOpen acts as the end of an OPEN request for a subscribed handle.
func (h *Handle) RefreshAfterOpen(ctx context.Context) error {
	return h.fs.kernelCopies.RefreshAfterOpen(ctx, h.GetKernelCopy())
}

// StartTruncationRequest acts as a truncating SETATTR that lasts until answer is called.
func (h *Handle) StartTruncationRequest(interrupt func()) (answer func()) {
	return h.fs.GetKernelCopies().StartTruncationRequest(h.inode.GetNumber(), interrupt)
}

// Truncate is SetAttributes for the size of the handle's file.
func (h *Handle) Truncate(ctx context.Context, size uint64) error {
	_, err := h.fs.SetAttributes(ctx, h.inode.GetNumber(), AttributeChange{Size: &size, Handle: h})
	return err
}

// HasAdvisoryLock reports whether the handle has a lock that matches.
func (h *Handle) HasAdvisoryLock(matches func(meta.AdvisoryLock) bool) bool {
	return slices.ContainsFunc(h.inode.open.locks.ListRanges(&h.locks), matches)
}
