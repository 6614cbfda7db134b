package snapshot

import (
	"context"
	"time"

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

// segmentWriter stores pairs that arrive in key order.
type segmentWriter struct {
	*creator
	pairs                     []kv.Pair
	operation                 kv.Operation
	pairBytes, operationBytes int
}

func (c *creator) storeSegments(ctx context.Context, image Source, references *References) error {
	writer := segmentWriter{creator: c}
	for _, class := range meta.FileClasses {
		for pair, err := range image.Scan(ctx, class.GetSpan()) {
			if err == nil && !references.isUnlinked[meta.GetKeyNumber(pair.Key, 0)] {
				err = writer.addPair(ctx, trimPair(class, pair))
			}
			if err != nil {
				return err
			}
		}
	}
	writer.finishSegment()
	return writer.commitSegments(ctx)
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

func (w *segmentWriter) addPair(ctx context.Context, pair kv.Pair) error {
	w.pairs = append(w.pairs, pair)
	if w.pairBytes += len(pair.Key) + len(pair.Value); w.pairBytes >= segmentBytes {
		w.finishSegment()
	}
	if w.operationBytes < transactionBytes && w.operation.GetWidth() < kv.MaxWidth-1 {
		return nil
	}
	return w.commitSegments(ctx)
}

func (w *segmentWriter) finishSegment() {
	if len(w.pairs) == 0 {
		return
	}
	value := meta.EncodeSegment(w.pairs)
	w.operation.Put(meta.ClassSnapshotSegment.Key(w.record.ID)+w.pairs[len(w.pairs)-1].Key, value)
	w.record.SegmentCount++
	w.record.MetadataBytes += uint64(len(value))
	w.pairs, w.pairBytes, w.operationBytes = w.pairs[:0], 0, w.operationBytes+len(value)
}

// commitSegments sleeps for as long as its commit took, so a busy store gets fewer transactions.
func (w *segmentWriter) commitSegments(ctx context.Context) error {
	hook.Pause(hook.BeforeSnapshotSegments)
	start := time.Now()
	if err := w.commitWrites(ctx, &w.operation); err != nil {
		return err
	}
	w.operation, w.operationBytes = kv.Operation{}, 0
	return wait.Sleep(ctx, min(time.Since(start), time.Second))
}
