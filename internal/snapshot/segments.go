package snapshot

import (
	"context"
	"fmt"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// segmentBytes is the size of the keys and values of a segment before compression.
	segmentBytes = 48 << 10
	// transactionBytes is small, because the commits of nodes wait behind each transaction in the store's log.
	transactionBytes = 64 << 10
)

// segmentWriter stores pairs that arrive in key order within each class.
type segmentWriter struct {
	*creator
	encoder                   meta.SegmentEncoder
	class                     meta.Class
	operation                 kv.Operation
	pairBytes, operationBytes int
	pacer                     wait.Pacer
}

// storeSegments returns the blocks that the stored records refer to.
func (c *creator) storeSegments(ctx context.Context, image Source) (*References, error) {
	writer := segmentWriter{creator: c}
	references, err := visitLinkedFiles(ctx, image, c.volume, meta.FileClasses, func(class meta.Class, pair kv.Pair) error {
		// visitLinkedFiles has decoded the inodes.
		if pair = trimPair(class, pair); class != meta.ClassInode {
			if err := meta.CheckRecord(pair); err != nil {
				return fmt.Errorf("%w; run 'leasefs fsck'", err)
			}
		}
		return writer.addPair(ctx, class, pair)
	})
	if err != nil {
		return nil, err
	}
	writer.finishSegment()
	return references, writer.commitSegments(ctx)
}

// trimPair drops the copy of an inode in its entry, and each revision that has no meaning in the format.
func trimPair(class meta.Class, pair kv.Pair) kv.Pair {
	if class == meta.ClassEntry {
		pair.Value = meta.TrimEntry(pair.Value)
	}
	if class != meta.ClassAppend && class != meta.ClassDirectoryTime && class != meta.ClassLateChange {
		pair.ModRevision = 1
	}
	return pair
}

func (w *segmentWriter) addPair(ctx context.Context, class meta.Class, pair kv.Pair) error {
	if w.pairBytes >= segmentBytes || class != w.class {
		w.finishSegment()
	}
	w.encoder.AddPair(pair)
	w.class, w.pairBytes = class, w.pairBytes+len(pair.Key)+len(pair.Value)
	if w.operationBytes < transactionBytes && w.operation.GetWidth() < kv.MaxWidth-1 {
		return nil
	}
	return w.commitSegments(ctx)
}

func (w *segmentWriter) finishSegment() {
	if w.pairBytes == 0 {
		return
	}
	key, value := w.encoder.TakeSegment(w.record.ID)
	w.operation.Put(key, value)
	w.record.SegmentCount++
	w.record.MetadataBytes += uint64(len(value))
	w.pairBytes, w.operationBytes = 0, w.operationBytes+len(value)
}

func (w *segmentWriter) commitSegments(ctx context.Context) error {
	hook.Pause(hook.BeforeSnapshotSegments)
	err := w.pacer.RunStep(ctx, func() error { return w.commitWrites(ctx, &w.operation) })
	w.operation, w.operationBytes = kv.Operation{}, 0
	return err
}
