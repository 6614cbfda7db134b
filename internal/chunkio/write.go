package chunkio

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/disk/straggler"
	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/metrics"
)

const (
	// Writes of up to groupLimitBytes wait for a group in flight and then go out together.
	groupLimitBytes  = 256 << 10
	maxRequestBlocks = 512
	writeConcurrency = 8
	// remoteGroupCount groups can be in flight to NBD servers, where a write lasts a round trip. A local disk has one.
	remoteGroupCount = 2
)

// piece is the bytes for one run.
type piece struct {
	run  meta.Run
	data []byte
}

// group is the small writes that arrived while another group was in flight.
type group struct {
	pieces []piece
	// start is closed when the group's first caller is to write it, and done once err is set.
	start, done chan struct{}
	err         error
}

// Writer stores chunks for one incarnation. Blocks are allocated in sequence, so concurrent small
// writes are adjacent on the disk and share one request.
type Writer struct {
	incarnation *membership.Incarnation
	allocator   *alloc.Allocator
	// stripes is nil for a local disk.
	stripes *straggler.Monitor
	// isUnavailable is set once a request has failed throughout RetryTimeout, until CheckDisk succeeds.
	isUnavailable atomic.Bool

	mutex sync.Mutex
	// idleSlotCount is the number of groups that may start. next is nil while that is positive.
	idleSlotCount int
	next          *group
}

// NewWriter returns a writer that allocates from allocator.
func NewWriter(incarnation *membership.Incarnation, allocator *alloc.Allocator) *Writer {
	w := &Writer{incarnation: incarnation, allocator: allocator, stripes: incarnation.Writer.GetStripeMonitor(), idleSlotCount: 1}
	if w.stripes != nil {
		w.idleSlotCount = remoteGroupCount
	}
	return w
}

// Write stores each element of contents, of 1 to meta.ChunkSize bytes, as a chunk. On success the
// caller must pass the chunks to FinishAllocation.
func (w *Writer) Write(ctx context.Context, contents [][]byte) ([]meta.Chunk, error) {
	return w.WriteReserved(ctx, nil, contents)
}

// WriteReserved is Write that first uses the blocks of reservation, which may be nil.
func (w *Writer) WriteReserved(ctx context.Context, reservation *alloc.Reservation, contents [][]byte) ([]meta.Chunk, error) {
	if err := w.CheckDisk(); err != nil {
		return nil, err
	}
	chunks := make([]meta.Chunk, 0, len(contents))
	pieces := make([]piece, 0, len(contents))
	byteCount, start := 0, w.incarnation.Now()
	if reservation != nil && len(contents) > 1 { // A shortage must leave the reservation to the next attempt.
		var blockCount uint64
		for _, data := range contents {
			blockCount += meta.CountBlocks(len(data))
		}
		if err := reservation.Extend(ctx, reservation.CountMissingBlocks(blockCount), start); err != nil {
			return nil, err
		}
	}
	for _, data := range contents {
		runs, err := w.allocator.AllocateReserved(ctx, reservation, meta.CountBlocks(len(data)), start)
		if err != nil {
			w.allocator.FinishAllocation(chunks)
			return nil, err
		}
		chunks = append(chunks, meta.Chunk{Length: uint32(len(data)), ValidLength: uint32(len(data)), Checksum: ComputeChecksum(data), Runs: runs})
		byteCount += len(data)
		for _, run := range runs {
			length := min(len(data), int(run.Count)*disk.BlockSize)
			pieces, data = append(pieces, piece{run, data[:length]}), data[length:]
		}
	}
	write := w.writeInGroup
	if byteCount > groupLimitBytes {
		write = w.writePieces
	}
	if err := write(pieces); err != nil {
		w.allocator.FinishAllocation(chunks)
		return nil, err
	}
	return chunks, nil
}

