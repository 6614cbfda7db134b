package scenario

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/internal/wait"
	"github.com/leasefs/leasefs/test/simulation/model"
)

const pageSize = 4096

type cachedName struct {
	attributes vfs.Attributes
	validUntil time.Duration
}

type pageKey struct{ inode, offset uint64 }

type cleanPage struct {
	data []byte
	// file is the mapping that filled the page, during incarnation.
	file        *openFile
	incarnation uint64
}

type dirtyPage struct {
	file   *openFile
	offset uint64
	data   []byte
	err    error
}

// kernel is a vfs.Kernel that caches directories and mapped pages for as long as it is allowed to,
// and answers from those caches. A real kernel keeps its caches coherent with its own changes; this
// one empties them instead.
type kernel struct {
	process *process

	mutex sync.Mutex
	names map[model.Path]cachedName
	// covered has the attributes under children locks, by inode. Local changes leave them to the node.
	covered map[uint64]cachedName
	pages   map[pageKey]cleanPage
	// pageLocks stand for the locks of all pages of a file. A fill or writeback holds one.
	pageLocks  map[uint64]wait.Mutex
	dirtyPages []*dirtyPage
	// changeCount counts the starts and ends of local changes.
	changeCount, runningChangeCount int
}

func newKernel(p *process) *kernel {
	return &kernel{
		process: p, names: map[model.Path]cachedName{}, covered: map[uint64]cachedName{},
		pages: map[pageKey]cleanPage{}, pageLocks: map[uint64]wait.Mutex{},
	}
}

func (k *kernel) startLocalChange() (finish func()) {
	count := func(delta int) {
		k.mutex.Lock()
		defer k.mutex.Unlock()
		k.changeCount, k.runningChangeCount = k.changeCount+1, k.runningChangeCount+delta
		clear(k.names)
		clear(k.pages)
	}
	count(1)
	return func() { count(-1) }
}

// isUnchangedSince requires mutex.
func (k *kernel) isUnchangedSince(changeCount int) bool {
	return k.changeCount == changeCount && k.runningChangeCount == 0
}

func (k *kernel) lookUp(ctx context.Context, path model.Path) (vfs.Attributes, error) {
	k.mutex.Lock()
	cached, changeCount := k.names[path], k.changeCount
	k.mutex.Unlock()
	if k.process.getBootTime() < cached.validUntil {
		return cached.attributes, nil
	}
	attributes, err := k.process.fs.Lookup(ctx, path.Parent, path.Name)
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if err == nil && attributes.Lease.GetCoveringDirectory() != 0 {
		validUntil, _ := attributes.Lease.Confirm()
		k.covered[attributes.Inode] = cachedName{attributes, validUntil}
	} else if err == nil && attributes.Lease.IsOffered() && k.isUnchangedSince(changeCount) {
		validUntil, _ := attributes.Lease.Confirm()
		k.names[path] = cachedName{attributes, validUntil}
	}
	return attributes, err
}

func (k *kernel) getAttributes(ctx context.Context, inode uint64) (vfs.Attributes, error) {
	k.mutex.Lock()
	cached := k.covered[inode]
	k.mutex.Unlock()
	if k.process.getBootTime() < cached.validUntil {
		return cached.attributes, nil
	}
	return k.process.fs.GetAttributes(ctx, inode)
}

func (k *kernel) InvalidateChildren(directory uint64) {
	time.Sleep(k.process.random.DrawDuration(time.Microsecond, 10*time.Millisecond))
	k.mutex.Lock()
	defer k.mutex.Unlock()
	maps.DeleteFunc(k.covered, func(_ uint64, cached cachedName) bool {
		return cached.attributes.Lease.GetCoveringDirectory() == directory
	})
}

func (*kernel) WaitForCloses(context.Context, uint64) error { return nil }

func (k *kernel) InvalidateChild(inode uint64) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	delete(k.covered, inode)
}

func (k *kernel) InvalidateDirectory(inode uint64) {
	time.Sleep(k.process.random.DrawDuration(time.Microsecond, 100*time.Millisecond))
	k.mutex.Lock()
	defer k.mutex.Unlock()
	maps.DeleteFunc(k.names, func(_ model.Path, cached cachedName) bool { return cached.attributes.Inode == inode })
}

func (k *kernel) lockPages(inode uint64) wait.Mutex {
	k.mutex.Lock()
	if k.pageLocks[inode] == nil {
		k.pageLocks[inode] = wait.NewMutex()
	}
	pageLock := k.pageLocks[inode]
	k.mutex.Unlock()
	pageLock.MustLock()
	return pageLock
}

func (k *kernel) InvalidatePages(inode uint64) {
	defer k.lockPages(inode).Unlock()
	k.writeBack(inode)
	k.mutex.Lock()
	defer k.mutex.Unlock()
	maps.DeleteFunc(k.pages, func(key pageKey, _ cleanPage) bool { return key.inode == inode })
}

// writeBack requires the page lock.
func (k *kernel) writeBack(inode uint64) {
	k.mutex.Lock()
	pages := slices.DeleteFunc(slices.Clone(k.dirtyPages), func(page *dirtyPage) bool { return page.file.inode != inode })
	k.dirtyPages = slices.DeleteFunc(k.dirtyPages, func(page *dirtyPage) bool { return page.file.inode == inode })
	k.mutex.Unlock()
	for _, page := range pages {
		finish := k.startLocalChange()
		page.err = page.file.handle.WritePages(context.Background(), page.offset, page.data)
		finish()
	}
}

// loadPage uses a cached page only while the lock that it was filled under is valid, because later
// loads from a mapping are outside P2.
func (k *kernel) loadPage(ctx context.Context, f *openFile, offset uint64, destination []byte) (int, error) {
	defer k.lockPages(f.inode).Unlock()
	key, incarnation := pageKey{f.inode, offset}, k.process.getOrigin().incarnationID
	k.mutex.Lock()
	cached, changeCount := k.pages[key], k.changeCount
	k.mutex.Unlock()
	if cached.file == f && cached.incarnation == incarnation && incarnation != 0 {
		return copy(destination, cached.data), nil
	}
	byteCount, err := f.handle.ReadPages(ctx, offset, destination)
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if err == nil && k.isUnchangedSince(changeCount) {
		k.pages[key] = cleanPage{bytes.Clone(destination[:byteCount]), f, incarnation}
	}
	return byteCount, err
}

func (k *kernel) storePage(ctx context.Context, page *dirtyPage) error {
	defer k.lockPages(page.file.inode).Unlock()
	_, err := page.file.handle.ReadPages(ctx, page.offset, make([]byte, pageSize))
	if err == nil {
		k.mutex.Lock()
		defer k.mutex.Unlock()
		k.dirtyPages = append(k.dirtyPages, page)
	}
	return err
}

func (k *kernel) syncPage(page *dirtyPage) error {
	defer k.lockPages(page.file.inode).Unlock()
	k.writeBack(page.file.inode)
	return page.err
}
