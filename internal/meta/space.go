package meta

import (
	"encoding/binary"
	"fmt"
	"math/bits"

	"github.com/leasefs/leasefs/internal/kv"
)

// AreasPerUsagePage is the number of areas that one UsagePage describes.
const AreasPerUsagePage = 1024

// AreaOwner names the incarnation that may allocate in an area.
type AreaOwner struct {
	Incarnation uint64
	// Released means that the owner will log no more allocations in the area. The key is deleted
	// once its earlier allocations are merged into the bitmap.
	Released bool
}

// Encode returns the stored form of the record.
func (o AreaOwner) Encode() []byte {
	var e encoder
	e.writeUint(o.Incarnation)
	e.writeBool(o.Released)
	return e
}

// DecodeAreaOwner decodes a pair of ClassAreaOwner that exists.
func DecodeAreaOwner(pair kv.Pair) (AreaOwner, error) {
	d := decoder{data: pair.Value}
	owner := AreaOwner{Incarnation: d.readUint(), Released: d.readBool()}
	if err := d.finish(); err != nil {
		return AreaOwner{}, fmt.Errorf("owner of area %d: %w", GetKeyNumber(pair.Key, 0), err)
	}
	return owner, nil
}

// MergeState is rewritten by every transaction that merges log records into bitmaps.
//
// The used blocks of a volume are its bitmaps with these log records applied in order: the frees
// whose revision is at most FreeBound, all allocations, and the remaining frees. A free for which IsMerged is true is skipped.
type MergeState struct {
	// UsedBlocks is the number of blocks that are in a bitmap or in the hold of a snapshot.
	UsedBlocks uint64
	// FreeBound is a revision that every read horizon has passed, and up to which all allocations
	// are merged.
	FreeBound int64
	// FreeCursor is the first block of an area. The frees up to FreeBound are in the bitmaps before it, and in no other.
	// It is 0 if any of them may be in its bitmap, but no later allocation is.
	FreeCursor uint64
	// HoldCount is the number of ClassSnapshotHold keys, and HeldBlocks the part of UsedBlocks that is in no bitmap.
	HoldCount, HeldBlocks uint64
	// RetainedBlocks is the number of free blocks in the areas of FindRetainedAreas. UsedBlocks omits them.
	RetainedBlocks uint64
}

// IsMerged reports whether run, of a ClassFreeLog record at revision, is in the bitmaps. Its blocks may be in use again.
func (s MergeState) IsMerged(run Run, revision int64) bool {
	return revision <= s.FreeBound && run.Block < s.FreeCursor
}

// CountWithheldBlocks returns the blocks that no file refers to, and that still cannot be allocated.
func (s MergeState) CountWithheldBlocks() uint64 { return s.HeldBlocks + s.RetainedBlocks }

// Encode returns the stored form of the record.
func (s MergeState) Encode() []byte {
	var e encoder
	e.writeUint(s.UsedBlocks)
	e.writeInt(s.FreeBound)
	if s.HoldCount > 0 || s.RetainedBlocks > 0 || s.FreeCursor > 0 {
		e.writeUint(s.HoldCount)
		e.writeUint(s.HeldBlocks)
	}
	if s.RetainedBlocks > 0 || s.FreeCursor > 0 {
		e.writeUint(s.RetainedBlocks)
	}
	if s.FreeCursor > 0 {
		e.writeUint(s.FreeCursor)
	}
	return e
}

// DecodeMergeState decodes the pair at ClassMergeState. An absent key is the zero state.
func DecodeMergeState(pair kv.Pair) (MergeState, error) {
	if !pair.Exists() {
		return MergeState{}, nil
	}
	d := decoder{data: pair.Value}
	state := MergeState{UsedBlocks: d.readUint(), FreeBound: d.readInt()}
	if len(d.data) > 0 {
		state.HoldCount, state.HeldBlocks = d.readUint(), d.readUint()
		d.require(state.HoldCount > 0 || len(d.data) > 0)
	}
	if len(d.data) > 0 {
		state.RetainedBlocks = d.readUint()
		d.require(state.RetainedBlocks > 0 || len(d.data) > 0)
	}
	if len(d.data) > 0 {
		state.FreeCursor = d.readUint()
		d.require(state.FreeCursor > 0)
	}
	if err := d.finish(); err != nil {
		return MergeState{}, fmt.Errorf("merge state: %w", err)
	}
	return state, nil
}

