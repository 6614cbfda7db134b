package meta

import "github.com/leasefs/leasefs/internal/kv"

// OfferedWrite is the value of a position in an inode's queue whose write a node ahead of it may publish.
type OfferedWrite struct {
	Offset uint64
	// AttributeVersion is that of the only size and permissions to which the write applies.
	AttributeVersion uint32
	// Time is a lower bound of the timestamps that the write gives the file.
	Time int64
	// Data is in an area of the position's incarnation, and is never logged as allocated.
	Data Chunk
}

// Encode returns the stored form of the write.
func (w OfferedWrite) Encode() []byte {
	var e encoder
	e.writeUint(w.Offset)
	e.writeUint32(w.AttributeVersion)
	e.writeInt(w.Time)
	e.writeChunks([]Chunk{w.Data})
	return e
}

// DecodeOfferedWrite decodes a position of ClassLock whose value is not empty.
func DecodeOfferedWrite(pair kv.Pair) (OfferedWrite, error) {
	d := decoder{data: pair.Value}
	offset, attributeVersion, time, chunks := d.readBounded(MaxFileSize), d.readUint32(), d.readInt(), d.readChunks(1)
	if d.require(len(chunks) == 1 && chunks[0].ValidLength > 0); d.finish() != nil {
		return OfferedWrite{}, ErrCorrupt
	}
	return OfferedWrite{offset, attributeVersion, time, chunks[0]}, nil
}
