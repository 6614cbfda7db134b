// Package combining publishes the small overwrites of many nodes to one file in one commit.
//
// A program that saves each write gains nothing from the exclusive lock, whose handover costs two commits in series. So on a
// contended file, such a write stores its data in unreferenced blocks, and offers it in the inode's queue; see lock.ErrOfferApplied.
// The node at the head rewrites the chunks with its own write and the offers behind it, and takes no lock. A combined write is
// published when it returns. Until the handle is finished, the node's appender key stands for its entry; see package appendbuffer.
//
// It has no mutex. The head of the queue holds its ticket and the inode's Mutex across its disk I/O and commit.
package combining

import (
	"context"
	"errors"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/acl"
	"github.com/leasefs/leasefs/internal/vfs/appendbuffer"
	"github.com/leasefs/leasefs/internal/vfs/filedata"
	"github.com/leasefs/leasefs/internal/vfs/filereader"
	"github.com/leasefs/leasefs/internal/vfs/inodelock"
	"github.com/leasefs/leasefs/internal/vfs/kernelcopy"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/monotonic"
	"github.com/leasefs/leasefs/internal/vfs/subscription"
	"github.com/leasefs/leasefs/internal/vfs/txn"
	"github.com/leasefs/leasefs/internal/vfs/writeback"
)

// skippedAfterFailure bounds the share of writes that queue twice.
const skippedAfterFailure = 16

// Config is the dependencies of a Combiner.
type Config struct {
	Clock        *monotonic.Clock
	Transactions *txn.Manager
	Appender     *appendbuffer.Appender
	Data         *filedata.Writer
	Reader       *filereader.Reader
	Storage      *writeback.Storage
}

// Combiner writes for one incarnation. It is safe for concurrent use.
type Combiner struct {
	incarnation *membership.Incarnation
	config      Config
}

// New starts no goroutine.
func New(incarnation *membership.Incarnation, config Config) *Combiner {
	return &Combiner{incarnation, config}
}

// File is the state that other packages keep for an inode.
type File struct {
	Inode        *metacache.Inode
	Lock         *inodelock.File
	Kernel       *kernelcopy.File
	Subscription *subscription.File
	Appends      *appendbuffer.Buffer
	Completeness *completeness.File
	Pattern      *Pattern
}

// Pattern predicts whether a write to a file is saved before the next one. A wrong guess costs time. The zero value predicts false.
type Pattern struct {
	unsavedCount   atomic.Uint32
	savesEachWrite atomic.Bool
	// skippedCount is the number of writes that take the lock after one has queued in vain.
	skippedCount atomic.Int32
}

// NoteWrite returns the prediction for a write that is about to start.
func (p *Pattern) NoteWrite() (isSavedNext bool) {
	return p.unsavedCount.Add(1) == 1 && p.savesEachWrite.Load()
}

// NoteSave precedes the publication for an fsync, close, unlock or synchronous write.
func (p *Pattern) NoteSave() {
	if writeCount := p.unsavedCount.Swap(0); writeCount > 0 {
		p.savesEachWrite.Store(writeCount == 1)
	}
}

// Write is a whole call, which has been admitted.
type Write struct {
	Offset uint64
	Data   []byte
	// IsSynchronous means that the write leaves its handle finished.
	IsSynchronous bool
}

// isOverwrite reports whether a write of length bytes at offset would change only the extents and times of record.
func isOverwrite(record *meta.Inode, offset uint64, length int) bool {
	return offset+uint64(length) <= record.Size && record.Links > 0 && !record.SharedAppend && !record.HasExcessExtentBlocks() &&
		!acl.HasPrivileges(record) && !completeness.IsMarked(record) && !completeness.MayLimitReads(record)
}

// admits reports whether w needs no lock, no drop of pages and no notification on this node, if record is the current version.
func (n File) admits(record *meta.Inode, w Write) bool {
	return isOverwrite(record, w.Offset, len(w.Data)) && n.Subscription.IsNotified(record) &&
		n.Inode.GetMode() == metacache.Unlocked && !n.Lock.HasPageLock() && !n.Kernel.HasPages()
}

// TryWrite reports whether w is published. If not, it has had no effect, unless the error is kv.ErrFenced. There is no other error.
func (c *Combiner) TryWrite(ctx context.Context, n File, w Write) (isPublished bool, _ error) {
	record := n.Inode.GetRecord()
	if !n.Lock.IsContested() || len(w.Data) == 0 || len(w.Data) > meta.ChunkSize || record == nil || n.Appends.IsPending() {
		return false, nil
	} else if !n.admits(record, w) || !n.Completeness.AllowsAppenderKey(record, c.incarnation.ID) {
		return false, nil
	}
	if n.Pattern.skippedCount.Load() > 0 {
		n.Pattern.skippedCount.Add(-1)
		return false, nil
	}
	chunks, err := c.storeData(ctx, n, w)
	defer c.config.Storage.Allocator.FinishAllocation(chunks)
	if err == nil {
		offer := meta.OfferedWrite{Offset: w.Offset, AttributeVersion: record.AttributeVersion, Time: c.config.Clock.GetNext(), Data: chunks[0]}
		b := batch{Combiner: c, file: n, own: w, offer: offer.Encode()}
		defer b.closeBuffer()
		err = c.config.Transactions.Run(ctx, b.planAttempt)
	}
	if err == nil || errors.Is(err, lock.ErrOfferApplied) {
		return true, nil
	} else if errors.Is(err, kv.ErrFenced) {
		return false, err
	}
	n.Pattern.skippedCount.Store(skippedAfterFailure)
	return false, nil
}

// storeData also registers the appender key. It starts no wait for reclamation.
func (c *Combiner) storeData(ctx context.Context, n File, w Write) (chunks []meta.Chunk, err error) {
	reservation := c.config.Storage.Allocator.NewReservation()
	defer reservation.Release()
	if !reservation.TryExtend(meta.CountBlocks(len(w.Data))) {
		return nil, errNeedsLock
	}
	var registration errgroup.Group
	if !w.IsSynchronous {
		registration.Go(func() error { return c.config.Appender.Register(ctx, n.Appends) })
	}
	chunks, err = c.config.Storage.Writer.WriteReserved(ctx, &reservation, [][]byte{w.Data})
	return chunks, errors.Join(err, registration.Wait())
}
