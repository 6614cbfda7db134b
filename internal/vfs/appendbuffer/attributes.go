package appendbuffer

import (
	"context"
	"time"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
)

// Once shared append mode has ended, buffered appends need the exclusive lock. Its holder can keep that until this node has
// acknowledged a notification. So a refresh does not wait for such appends, and adds their length to the size.

// GetLatestSize returns the result of getRecord, and its size with all appends that this node has accepted. The record is nil if
// that size is unknown: in shared append mode, and during a commit that the record may include. getRecord must not block, and
// returns the newest version that this node has, or nil.
func (b *Buffer) GetLatestSize(getRecord func() *meta.Inode) (_ *meta.Inode, size uint64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	record := getRecord()
	if record == nil || record.SharedAppend || b.isCommitting {
		return nil, 0
	}
	return record, record.Size + b.countUnpublishedBytes()
}

// countUnpublishedBytes requires mutex. Unless isCommitting, no version of the file has any of these bytes.
func (b *Buffer) countUnpublishedBytes() uint64 { return uint64(b.publishingByteCount + len(b.data)) }

// addUnpublishedBytes requires that no appends were committed since attributes were read.
func (b *Buffer) addUnpublishedBytes(attributes *metacache.Attributes) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	attributes.Size += b.countUnpublishedBytes()
}

// runCommit requires publishing. If commit succeeds, it has added the data of the running publication to a version of the file.
func (b *Buffer) runCommit(commit func() error) error {
	b.mutex.Lock()
	b.isCommitting = true
	b.mutex.Unlock()
	err := commit()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isCommitting = false; err == nil {
		b.publishingByteCount = 0
	}
	return err
}

// GetAttributesForRefresh is GetAttributes without a wait for another node's lock.
func (a *Appender) GetAttributesForRefresh(ctx context.Context, b *Buffer) (metacache.Attributes, error) {
	if !b.isPending.Load() {
		return a.files.GetAttributesWithoutAppends(ctx, b.inode)
	}
	published, isRetained := make(chan error, 1), false
	a.config.Table.Retain(b.inode)
	a.config.Tasks.Go(func() {
		defer a.config.Table.Release(b.inode)
		var err error
		isRetained, err = a.TryPublish(a.incarnation.Lifetime, b)
		published <- err
	})
	for {
		if sequence := b.lockWaitSequence.Load(); sequence%2 == 1 {
			attributes, err := a.files.GetAttributesWithoutAppends(ctx, b.inode)
			if b.addUnpublishedBytes(&attributes); err != nil || b.lockWaitSequence.Load() == sequence {
				return attributes, err
			}
		}
		select {
		case err := <-published:
			if err != nil {
				return metacache.Attributes{}, err
			} else if isRetained {
				return a.getAttributesWithRetainedAppends(ctx, b)
			}
			return a.files.GetAttributesWithoutAppends(ctx, b.inode)
		case <-ctx.Done():
			return metacache.Attributes{}, ctx.Err()
		case <-time.After(lockWaitPollInterval):
		}
	}
}

const lockWaitPollInterval = time.Millisecond

// GetAttributes publishes the appends first. If they are retained, it adds their length to the size.
func (a *Appender) GetAttributes(ctx context.Context, b *Buffer) (metacache.Attributes, error) {
	if isRetained, err := a.TryPublish(ctx, b); err != nil {
		return metacache.Attributes{}, err
	} else if isRetained {
		return a.getAttributesWithRetainedAppends(ctx, b)
	}
	return a.files.GetAttributesWithoutAppends(ctx, b.inode)
}