func (w *Writer) writeInGroup(pieces []piece) error {
	w.mutex.Lock()
	if w.idleSlotCount > 0 {
		w.idleSlotCount--
		w.mutex.Unlock()
		return w.writeInSlot(pieces)
	}
	if joined := w.next; joined != nil {
		joined.pieces = append(joined.pieces, pieces...)
		w.mutex.Unlock()
		<-joined.done
		return joined.err
	}
	led := &group{pieces: pieces, start: make(chan struct{}), done: make(chan struct{})}
	w.next = led
	w.mutex.Unlock()
	<-led.start
	led.err = w.writeInSlot(led.pieces)
	close(led.done)
	return led.err
}

// writeInSlot passes its slot on before the reply if the stripe is slow, because later allocations then skip that.
func (w *Writer) writeInSlot(pieces []piece) error {
	if w.stripes == nil {
		defer w.startNextGroup()
		return w.writePieces(pieces)
	}
	timer := time.AfterFunc(w.stripes.GetWriteThreshold(), w.startNextGroup)
	err := w.writePieces(pieces)
	if timer.Stop() {
		w.startNextGroup()
	}
	return err
}

func (w *Writer) startNextGroup() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.next == nil {
		w.idleSlotCount++
		return
	}
	close(w.next.start)
	w.next = nil
}

func (w *Writer) writePieces(pieces []piece) error {
	slices.SortFunc(pieces, func(x, y piece) int { return cmp.Compare(x.run.Block, y.run.Block) })
	var requests *errgroup.Group
	for {
		first := pieces[0].run.Block
		var segments [][]byte
		for end := first; len(pieces) > 0 && pieces[0].run.Block == end && end-first < maxRequestBlocks; pieces = pieces[1:] {
			segments, end = append(segments, pieces[0].data), pieces[0].run.GetEnd()
		}
		switch {
		case len(pieces) == 0 && requests == nil:
			return w.writeSegments(first, segments)
		case len(pieces) == 0:
			return errors.Join(w.writeSegments(first, segments), requests.Wait())
		case requests == nil:
			requests = new(errgroup.Group)
			requests.SetLimit(writeConcurrency)
		}
		requests.Go(func() error { return w.writeSegments(first, segments) })
	}
}

// writeSegments repeats a failed write with the same blocks and data, so a late completion of an earlier attempt changes nothing
// while the blocks are not reused.
func (w *Writer) writeSegments(block uint64, segments [][]byte) error {
	if err := w.CheckDisk(); err != nil {
		return err
	}
	lifetime := w.incarnation.Lifetime
	err := retryRequest(lifetime, lifetime, func() error {
		err := w.tryWriteSegments(block, segments)
		if errors.Is(err, disk.ErrWriteUnsettled) {
			run := meta.Run{Block: block}
			for _, segment := range segments {
				run.Count += meta.CountBlocks(len(segment))
			}
			w.allocator.KeepAreas(run)
		}
		return err
	})
	w.NoteResult(err)
	return err
}

func (w *Writer) tryWriteSegments(block uint64, segments [][]byte) error {
	start := time.Now()
	time.Sleep(hook.GetDuration(hook.DiskDelay))
	hook.Pause(hook.BeforeDiskWrite)
	offset := int64(block) * disk.BlockSize
	if hook.IsSet(hook.DiskWriteError) {
		return syscall.EIO
	} else if hook.IsSet(hook.SkipSync) {
		w.writeLater(offset, segments)
		return nil
	}
	hook.Trace(hook.DiskWriteStarted, w.incarnation.ID)
	if err := w.incarnation.WriteData(offset, segments); err != nil {
		if errors.Is(err, fence.ErrFenced) {
			w.incarnation.End()
		}
		return err
	}
	hook.Trace(hook.DiskWritten, w.incarnation.ID)
	metrics.DiskWriteDuration.Observe(time.Since(start).Seconds())
	for _, segment := range segments {
		metrics.DiskWrittenBytes.Add(float64(len(segment)))
	}
	return nil
}

// writeLater implements hook.SkipSync.
func (w *Writer) writeLater(offset int64, segments [][]byte) {
	for index, segment := range segments {
		segments[index] = bytes.Clone(segment)
	}
	time.AfterFunc(time.Second, func() { _ = w.incarnation.WriteData(offset, segments) })
}
