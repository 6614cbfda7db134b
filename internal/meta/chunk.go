package meta

import (
	"fmt"
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/kv"
)

// A file is an array of chunks, and its extent map is an array of extent blocks of chunks.
const (
	ChunkSize            = 64 << 10
	ChunksPerExtentBlock = 64
	ExtentBlockSize      = ChunkSize * ChunksPerExtentBlock

	maxBlock = 1 << 50
)

// Run is a sequence of consecutive disk blocks within one area.
type Run struct {
	Block uint64
	Count uint64
}

// GetEnd returns the block that follows the run.
func (r Run) GetEnd() uint64 { return r.Block + r.Count }

// CountBlocks returns the number of blocks that hold length bytes.
func CountBlocks(length int) uint64 { return uint64(length+disk.BlockSize-1) / disk.BlockSize }

// CountExtentBlocks returns the number of extent blocks that a file of size bytes spans.
func CountExtentBlocks(size uint64) uint64 { return (size + ExtentBlockSize - 1) / ExtentBlockSize }

// Chunk locates up to ChunkSize bytes of a file, in blocks that nothing else refers to. The zero
// Chunk is a hole.
type Chunk struct {
	// Length is the number of stored bytes, which Checksum covers.
	Length uint32
	// ValidLength is at most Length. Later bytes were truncated away and read as zeros.
	ValidLength uint32
	Checksum    uint32
	Runs        []Run
}

// IsHole reports whether the chunk has no data.
func (c Chunk) IsHole() bool { return c.Length == 0 }

// CountBlocks returns the number of blocks in the chunk's runs.
func (c Chunk) CountBlocks() uint64 { return CountBlocks(int(c.Length)) }

// ComputeChunkChecksum returns the Checksum of a new chunk.
func ComputeChunkChecksum(data []byte) uint32 { return uint32(xxhash.Sum64(data)) }

// MatchesChecksum also accepts the CRC32C that chunks have before format version 3.
func (c Chunk) MatchesChecksum(data []byte) bool {
	return ComputeChunkChecksum(data) == c.Checksum || disk.Checksum(data) == c.Checksum
}

// ExtentBlock is the chunks of ExtentBlockSize bytes of a file. Chunks past its length are holes.
type ExtentBlock []Chunk

// GetChunk returns the chunk that has chunkIndex in the file, which lies in this extent block.
func (p ExtentBlock) GetChunk(chunkIndex uint64) Chunk {
	if index := chunkIndex % ChunksPerExtentBlock; index < uint64(len(p)) {
		return p[index]
	}
	return Chunk{}
}

// Encode returns the stored form of the extent block.
func (p ExtentBlock) Encode() []byte {
	e := make(encoder, 0, 12*len(p)+8)
	e.writeChunks(p)
	return e
}

// DecodeExtentBlock decodes a pair of ClassExtentBlock.
func DecodeExtentBlock(pair kv.Pair) (ExtentBlock, error) {
	d := decoder{data: pair.Value}
	return d.readExtentBlock(pair.Key)
}

func (d *decoder) readExtentBlock(key string) (ExtentBlock, error) {
	extentBlock := d.readChunks(ChunksPerExtentBlock)
	if err := d.finish(); err != nil {
		return nil, fmt.Errorf("extent block %d of inode %d: %w", GetKeyNumber(key, 1), GetKeyNumber(key, 0), err)
	}
	return extentBlock, nil
}

// Append is bytes added to a file in shared append mode. The file continues after Inode.Size with
// its appends in the order of their revisions.
type Append struct {
	Key      string
	Revision int64
	Time     int64
	// Chunks are consecutive, and not aligned to the file's own chunks.
	Chunks []Chunk
}

// AdvanceTimes returns a file's times after the append. They never decrease, because nodes' clocks differ, except that the
// append replaces a modifyTime that was set to the future.
func (a Append) AdvanceTimes(modifyTime, changeTime int64) (nextModifyTime, nextChangeTime int64) {
	if modifyTime > changeTime {
		modifyTime = a.Time
	}
	return max(modifyTime, a.Time), max(changeTime, a.Time)
}

// CountBytes returns the length of the append.
func (a Append) CountBytes() (byteCount uint64) {
	for _, chunk := range a.Chunks {
		byteCount += uint64(chunk.ValidLength)
	}
	return byteCount
}

// Encode returns the stored form of the append.
func (a Append) Encode() []byte {
	var e encoder
	e.writeInt(a.Time)
	e.writeChunks(a.Chunks)
	return e
}

// DecodeAppend decodes a pair of ClassAppend.
func DecodeAppend(pair kv.Pair) (Append, error) {
	d := decoder{data: pair.Value}
	record := Append{Key: pair.Key, Revision: pair.ModRevision, Time: d.readInt(), Chunks: d.readChunks(math.MaxInt)}
	if err := d.finish(); err != nil {
		return Append{}, fmt.Errorf("append to inode %d: %w", GetKeyNumber(pair.Key, 0), err)
	}
	return record, nil
}

// writeRun stores the start of run relative to the end of the previous run.
func (e *encoder) writeRun(run Run, previousEnd *uint64) {
	e.writeInt(int64(run.Block - *previousEnd))
	e.writeUint(run.Count)
	*previousEnd = run.GetEnd()
}

func (d *decoder) readRun(previousEnd *uint64) Run {
	run := Run{Block: *previousEnd + uint64(d.readInt()), Count: d.readBounded(maxAreaBlocks)}
	d.require(run.Block >= FirstDataBlock && run.Block < maxBlock && run.Count > 0)
	*previousEnd = run.GetEnd()
	return run
}

func (e *encoder) writeChunks(chunks []Chunk) {
	e.writeCount(len(chunks))
	var previousEnd uint64
	for _, chunk := range chunks {
		e.writeUint32(ChunkSize - chunk.Length)
		if chunk.IsHole() {
			continue
		}
		e.writeUint32(chunk.Length - chunk.ValidLength)
		e.writeChecksum(chunk.Checksum)
		for _, run := range chunk.Runs {
			e.writeRun(run, &previousEnd)
		}
	}
}

func (d *decoder) readChunks(maxCount int) (chunks []Chunk) {
	chunkCount := d.readCount()
	var runs []Run
	if d.require(chunkCount <= maxCount); chunkCount == 1 && !d.discardsContent {
		memory := new(struct {
			chunks [1]Chunk
			runs   [1]Run
		})
		chunks, runs = memory.chunks[:], memory.runs[:0]
	} else if chunkCount > 0 && !d.discardsContent {
		chunks, runs = make([]Chunk, chunkCount), make([]Run, 0, chunkCount)
	}
	var previousEnd uint64
	for index := 0; index < chunkCount && !d.failed; index++ {
		chunk := Chunk{Length: ChunkSize - uint32(d.readBounded(ChunkSize))}
		if chunk.IsHole() {
			continue
		}
		chunk.ValidLength = chunk.Length - uint32(d.readBounded(uint64(chunk.Length)))
		chunk.Checksum = d.readChecksum()
		firstRun := len(runs)
		for missingBlocks := chunk.CountBlocks(); missingBlocks > 0 && !d.failed; {
			run := d.readRun(&previousEnd)
			d.require(run.Count <= missingBlocks)
			if missingBlocks -= run.Count; !d.discardsContent {
				runs = append(runs, run)
			}
		}
		if !d.discardsContent {
			chunk.Runs = runs[firstRun:len(runs):len(runs)]
			chunks[index] = chunk
		}
	}
	return chunks
}
