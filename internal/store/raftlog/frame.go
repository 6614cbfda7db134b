package raftlog

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// A frame is one write. All integers are little-endian.
//
//	header: CRC32C of the rest (4), frame length (4), segment number (8), frame number (8),
//	        term (8), vote (8), commit index (8)
//	entry:  index (8), term (8), type (4), data length (4), data
//
// Frames start on block boundaries, so a torn write cannot damage an earlier frame. The segment
// number distinguishes current frames from those of a recycled file's earlier use.
const (
	blockSize       = 4096
	frameHeaderSize = 48
	entryHeaderSize = 24
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// HardState is the Raft state that every frame repeats.
type HardState struct{ Term, Vote, Commit uint64 }

type frame struct {
	segmentNumber, number uint64
	hardState             HardState
	entries               []*raftpb.Entry
}

func roundUpToBlock(length int) int { return (length + blockSize - 1) &^ (blockSize - 1) }

func (current frame) computeLength() int {
	length := frameHeaderSize
	for _, entry := range current.entries {
		length += entryHeaderSize + len(entry.Data)
	}
	return length
}

// encodeInto fills buffer, whose length is at least computeLength.
func (current frame) encodeInto(buffer []byte) {
	order := binary.LittleEndian
	output := buffer[:8]
	for _, number := range [...]uint64{current.segmentNumber, current.number, current.hardState.Term, current.hardState.Vote, current.hardState.Commit} {
		output = order.AppendUint64(output, number)
	}
	for _, entry := range current.entries {
		output = order.AppendUint64(order.AppendUint64(output, entry.GetIndex()), entry.GetTerm())
		output = order.AppendUint32(order.AppendUint32(output, uint32(entry.GetType())), uint32(len(entry.Data)))
		output = append(output, entry.Data...)
	}
	order.PutUint32(output[4:], uint32(len(output)))
	order.PutUint32(output, crc32.Checksum(output[4:], checksumTable))
	clear(buffer[len(output):])
}

// decodeFrame returns the frame at the start of data and its padded length, or length 0 if there is
// no intact frame of segmentNumber. Entries below firstIndex are returned without their data.
func decodeFrame(data []byte, segmentNumber, firstIndex uint64) (decoded frame, paddedLength int) {
	order := binary.LittleEndian
	if len(data) < frameHeaderSize || order.Uint64(data[8:]) != segmentNumber {
		return frame{}, 0
	}
	length := int(order.Uint32(data[4:]))
	if length < frameHeaderSize || length > len(data) || crc32.Checksum(data[4:length], checksumTable) != order.Uint32(data) {
		return frame{}, 0
	}
	decoded.number = order.Uint64(data[16:])
	decoded.hardState = HardState{order.Uint64(data[24:]), order.Uint64(data[32:]), order.Uint64(data[40:])}
	for data = data[frameHeaderSize:length]; len(data) > 0; {
		end := entryHeaderSize + int(order.Uint32(data[20:]))
		entry := &raftpb.Entry{Index: new(order.Uint64(data)), Term: new(order.Uint64(data[8:])), Type: new(raftpb.EntryType(order.Uint32(data[16:])))}
		if entry.GetIndex() >= firstIndex {
			entry.Data = slices.Clone(data[entryHeaderSize:end])
		}
		decoded.entries, data = append(decoded.entries, entry), data[end:]
	}
	return decoded, roundUpToBlock(length)
}
