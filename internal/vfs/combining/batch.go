package combining

import (
	"cmp"
	"context"
	"errors"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/chunkcache"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/txn"
	"github.com/leasefs/leasefs/internal/vfs/writeback"
)

// maxOfferCount keeps a commit within kv.MaxWidth. An offer adds a deletion, a wake-up and at most two extent blocks.
const maxOfferCount = 24

var errNeedsLock = errors.New("the write needs the exclusive lock")

// batch is the transaction of one write, which includes the offers behind it if it reaches the head of the queue.
type batch struct {
	*Combiner
	file File
	own  Write
	// offer is nil once it has been queued.
	offer []byte
	// hasTriedOffers limits each later attempt to own, because any offer can have caused a conflict.
	hasTriedOffers bool
	// buffer is that of the last attempt. It owns the new blocks until the commit has returned.
	buffer *writeback.Buffer
}

func (b *batch) closeBuffer() {
	if b.buffer != nil {
		b.buffer.Close()
		b.buffer = nil
	}
}

// planAttempt needs no hold on the read horizon: under the ticket and the inode's mutex, nobody frees a block of the file.
func (b *batch) planAttempt(t *txn.Transaction) error {
	b.closeBuffer()
	n := b.file
	t.DelaysWakeUp, t.KeepsWriters, t.TicketRequest.Offer, b.offer = true, true, b.offer, nil
	ticket := t.GetTicket(n.Inode)
	if err := t.LockInodes(n.Inode); err != nil || ticket == nil {
		return cmp.Or(err, txn.ErrNeedsTicket)
	} else if n.Inode.GetMode() != metacache.Unlocked {
		return errNeedsLock
	}
	records, err := t.EditLocked(n.Inode)
	if err != nil {
		return err
	} else if !n.admits(records[0], b.own) || records[0].Writer != 0 { // Only the next lock marks the file for a revoked writer.
		return errNeedsLock
	}
	published := &metacache.View{Record: records[0].Clone()}
	b.buffer = b.config.Storage.NewBuffer(published.Record, func(ctx context.Context, index uint64) (meta.ExtentBlock, error) {
		return b.config.Reader.LoadExtentBlock(ctx, published, index)
	})
	b.buffer.Record, b.buffer.CachedFile = records[0], new(chunkcache.File) // It then reads the replaced chunks concurrently.
	if err := b.applyWrite(t.Context(), b.own.Offset, b.own.Data); err != nil {
		return err
	}
	offers, offerCount := ticket.ListOffers(), 0
	if n.Lock.SetContested(ticket.WasContested || len(offers) > 0); !b.hasTriedOffers {
		b.hasTriedOffers, offerCount = true, b.applyOffers(t.Context(), offers)
	}
	ticket.ConsumeOffers(&t.Operation, offerCount)
	b.config.Data.MarkModified(b.buffer.Record, false)
	_, err = b.buffer.Prepare(t.Context(), &t.Operation, nil)
	return err
}

// applyOffers returns the length of the prefix of offers that it has added to the buffer. The others reach the head by themselves.
func (b *batch) applyOffers(ctx context.Context, offers []kv.Pair) (offerCount int) {
	record := b.buffer.Record
	var offsets []uint64
	var chunks []meta.Chunk
	for _, pair := range offers[:min(len(offers), maxOfferCount)] {
		w, err := meta.DecodeOfferedWrite(pair)
		if err != nil || w.AttributeVersion != record.AttributeVersion || !isOverwrite(record, w.Offset, int(w.Data.ValidLength)) {
			break
		}
		b.config.Clock.AdvanceTo(w.Time) // The new timestamps must not precede one that the offering node has seen.
		offsets, chunks = append(offsets, w.Offset), append(chunks, w.Data)
	}
	if len(chunks) == 0 {
		return 0
	}
	contents, _ := b.config.Reader.ReadChunks(ctx, record.Number, chunks) // After an error it has no data.
	defer contents.Release()
	for offerCount < len(contents.Data) && b.applyWrite(ctx, offsets[offerCount], contents.Data[offerCount]) == nil {
		offerCount++
	}
	return offerCount
}

// applyWrite leaves the content unchanged if it fails. It starts no wait for reclamation, which can depend on a queued node.
func (b *batch) applyWrite(ctx context.Context, offset uint64, data []byte) error {
	blockCount, err := b.buffer.CountUnreservedBlocks(ctx, offset, len(data))
	if err != nil {
		return err
	} else if isExtended, err := b.buffer.Reservation.ExtendFromFreeAreas(ctx, blockCount); !isExtended {
		return cmp.Or(err, errNeedsLock)
	} else if err := b.buffer.PrepareWrite(ctx, offset, len(data)); err != nil {
		return err
	}
	b.buffer.NoteReservedWrite(offset, len(data))
	b.buffer.ApplyWrite(offset, data)
	return nil
}
