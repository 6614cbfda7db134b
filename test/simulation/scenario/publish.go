package scenario

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/model"
	"github.com/leasefs/leasefs/test/simulation/random"
)

// publishUnsavedFile is a program that checks neither fsync nor close. It writes a file that no other client uses, and
// has any node rename or link it, or rename its directory. The success of that call must mean that the write is saved.
func (c *client) publishUnsavedFile() {
	source := model.Path{Parent: meta.RootInode, Name: fmt.Sprint("t", c.advanceTime())}
	target := model.Path{Parent: meta.RootInode, Name: source.Name + ".published"}
	written, published := source, target
	if c.random.DrawBool(0.4) {
		directory, isCreated := c.makeInode(source, syscall.S_IFDIR|0o755, "")
		if !isCreated {
			return
		}
		written = model.Path{Parent: directory, Name: "output"}
		published = written
	}
	f := c.createFile(written)
	if f == nil {
		return
	}
	write := c.newWrite(model.Write, 0, c.drawLength())
	result := c.invokeOnFile(f, write, func(ctx context.Context) error {
		return f.handle.Write(ctx, 0, model.GetData(write.Source, write.Length), vfs.WriteOptions{})
	})
	write.BufferedAt = write.Return
	time.Sleep(c.random.DrawDuration(time.Millisecond, 6*time.Second))
	if c.random.DrawBool(0.5) {
		c.closeFile(f)
	} else {
		defer c.closeFile(f)
	}
	if result != succeeded || !c.renameOrLinkOnAnyNode(f.inode, source, target, written == source) {
		c.recordFileOperation(f, write, failed)
		return
	}
	write.Return = c.advanceTime()
	c.recordFileOperation(f, write, succeeded)
	if attributes, exists := c.lookUp(published); exists && attributes.Size != write.Length {
		c.failf("%s published file %x with %d of %d written bytes", c.current.name, f.inode, attributes.Size, write.Length)
	}
}

func (c *client) renameOrLinkOnAnyNode(inode uint64, source, target model.Path, mayLink bool) bool {
	if c.current = random.Choose(c.random, c.nodes...).process.Load(); c.current == nil {
		return false
	} else if mayLink && c.random.DrawBool(0.3) {
		return c.linkInode(inode, target)
	}
	return c.renameEntry(source, target, vfs.RenameReplace)
}

// mayHaveLostWrites reports whether the run has had a fault that can cause vfs.ErrIncompleteFile.
func (s *simulation) mayHaveLostWrites() bool {
	return s.isVolumeSmall || s.hadDisruption.Load() ||
		slices.ContainsFunc(s.nodes, func(n *node) bool { return n.diskFailing.deadline.Load() != 0 })
}
