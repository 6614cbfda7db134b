// Package admission decides whether a create, link, write or chown fits the quotas and the volume. It translates each call into
// requests of package quota. It runs before the call has had an effect.
//
// It has no mutex. Callers hold no metacache.Inode.Mutex, which it takes to count the blocks of a write.
package admission

import (
	"cmp"
	"context"
	"errors"
	"syscall"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/quota"
	"github.com/leasefs/leasefs/internal/vfs/filereader"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/namespace"
	"github.com/leasefs/leasefs/internal/vfs/writeback"
)

// Content is the state of a locked file.
type Content struct {
	File *filereader.File
	// Buffer has the unpublished writes, or is nil. Size includes them.
	Buffer *writeback.Buffer
	Size   uint64
}

// Files has the locks and buffers of files.
type Files interface {
	// WaitForCreation returns the outcome of a deferred create, if any.
	WaitForCreation(n *metacache.Inode) error
	// LockContent publishes the shared appends, and returns with the inode's Mutex and the exclusive lock held.
	LockContent(ctx context.Context, n *metacache.Inode) (Content, error)
	// PublishInodes makes the buffered writes of files count in the usage.
	PublishInodes(ctx context.Context, numbers []uint64)
}

// Config is the dependencies of a Controller.
type Config struct {
	Table   *metacache.Table
	Quotas  *quota.Tracker
	Storage *writeback.Storage
	Reader  *filereader.Reader
	Volume  meta.Volume
}

// Controller admits the calls of one incarnation. It is safe for concurrent use.
type Controller struct {
	incarnation *membership.Incarnation
	files       Files
	config      Config
}

// NewController starts no goroutine.
func NewController(incarnation *membership.Incarnation, files Files, config Config) *Controller {
	return &Controller{incarnation, files, config}
}

// Write describes a write to admit.
type Write struct {
	Offset   uint64
	Length   int
	IsAppend bool
	// PrefersSharedAppend means that an append would take no lock.
	PrefersSharedAppend bool
}

// IsLimitError reports whether err is a refusal by a quota or for lack of space.
func IsLimitError(err error) bool {
	return errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.ENOSPC)
}

// writtenBlocks is the effect of a write on the blocks of its file.
type writtenBlocks struct {
	// addedCount excludes preallocatedCount. rewrittenCount blocks, published or not, get a second copy.
	addedCount, preallocatedCount, rewrittenCount int64
	// replaced and partial are the published blocks, which count against the volume if a snapshot holds them. The
	// latter are those of the chunks for which meta.BlockRanges.IsPartialChunk holds.
	replaced, partial []meta.Run
}

// getRecentRecord returns the remembered record of an inode, and reads it if there is none.
func (c *Controller) getRecentRecord(ctx context.Context, n *metacache.Inode) (*meta.Inode, error) {
	if record := n.GetRecord(); record != nil {
		return record, nil
	}
	if err := c.files.WaitForCreation(n); err != nil {
		return nil, err
	}
	v, err := c.config.Table.ReadView(ctx, n, 0, 0)
	if err != nil {
		return nil, err
	}
	return v.Record, nil
}

// AdmitCreate counts a new inode against the limits of the owner that it will have.
func (c *Controller) AdmitCreate(ctx context.Context, request namespace.NewInode) error {
	if !c.config.Quotas.HasLimits() {
		return nil
	}
	directory := c.config.Table.Acquire(request.Parent)
	defer c.config.Table.Release(directory)
	parent, err := c.getRecentRecord(ctx, directory)
	if metacache.IsGone(err) {
		return nil // The create reports that.
	} else if err != nil {
		return err
	}
	return c.config.Quotas.Admit(ctx, quota.Request{Owner: namespace.NewRecord(0, request, parent, 0).GetOwner(), Resource: quota.Inodes, Amount: 1})
}

// AdmitLink counts a file of O_TMPFILE when it gets its first name, because an unlinked inode counts against no limit.
func (c *Controller) AdmitLink(ctx context.Context, n *metacache.Inode) error {
	if !c.config.Quotas.HasLimits() {
		return nil
	}
	record, err := c.getRecentRecord(ctx, n)
	if err != nil {
		return err
	}
	return c.config.Quotas.Admit(ctx, quota.Request{Owner: record.GetOwner(), Resource: quota.Inodes, Amount: 1})
}

