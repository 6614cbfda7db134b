package scenario

import (
	"context"
	"fmt"
	"syscall"
	"time"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/model"
	"github.com/leasefs/leasefs/test/simulation/random"
)

func (k *kernel) RefreshAttributes(_ context.Context, _ uint32, file *vfs.Attributes) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.sizes[file.Inode] = file.Size
	return true
}

func (k *kernel) getSize(inode uint64) uint64 {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.sizes[inode]
}

// watchKernelSize opens an empty file that no other client uses, and has other nodes resize it. After each success, the
// reader's kernel must have that size, unless its node has lost its lease or is skipped. Sizes repeat, so that a call can change nothing.
func (c *client) watchKernelSize() {
	const resizeCount = 3
	path := model.Path{Parent: meta.RootInode, Name: fmt.Sprint("s", c.advanceTime())}
	inode, isCreated := c.makeInode(path, syscall.S_IFREG|0o644, "")
	if _, exists := c.lookUp(path); !isCreated || !exists {
		return
	}
	reader := c.openInode(inode, vfs.OpenOptions{})
	if reader == nil {
		return
	}
	defer c.closeFile(reader)
	for range resizeCount {
		time.Sleep(c.random.DrawDuration(time.Millisecond, 4*time.Second))
		writer, size := random.Choose(c.random, c.nodes...).process.Load(), c.random.Uint64N(2)
		if writer == nil || writer == reader.process {
			continue
		}
		from, resize := writer.getOrigin(), &model.FileOperation{Kind: model.Truncate, Offset: size}
		follower := reader.startFollowing()
		resize.Call = c.advanceTime()
		_, err := writer.fs.SetAttributes(context.Background(), inode, vfs.AttributeChange{Size: &size})
		resize.Return = c.advanceTime()
		result := from.classify(err, callName("truncate"))
		c.recordFileOperation(&openFile{origin: from, inode: inode}, resize, result)
		if result == succeeded && follower.hasMissedChange(func() bool { return reader.kernel.getSize(inode) == size }) {
			c.failf("the kernel of %s has size %d for open file %x after a truncation to %d", reader.name, reader.kernel.getSize(inode), inode, size)
		}
	}
}
