package scenario

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/leasefs/leasefs/internal/wait"
)

const pageSize = 4096

type pageKey struct{ inode, offset uint64 }

type cleanPage struct {
	data []byte
	// file is the mapping that filled the page, during incarnation.
	file        *openFile
	incarnation uint64
}

type dirtyPage struct {
	pageKey
	file *openFile
	data []byte
	err  error
}

func (k *kernel) lockPage(key pageKey) *wait.Mutex {
	k.mutex.Lock()
	if k.pageLocks[key] == nil {
		k.pageLocks[key] = new(wait.Mutex)
	}
	pageLock := k.pageLocks[key]
	k.mutex.Unlock()
	pageLock.MustLock()
	return pageLock
}

// InvalidatePages waits for each locked page of the range in turn, as invalidate_inode_pages2_range does.
func (k *kernel) InvalidatePages(inode, offset, length uint64) {
	k.invalidationCount.Add(1)
	if time.Sleep(k.process.random.DrawDuration(time.Microsecond, 30*time.Millisecond)); k.process.isSequential {
		time.Sleep(2 * maxFaultInterval) // Each thread of recallBusyMapping faults meanwhile.
	}
	k.mutex.Lock()
	keys := slices.DeleteFunc(slices.Collect(maps.Keys(k.pageLocks)), func(key pageKey) bool {
		return key.inode != inode || key.offset < offset || (length > 0 && key.offset >= offset+length)
	})
	k.mutex.Unlock()
	slices.SortFunc(keys, func(x, y pageKey) int { return cmp.Compare(x.offset, y.offset) })
	for _, key := range keys {
		pageLock := k.lockPage(key)
		k.dropPage(key)
		pageLock.Unlock()
	}
}

func (k *kernel) WaitForWriteback(context.Context, uint64) error { return nil }

func (k *kernel) WaitForSuspendedWriteback(context.Context, uint64, []uint64) bool { return true }

// dropPage writes a dirty page back first. It requires the page's lock.
func (k *kernel) dropPage(key pageKey) {
	k.mutex.Lock()
	page := k.dirtyPages[key]
	delete(k.dirtyPages, key)
	delete(k.pages, key)
	k.mutex.Unlock()
	if page != nil {
		defer k.startLocalChange()()
		page.err = page.file.handle.WritePages(context.Background(), page.offset, page.data)
	}
}

// fillPage evicts the page first, because only a page that is absent is filled. It requires the page's lock.
func (k *kernel) fillPage(ctx context.Context, f *openFile, offset uint64, destination []byte) (int, error) {
	k.dropPage(pageKey{f.inode, offset})
	return f.handle.ReadPages(ctx, offset, destination)
}

func (k *kernel) refillPage(f *openFile, offset uint64) error {
	defer k.lockPage(pageKey{f.inode, offset}).Unlock()
	_, err := k.fillPage(context.Background(), f, offset, make([]byte, pageSize))
	return err
}

// loadPage uses a cached page only while the lock that it was filled under is valid, because later
// loads from a mapping are outside P2.
func (k *kernel) loadPage(ctx context.Context, f *openFile, offset uint64, destination []byte) (int, error) {
	key := pageKey{f.inode, offset}
	defer k.lockPage(key).Unlock()
	incarnation := k.process.getOrigin().incarnationID
	k.mutex.Lock()
	cached, changeCount := k.pages[key], k.changeCount
	k.mutex.Unlock()
	if cached.file == f && cached.incarnation == incarnation && incarnation != 0 {
		return copy(destination, cached.data), nil
	}
	byteCount, err := k.fillPage(ctx, f, offset, destination)
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if err == nil && k.isUnchangedSince(changeCount) {
		k.pages[key] = cleanPage{bytes.Clone(destination[:byteCount]), f, incarnation}
	}
	return byteCount, err
}

func (k *kernel) storePage(ctx context.Context, page *dirtyPage) error {
	defer k.lockPage(page.pageKey).Unlock()
	_, err := k.fillPage(ctx, page.file, page.offset, make([]byte, pageSize))
	if err == nil {
		k.mutex.Lock()
		defer k.mutex.Unlock()
		k.dirtyPages[page.pageKey] = page
	}
	return err
}

func (k *kernel) syncPage(page *dirtyPage) error {
	defer k.lockPage(page.pageKey).Unlock()
	k.dropPage(page.pageKey)
	return page.err
}

// HasConnectionEnded is false, because the simulated kernel ends only with its node.
func (*kernel) HasConnectionEnded() bool { return false }

func (*kernel) HoldConnection(uint64, func() bool) {}
