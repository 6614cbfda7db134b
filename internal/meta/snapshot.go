package meta

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/leasefs/leasefs/internal/kv"
)

// The key classes of snapshots.
const (
	ClassSnapshot        Class = "J" // snapshot: Snapshot.
	ClassSnapshotCreator Class = "j" // snapshot: CreatorStage, with the creator's lease.
	ClassSnapshotSegment Class = "z" // snapshot, last key: a value of SegmentEncoder.
	ClassSnapshotHold    Class = "h" // area, snapshot: the result of EncodeHold.
	ClassMergePause      Class = "m" // Empty. It asks the coordinator not to merge until an edit of holds has committed.
)

const maxDecompressedBytes = 64 << 20

// FileClasses are the classes that a snapshot copies, in key order. The first number of each key is an inode.
var FileClasses = []Class{ClassOrphan, ClassAppend, ClassEntry, ClassCompactionOwner, ClassInode, ClassSpilledRange, ClassExtentBlock, ClassDirectoryTime, ClassLateChange, ClassOpenWriter, ClassAppender, ClassMarkRequest}

// Snapshot describes a copy of the FileClasses at one revision. If it is not complete and has no
// ClassSnapshotCreator key, it stays so, and anyone may remove its keys.
type Snapshot struct {
	// ID comes from the key.
	ID         uint64    `json:"-"`
	Name       string    `json:"name"`
	CreatedAt  time.Time `json:"created_at"`
	IsComplete bool      `json:"complete"`
	InodeCount uint64    `json:"inode_count"`
	// ReferencedBytes is the size of the blocks in its holds, and MetadataBytes that of its segments.
	ReferencedBytes uint64 `json:"referenced_bytes"`
	MetadataBytes   uint64 `json:"metadata_bytes"`
	SegmentCount    int    `json:"segment_count"`
	// PartialChunkBlocks are in the chunks for which BlockRanges.IsPartialChunk holds. Other writes leave as many blocks free.
	PartialChunkBlocks uint64 `json:"partial_chunk_blocks,omitempty"`
	// RecoveredIncarnations replaces that of the Volume in a restore. It adds the members at the snapshot's revision.
	RecoveredIncarnations []uint64 `json:"recovered_incarnations,omitempty"`
	// LiveIncarnations had a lease at the snapshot's revision. The unfinished outputs of all others were incomplete by then.
	LiveIncarnations []uint64 `json:"live_incarnations,omitempty"`
}

// Encode returns the stored form of the record.
func (s Snapshot) Encode() []byte { return encodeJSON(s) }

// DecodeSnapshot decodes a pair of ClassSnapshot that exists.
func DecodeSnapshot(pair kv.Pair) (Snapshot, error) {
	snapshot := Snapshot{ID: GetKeyNumber(pair.Key, 0)}
	if err := json.Unmarshal(pair.Value, &snapshot); err != nil {
		return Snapshot{}, fmt.Errorf("snapshot %x: %w: %w", snapshot.ID, ErrCorrupt, err)
	}
	return snapshot, nil
}

// CreatorStage tells merges how to protect the blocks of a snapshot that is being created.
type CreatorStage uint64

// The stages, in the order in which a creator passes them.
const (
	CreatorAwaitsImage CreatorStage = 0
	CreatorHasImage    CreatorStage = 2
	CreatorHasHolds    CreatorStage = 1
)

// DecodeCreatorStage decodes a pair of ClassSnapshotCreator. An empty or corrupt value is CreatorAwaitsImage.
func DecodeCreatorStage(pair kv.Pair) CreatorStage {
	d := decoder{data: pair.Value}
	return CreatorStage(d.readBounded(uint64(CreatorHasImage)))
}

// PartitionSnapshots takes all pairs of ClassSnapshot and ClassSnapshotCreator at one revision. It returns the snapshots
// that are complete or being created, and the others. It skips the records that do not decode.
func PartitionSnapshots(pairs, creators []kv.Pair) (active, abandoned []Snapshot) {
	for _, pair := range pairs {
		snapshot, err := DecodeSnapshot(pair)
		if err != nil {
			continue
		} else if snapshot.IsComplete || slices.ContainsFunc(creators, func(creator kv.Pair) bool { return GetKeyNumber(creator.Key, 0) == snapshot.ID }) {
			active = append(active, snapshot)
		} else {
			abandoned = append(abandoned, snapshot)
		}
	}
	return active, abandoned
}