// EncodeRuns returns the value of a ClassAllocationLog or ClassFreeLog key.
func EncodeRuns(runs []Run) []byte {
	e := make(encoder, 0, 6*len(runs))
	var previousEnd uint64
	for _, run := range runs {
		e.writeRun(run, &previousEnd)
	}
	return e
}

// DecodeRuns decodes a log record, and checks that each run lies within one area.
func (v Volume) DecodeRuns(pair kv.Pair) ([]Run, error) {
	d := decoder{data: pair.Value}
	return d.readRuns(v, pair.Key)
}

func (d *decoder) readRuns(v Volume, key string) ([]Run, error) {
	var runs []Run
	var previousEnd uint64
	for len(d.data) > 0 {
		run := d.readRun(&previousEnd)
		d.require(run.Block >= v.GetFirstBlock(0) && v.GetArea(run.Block) == v.GetArea(run.GetEnd()-1))
		if !d.discardsContent {
			runs = append(runs, run)
		}
	}
	if err := d.finish(); err != nil {
		return nil, fmt.Errorf("space log record %q: %w", key, err)
	}
	return runs, nil
}

// Bitmap has one bit for each block of an area, set if the block is used. It is its own stored form.
type Bitmap []byte

// DecodeBitmap decodes a pair of ClassAreaBitmap. An absent key is an empty area.
func (v Volume) DecodeBitmap(pair kv.Pair) (Bitmap, error) {
	bitmap := make(Bitmap, v.AreaBlocks/8)
	if pair.Exists() && len(pair.Value) != len(bitmap) {
		return nil, fmt.Errorf("bitmap of area %d: %w", GetKeyNumber(pair.Key, 0), ErrCorrupt)
	}
	copy(bitmap, pair.Value)
	return bitmap, nil
}

// IsUsed reports whether the block at index in the area is used.
func (b Bitmap) IsUsed(index uint64) bool { return b[index/8]&(1<<(index%8)) != 0 }

// SetUsed marks count blocks from index in the area as used or free.
func (b Bitmap) SetUsed(index, count uint64, isUsed bool) {
	for end := index + count; index < end; index++ {
		if isUsed {
			b[index/8] |= 1 << (index % 8)
		} else {
			b[index/8] &^= 1 << (index % 8)
		}
	}
}

// CountUsed returns the number of used blocks.
func (b Bitmap) CountUsed() (blockCount uint64) {
	for offset := 0; offset < len(b); offset += 8 {
		blockCount += uint64(bits.OnesCount64(binary.LittleEndian.Uint64(b[offset:])))
	}
	return blockCount
}

// UsagePage counts the used or held blocks of AreasPerUsagePage areas, so that a node can find free space
// without reading bitmaps. It is its own stored form.
type UsagePage []byte

// DecodeUsagePage decodes a pair of ClassAreaUsage. An absent key describes empty areas.
func DecodeUsagePage(pair kv.Pair) (UsagePage, error) {
	page := make(UsagePage, 2*AreasPerUsagePage)
	if pair.Exists() && len(pair.Value) != len(page) {
		return nil, fmt.Errorf("usage page %d: %w", GetKeyNumber(pair.Key, 0), ErrCorrupt)
	}
	copy(page, pair.Value)
	return page, nil
}

// GetUsed returns the used blocks of an area that the page describes.
func (p UsagePage) GetUsed(area uint64) uint64 {
	return uint64(binary.LittleEndian.Uint16(p[area%AreasPerUsagePage*2:]))
}

// SetUsed stores the used blocks of an area that the page describes.
func (p UsagePage) SetUsed(area, blockCount uint64) {
	binary.LittleEndian.PutUint16(p[area%AreasPerUsagePage*2:], uint16(blockCount))
}