// AdmitWrite may admit a write by an upper bound of its blocks, but refuses it only by a count under the file's lock.
func (c *Controller) AdmitWrite(ctx context.Context, n *metacache.Inode, write Write) error {
	if !c.config.Quotas.HasLimits() {
		return nil
	}
	record, err := c.getRecentRecord(ctx, n)
	if err != nil || !c.config.Quotas.IsLimited(record.GetOwner(), quota.Blocks) {
		return err
	}
	offset, length := write.Offset, write.Length
	request := quota.Request{Owner: record.GetOwner(), Resource: quota.Blocks, Amount: int64(meta.CountBlocks(length)), Inode: n.GetNumber()}
	switch {
	case write.IsAppend && write.PrefersSharedAppend: // The lock would end that mode.
		if err := c.config.Quotas.Admit(ctx, request); !IsLimitError(err) {
			return err
		}
	case write.IsAppend && n.GetMode() != metacache.Exclusive: // The last chunk may be a hole, which the append fills.
		if request.Amount += meta.BlocksPerChunk; c.config.Quotas.TryAdmit(request) {
			return nil
		}
	case !write.IsAppend && offset >= record.Size && offset%meta.ChunkSize == 0:
		if c.config.Quotas.TryAdmit(request) {
			return nil
		}
	}
	written, err := c.lockAndCountBlocks(ctx, n, offset, length, write.IsAppend)
	if err != nil {
		return err
	} else if err := c.config.Quotas.WaitForRewriteCredit(ctx, n.GetNumber(), written.rewrittenCount); err != nil {
		return err
	}
	if len(written.partial) > 0 {
		copies := quota.Request{Owner: request.Owner, Resource: quota.Blocks, Inode: n.GetNumber(), IsPartialChunkCopy: true}
		if err := c.admitReplacement(ctx, copies, written.partial); err != nil {
			return err
		}
	}
	reserved := quota.Request{Owner: request.Owner, Resource: quota.Blocks, Amount: written.preallocatedCount, Inode: n.GetNumber(), IsPreallocated: true}
	if err := c.config.Quotas.Admit(ctx, reserved); err != nil {
		return err
	}
	request.Amount = written.addedCount
	return c.admitReplacement(ctx, request, written.replaced)
}

// admitReplacement admits request together with those blocks of replaced that a snapshot holds.
func (c *Controller) admitReplacement(ctx context.Context, request quota.Request, replaced []meta.Run) error {
	for _, run := range replaced {
		request.ReplacedBlocks += int64(run.Count)
	}
	if c.config.Quotas.TryAdmit(request) {
		return nil
	}
	heldCount, err := alloc.CountHeldBlocks(ctx, c.incarnation.Client, c.config.Volume, replaced)
	if err != nil {
		return err
	}
	request.ReplacedBlocks = int64(heldCount)
	return c.config.Quotas.Admit(ctx, request)
}

func (c *Controller) lockAndCountBlocks(ctx context.Context, n *metacache.Inode, offset uint64, length int, isAppend bool) (writtenBlocks, error) {
	content, err := c.files.LockContent(ctx, n)
	if err != nil {
		return writtenBlocks{}, err
	}
	defer n.Mutex.Unlock()
	if isAppend {
		offset = content.Size
	}
	return c.countWrittenBlocks(ctx, n, content, offset, length)
}

// countWrittenBlocks requires the inode's mutex and a lock.
func (c *Controller) countWrittenBlocks(ctx context.Context, n *metacache.Inode, content Content, offset uint64, length int) (written writtenBlocks, _ error) {
	first, end := meta.GetChunkRange(offset, length)
	preallocated, err := c.config.Storage.ReadPreallocatedRanges(ctx, n.GetRecord(), meta.BlockRange{Start: first * meta.BlocksPerChunk, End: end * meta.BlocksPerChunk})
	if err != nil {
		return writtenBlocks{}, err
	}
	for index := first; index < end; index++ {
		var published meta.Chunk
		var oldLength int
		if content.Buffer != nil && content.Buffer.HasChunk(index) {
			oldLength = content.Buffer.GetChunkLength(index)
			written.rewrittenCount += int64(content.Buffer.CountRewrittenBlocks(index))
		} else if extentBlock, err := c.config.Reader.GetExtentBlock(ctx, content.File, index/meta.ChunksPerExtentBlock); err != nil {
			return writtenBlocks{}, err
		} else {
			published = extentBlock.GetChunk(index)
			oldLength = int(published.Length)
			written.rewrittenCount += int64(published.CountBlocks())
		}
		_, to := meta.GetChunkBounds(index, offset, offset+uint64(length))
		start := index * meta.BlocksPerChunk
		added := meta.BlockRange{Start: start + meta.CountBlocks(oldLength), End: start + meta.CountBlocks(max(to, oldLength))}
		overlapCount := preallocated.CountOverlap(added)
		written.addedCount += int64(added.End - added.Start - overlapCount)
		written.preallocatedCount += int64(overlapCount)
		if preallocated.IsPartialChunk(index, published) {
			written.partial = append(written.partial, published.Runs...)
		} else {
			written.replaced = append(written.replaced, published.Runs...)
		}
	}
	return written, nil
}

// AdmitOwnerChange precedes a chown. uid and gid are nil if they stay as they are.
func (c *Controller) AdmitOwnerChange(ctx context.Context, n *metacache.Inode, uid, gid *uint32) error {
	if !c.config.Quotas.HasLimits() || (uid == nil && gid == nil) {
		return nil
	}
	record, err := c.getRecentRecord(ctx, n)
	if err != nil {
		return err
	}
	changed := record.Clone()
	if changed.UID, changed.GID = *cmp.Or(uid, &record.UID), *cmp.Or(gid, &record.GID); changed.GetOwner() == record.GetOwner() {
		return nil
	}
	c.files.PublishInodes(ctx, []uint64{n.GetNumber()})
	request := quota.Request{Owner: changed.GetOwner(), PreviousOwner: new(record.GetOwner()), Resource: quota.Inodes, Amount: 1}
	if err := c.config.Quotas.Admit(ctx, request); err != nil {
		return err
	}
	request.Resource, request.Amount = quota.Blocks, n.GetRecord().GetUsage().Blocks
	return c.config.Quotas.Admit(ctx, request)
}
