package scenario

import (
	"context"
	"time"

	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/model"
	"github.com/leasefs/leasefs/test/simulation/random"
)

// FirstOverwriteSeed starts the seeds in which several nodes mostly overwrite one file and save each write, so that they combine their writes.
const FirstOverwriteSeed = 1 << 40

func (p *profile) focusOnOverwrites(source random.Source) {
	p.overwriteRate = random.Choose(source, 0.7, 0.9, 1)
	p.nodeCount, p.isSequential, p.actionsPerRound = 3+source.IntN(3), false, 6
	// The admission of a write takes the lock under a quota, which an odd clientCount has, and on a nearly full volume.
	p.clientCount, p.fileNames, p.maxDepth = random.Choose(source, 4, 4, 4, 5, 6, 6), p.fileNames[:1], 0
	if !p.isVolumeSmall {
		p.areaCount = 1 << 15
	}
	p.maxLength, p.maxThinkTime = random.Choose(source, 100, 10<<10, 70<<10), time.Millisecond
}

// overwriteRepeatedly saves each write, and keeps it within the size unless the file is too short.
func (c *client) overwriteRepeatedly() {
	f := c.openPath()
	if f == nil {
		return
	}
	defer c.closeFile(f)
	attributes, _ := c.statInode(f.inode)
	for remaining := 10; remaining > 0 && f.isWritable && !f.hasFailed; remaining-- {
		write := c.newWrite(model.Write, c.drawOffset(), c.drawLength())
		if attributes.Size < write.Length {
			attributes.Size = write.Offset + write.Length
		} else {
			write.Offset = min(write.Offset, attributes.Size-write.Length)
		}
		result := c.invokeOnFile(f, write, func(ctx context.Context) error {
			return f.handle.Write(ctx, write.Offset, model.GetData(write.Source, write.Length), vfs.WriteOptions{IsSynchronous: c.random.DrawBool(0.1)})
		})
		if result != interrupted {
			write.BufferedAt, f.hasFailed = write.Return, result == failed
			c.saveWrites(f, []*model.FileOperation{write})
		}
		if !f.hasFailed && c.random.DrawBool(0.7) {
			c.readRange(f, write.Offset, write.Length, f.handle.Read)
		}
	}
}
