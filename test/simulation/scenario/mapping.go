package scenario

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/model"
	"github.com/leasefs/leasefs/test/simulation/random"
)

const (
	maxFaultInterval = 4 * time.Millisecond
	// maxFillsPerThread keeps a seed short if faults delay the truncation.
	maxFillsPerThread = 400
	// maxInvalidationsPerRecall exceeds what a few releases of the 16 busy pages need.
	maxInvalidationsPerRecall = 100
)

// errBeyondEnd is the SIGBUS of a fill that starts beyond the end of the file. The model checks it as a read without data.
const errBeyondEnd = syscall.ENXIO

func (c *client) drawPageOffset() uint64 { return c.drawOffset() / pageSize * pageSize }

func (c *client) loadFromMapping(f *openFile) {
	c.readRange(f, c.drawPageOffset(), pageSize, func(ctx context.Context, offset uint64, destination []byte) (int, error) {
		byteCount, err := f.kernel.loadPage(ctx, f, offset, destination)
		if errors.Is(err, errBeyondEnd) {
			return 0, nil
		}
		return byteCount, err
	})
}

// storeToMapping overwrites a mapped page, and calls msync later.
func (c *client) storeToMapping(f *openFile) {
	if !f.isWritable {
		return
	}
	write := c.newWrite(model.WritePages, c.drawPageOffset(), pageSize)
	page := &dirtyPage{pageKey: pageKey{f.inode, write.Offset}, file: f, data: model.GetData(write.Source, pageSize)}
	isBeyondEnd := false
	result := c.invokeOnFile(f, write, func(ctx context.Context) error {
		err := f.kernel.storePage(ctx, page)
		if isBeyondEnd = errors.Is(err, errBeyondEnd); isBeyondEnd {
			write.Kind, write.Source = model.Read, 0
			return nil
		}
		return err
	})
	if f.hasFailed = result == failed; isBeyondEnd && result == succeeded {
		c.recordFileOperation(f, write, result)
	}
	if isBeyondEnd || result == interrupted {
		return
	}
	storedAt, isReportedAsHole, incarnationID := write.Return, false, f.incarnation.Load()
	c.unsavedStores.addCount(incarnationID, 1)
	if c.waitBetweenCalls(); c.isSequential {
		c.useOnRandomNode(f, func(other *openFile) { isReportedAsHole = c.inspectDirtyPage(other, page) })
	}
	f.hasFailed = f.classify(f.kernel.syncPage(page), write) == failed || f.hasFailed
	if c.saveWrites(f, []*model.FileOperation{write}) != succeeded {
		return
	}
	if c.unsavedStores.addCount(incarnationID, -1); c.isSequential {
		// A store that is not lost is visible at once.
		if write.Return = storedAt; isReportedAsHole {
			c.failf("file %x had no blocks after a store at offset %d", f.inode, page.offset)
		}
	}
}

// inspectDirtyPage records calls that must see the page. It reports whether stat shows a file without blocks around it.
func (c *client) inspectDirtyPage(f *openFile, page *dirtyPage) (isReportedAsHole bool) {
	switch choice := c.random.IntN(3); {
	case choice == 0:
		attributes, exists := c.statInode(f.inode)
		return exists && attributes.Size > page.offset && attributes.Blocks == 0
	case choice == 1 && f.process != page.file.process: // The page's own kernel writes it back before a read.
		c.readRange(f, page.offset, pageSize, f.handle.Read)
	default:
		c.findBoundary(f, random.Choose(c.random, model.SeekData, model.SeekHole), page.offset)
	}
	return false
}

// useOnRandomNode passes a second, read-only handle of the file to use.
func (c *client) useOnRandomNode(f *openFile, use func(*openFile)) {
	if c.current = random.Choose(c.random, c.nodes...).process.Load(); c.current != nil {
		if other := c.openInode(f.inode, vfs.OpenOptions{}); other != nil {
			use(other)
			c.closeFile(other)
		}
	}
	c.current = f.process
}

// recallBusyMapping truncates a file on any node while threads fault in one page after another.
func (c *client) recallBusyMapping(f *openFile) {
	var threads sync.WaitGroup
	var isDone atomic.Bool
	for range 1 + c.random.IntN(4) {
		offset := c.drawPageOffset()
		threads.Go(func() {
			for range maxFillsPerThread {
				if isDone.Load() || f.kernel.refillPage(f, offset+c.random.Uint64N(4)*pageSize) != nil {
					return
				}
				time.Sleep(c.random.DrawDuration(time.Millisecond, maxFaultInterval))
			}
		})
	}
	time.Sleep(c.random.DrawDuration(time.Millisecond, 100*time.Millisecond))
	previousCount := f.kernel.invalidationCount.Load()
	c.useOnRandomNode(f, func(other *openFile) { c.truncateFile(other, nil) })
	if count := f.kernel.invalidationCount.Load() - previousCount; c.isSequential && count > maxInvalidationsPerRecall {
		c.failf("%s made %d invalidations during one truncation of file %x", f.name, count, f.inode)
	}
	isDone.Store(true)
	threads.Wait()
}