// ErrRestoreIncomplete means that the files of the volume are being replaced by those of a snapshot.
var ErrRestoreIncomplete = errors.New("the restore of a snapshot has not finished")

// CheckRestoreComplete returns ErrRestoreIncomplete if RestoringSnapshot is set.
func (v Volume) CheckRestoreComplete() error {
	if v.RestoringSnapshot == "" {
		return nil
	}
	return fmt.Errorf("%w; wait for it, or run 'leasefs snapshot restore %s' again", ErrRestoreIncomplete, v.RestoringSnapshot)
}

// The constructors fail only for invalid options.
var (
	getCompressor = sync.OnceValue(func() *zstd.Encoder {
		compressor, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
		return compressor
	})
	getDecompressor = sync.OnceValue(func() *zstd.Decoder {
		decompressor, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxDecompressedBytes))
		return decompressor
	})
)

// EncodeHold returns the stored form of the blocks of one area that a snapshot refers to.
func EncodeHold(bitmap Bitmap) []byte { return getCompressor().EncodeAll(bitmap, nil) }

// AddHolds returns the union of used, which may be nil, and the ClassSnapshotHold pairs of the same area.
// A value that does not decode holds the whole area.
func (v Volume) AddHolds(used Bitmap, holds []kv.Pair) Bitmap {
	if len(holds) == 0 {
		return used
	}
	union := make(Bitmap, v.AreaBlocks/8)
	copy(union, used)
	buffer := make([]byte, 0, len(union))
	for _, pair := range holds {
		held, err := getDecompressor().DecodeAll(pair.Value, buffer)
		if err != nil || len(held) != len(union) {
			return bytes.Repeat([]byte{0xff}, len(union))
		}
		for index, bits := range held {
			union[index] |= bits
		}
	}
	return union
}

// SegmentEncoder builds the stored form of pairs, without their CreateRevision. The zero value is empty.
type SegmentEncoder struct {
	data    encoder
	lastKey []byte
}

// AddPair copies pair, whose key must follow the earlier ones.
func (s *SegmentEncoder) AddPair(pair kv.Pair) {
	sharedLength := 0
	for sharedLength < min(len(s.lastKey), len(pair.Key)) && s.lastKey[sharedLength] == pair.Key[sharedLength] {
		sharedLength++
	}
	s.data.writeCount(sharedLength)
	s.data.writeString(pair.Key[sharedLength:])
	s.data.writeCount(len(pair.Value))
	s.data = append(s.data, pair.Value...)
	s.data.writeInt(pair.ModRevision)
	s.lastKey = append(s.lastKey[:sharedLength], pair.Key[sharedLength:]...)
}

// TakeSegment returns the pairs as a segment of the snapshot with id, and empties the encoder.
func (s *SegmentEncoder) TakeSegment(id uint64) (key string, value []byte) {
	key, value = ClassSnapshotSegment.Key(id)+string(s.lastKey), getCompressor().EncodeAll(s.data, nil)
	s.data, s.lastKey = s.data[:0], s.lastKey[:0]
	return key, value
}

// DecodeSegment decodes a pair of ClassSnapshotSegment.
func DecodeSegment(segment kv.Pair) (pairs []kv.Pair, err error) {
	data, err := getDecompressor().DecodeAll(segment.Value, nil)
	d := decoder{data: data}
	d.require(err == nil)
	var key string
	for len(d.data) > 0 {
		key = key[:d.readBounded(uint64(len(key)))] + d.readString()
		pairs = append(pairs, kv.Pair{Key: key, Value: []byte(d.readString()), ModRevision: d.readInt()})
	}
	d.require(key != "" && segment.Key == ClassSnapshotSegment.Key(GetKeyNumber(segment.Key, 0))+key)
	if err := d.finish(); err != nil {
		return nil, fmt.Errorf("snapshot segment %q: %w", segment.Key, err)
	}
	return pairs, nil
}

// TrimEntry returns the value of an entry without its copy of the inode.
func TrimEntry(value []byte) []byte {
	d := decoder{data: value}
	d.readUint()
	d.readUint()
	return value[:len(value)-len(d.data)]
}
