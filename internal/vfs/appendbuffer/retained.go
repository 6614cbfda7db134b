package appendbuffer

import (
	"context"
	"errors"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/retention"
)

// DropRetained precedes a truncation to size 0. A full store would refuse that, so it keeps the appends.
func (a *Appender) DropRetained(ctx context.Context, b *Buffer) (hasDropped bool, _ error) {
	if err := b.publishing.Lock(ctx); err != nil {
		return false, err
	}
	defer b.publishing.Unlock()
	switch b.retention.GetCause() {
	case retention.None:
		return false, nil
	case retention.StoreFull:
		return false, kv.ErrStoreFull
	case retention.DiskUnavailable, retention.NoBlocks:
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.dropData(a.config.DirtyBytes)
	return true, nil
}

// tryRetain requires publishing. It puts data, whose publication has failed with err, back in front of the later appends.
// Synchronous appends that lack blocks are not kept, because their callers get the error.
func (b *Buffer) tryRetain(data []byte, reservation *alloc.Reservation, hasAcceptedData bool, err error) (isRetained bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.hasAcceptedData = b.hasAcceptedData || hasAcceptedData; !b.hasAcceptedData && retention.Classify(err) == retention.NoBlocks {
		return false
	} else if len(b.data) > 0 {
		reservation.Merge(b.reservation)
	}
	b.data, b.publishingByteCount, b.reservation = append(data, b.data...), 0, reservation
	return true
}

// TryPublish is WaitForPublication for a call that can go on without appends whose publication has failed. isRetained means that
// earlier appends may be unpublished. A later GetRetentionCause cannot tell that, because a running retry omits the latest appends.
func (a *Appender) TryPublish(ctx context.Context, b *Buffer) (isRetained bool, _ error) {
	if b.retention.GetCause() != retention.None {
		return true, nil
	}
	err := a.Publish(ctx, b)
	if err != nil && (ctx.Err() != nil || errors.Is(err, kv.ErrFenced)) {
		return false, err
	}
	return retention.GetCause(err) != retention.None, nil
}

// getAttributesWithRetainedAppends adds the length of the buffered appends to the size.
func (a *Appender) getAttributesWithRetainedAppends(ctx context.Context, b *Buffer) (metacache.Attributes, error) {
	if err := b.publishing.Lock(ctx); err != nil {
		return metacache.Attributes{}, err
	}
	defer b.publishing.Unlock()
	attributes, err := a.files.GetAttributesWithoutAppends(ctx, b.inode)
	b.addUnpublishedBytes(&attributes)
	return attributes, err
}
