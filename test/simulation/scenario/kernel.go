package scenario

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/internal/vfs/kernelcopy"
	"github.com/leasefs/leasefs/internal/wait"
	"github.com/leasefs/leasefs/test/simulation/model"
	"github.com/leasefs/leasefs/test/simulation/random"
)

type cachedName struct {
	attributes vfs.Attributes
	validUntil time.Duration
}

// kernel is a vfs.Kernel that caches directories and mapped pages for as long as it is allowed to,
// and answers from those caches. A real kernel keeps its caches coherent with its own changes; this
// one empties them instead.
type kernel struct {
	process           *process
	invalidationCount atomic.Int64

	mutex sync.Mutex
	names map[model.Path]cachedName
	// covered has the attributes under children locks, by inode. Local changes leave them to the node.
	covered map[uint64]cachedName
	// directories has the attributes under time leases, by inode.
	directories map[uint64]cachedName
	pages       map[pageKey]cleanPage
	// A fill, writeback or invalidation of a page holds its lock.
	pageLocks  map[pageKey]*wait.Mutex
	dirtyPages map[pageKey]*dirtyPage
	// sizes has the results of RefreshAttributes, by inode.
	sizes map[uint64]uint64
	// broadcastCounts is by inode.
	broadcastCounts map[uint64]int
	// changeCount counts the starts and ends of local changes.
	changeCount, runningChangeCount int
}

func newKernel(p *process) *kernel {
	return &kernel{
		process: p, names: map[model.Path]cachedName{}, covered: map[uint64]cachedName{}, directories: map[uint64]cachedName{},
		pages: map[pageKey]cleanPage{}, pageLocks: map[pageKey]*wait.Mutex{}, dirtyPages: map[pageKey]*dirtyPage{}, sizes: map[uint64]uint64{},
		broadcastCounts: map[uint64]int{},
	}
}

func (k *kernel) startLocalChange() (finish func()) {
	count := func(delta int) {
		k.mutex.Lock()
		defer k.mutex.Unlock()
		k.changeCount, k.runningChangeCount = k.changeCount+1, k.runningChangeCount+delta
		clear(k.names)
		clear(k.directories)
		clear(k.pages)
	}
	count(1)
	return func() { count(-1) }
}

// isUnchangedSince requires mutex.
func (k *kernel) isUnchangedSince(changeCount int) bool {
	return k.changeCount == changeCount && k.runningChangeCount == 0
}

func (k *kernel) prefetchSometimes(ctx context.Context, path model.Path) {
	if source := k.process.random; source.DrawBool(0.3) {
		thread, use := uint32(source.IntN(8)), random.Choose(source, vfs.NameRead, vfs.NameCreate, vfs.NameRenameTarget, vfs.NameRemove)
		k.process.fs.NotePathCall(path.Parent, thread)
		k.process.fs.PrefetchNames(ctx, path.Parent, thread, vfs.NameHint{Name: path.Name, Use: use})
	}
}

func (k *kernel) lookUp(ctx context.Context, path model.Path) (vfs.Attributes, error) {
	k.mutex.Lock()
	cached, changeCount := k.names[path], k.changeCount
	k.mutex.Unlock()
	if k.process.getBootTime() < cached.validUntil {
		return cached.attributes, nil
	}
	k.prefetchSometimes(ctx, path)
	defer k.prefetchSometimes(ctx, path) // This one is left to a later call, like that of a call that has failed.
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
	cached, changeCount := k.covered[inode], k.changeCount
	if directory, isCached := k.directories[inode]; isCached {
		cached = directory
	}
	k.mutex.Unlock()
	if k.process.getBootTime() < cached.validUntil {
		return cached.attributes, nil
	}
	attributes, err := k.process.fs.GetAttributes(ctx, inode)
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if err == nil && isDirectory(attributes) && attributes.Lease.IsOffered() && k.isUnchangedSince(changeCount) {
		validUntil, _ := attributes.Lease.Confirm()
		k.directories[inode] = cachedName{attributes, validUntil}
	}
	return attributes, err
}

func (k *kernel) InvalidateChildren(directory uint64) {
	time.Sleep(k.process.random.DrawDuration(time.Microsecond, 10*time.Millisecond))
	k.mutex.Lock()
	defer k.mutex.Unlock()
	isCovered := func(_ uint64, cached cachedName) bool {
		return cached.attributes.Lease.GetCoveringDirectory() == directory
	}
	maps.DeleteFunc(k.covered, isCovered)
	maps.DeleteFunc(k.directories, isCovered)
}

func (*kernel) HoldLaterCalls() (release func()) { return func() {} }

func (*kernel) NoteLostLocks([]vfs.LostLock) {}

func (*kernel) WaitForCloses(context.Context, uint64) error { return nil }

func (k *kernel) InvalidateChild(inode uint64) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	delete(k.covered, inode)
	delete(k.directories, inode)
}

func (k *kernel) InvalidateAttributes(directory uint64) {
	time.Sleep(k.process.random.DrawDuration(time.Microsecond, 10*time.Millisecond))
	k.InvalidateChild(directory)
}

func (k *kernel) OpenKernelSize(context.Context, uint32, uint64) kernelcopy.KernelSize { return nil }

func (k *kernel) ProbeInodeLock(context.Context, uint32, uint64) {}

func (k *kernel) InvalidateDirectory(inode uint64) {
	time.Sleep(k.process.random.DrawDuration(time.Microsecond, 100*time.Millisecond))
	k.mutex.Lock()
	defer k.mutex.Unlock()
	delete(k.directories, inode)
	maps.DeleteFunc(k.names, func(_ model.Path, cached cachedName) bool { return cached.attributes.Inode == inode })
}
