package meta

import (
	"context"
	"fmt"
	"slices"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/kv"
)

const (
	layoutSampleCount = 64
	// maxLayoutScanKeys limits the search for chunks in each key class.
	maxLayoutScanKeys = 100_000
)

// checkDiskLayout fails if v was written with other stripes than device has. The superblock cannot show this, because it has
// offset 0 in every layout. The stamps and the file data move with the stripe count.
func (v Volume) checkDiskLayout(ctx context.Context, client *kv.Client, device *disk.Device) error {
	isStripe, err := device.IsLabeledStripe(v.UUID)
	if err != nil {
		return err
	}
	slots := disk.AllocateAligned(StampLength)
	if err := device.ReadAt(slots, StampOffset); err != nil {
		return fmt.Errorf("read the generation stamps: %w", err)
	}
	stamp := v.DecodeStamps(slots)
	if stamp.Generation > 0 && !isStripe && !device.LacksStripeLabels() {
		return nil
	}
	pair, err := client.ReadKey(ctx, ClassGeneration.Key())
	if err != nil {
		return err
	}
	generation, _ := DecodeNumber(pair.Value) // A counter that does not decode counts as 0.
	// The stamps have the same location for all stripe counts above 3, so unlabeled stripes also need matching data,
	// unless the store is a backup, whose chunks may all be overwritten.
	if stamp.Generation > 0 && !isStripe && (stamp.Generation > generation || v.RecoveryID != "") {
		return nil
	}
	if generation == 0 && !isStripe && !device.LacksStripeLabels() {
		return nil // Only format 1 has data without a generation, and it has no stripes.
	}
	chunks, err := sampleChunks(ctx, client)
	if err != nil {
		return err
	}
	switch matchCount, mismatchCount := verifyChunks(device, chunks); {
	case matchCount > 0 && matchCount >= mismatchCount:
		return nil // This overrides a label, which may have been added by mistake to a volume without stripes.
	case isStripe:
		return fmt.Errorf("disk %q holds only stripe 0 of the volume: list all its NBD servers in --disk", device.Path())
	case mismatchCount > 0:
		return fmt.Errorf("disk %q does not have the stripes that the volume was written to: %d of %d sampled chunks fail their checksums; the count and order of stripes cannot change",
			device.Path(), mismatchCount, len(chunks))
	}
	return nil // A volume without data fits every layout.
}

// sampleChunks returns one chunk from each of the first layoutSampleCount records that refer to data.
func sampleChunks(ctx context.Context, client *kv.Client) (chunks []Chunk, err error) {
	for _, class := range []Class{ClassInode, ClassExtentBlock, ClassAppend, ClassSnapshotSegment} {
		keyCount := 0
		for pair, err := range client.Scan(ctx, class.GetSpan()) {
			if err != nil {
				return nil, err
			} else if chunks = appendChunkSamples(chunks, pair); len(chunks) >= layoutSampleCount {
				return chunks[:layoutSampleCount], nil
			} else if keyCount++; keyCount == maxLayoutScanKeys {
				break
			}
		}
	}
	return chunks, nil
}

// appendChunkSamples appends the last chunk of each record in pair. It skips records that do not decode, which fsck reports.
func appendChunkSamples(samples []Chunk, pair kv.Pair) []Chunk {
	var chunks []Chunk
	switch Class(pair.Key[:min(1, len(pair.Key))]) {
	case ClassInode:
		if inode, _ := DecodeInode(pair); inode != nil && !inode.IsReclaimed() {
			chunks = inode.FirstExtentBlock
		}
	case ClassExtentBlock:
		chunks, _ = DecodeExtentBlock(pair)
	case ClassAppend:
		record, _ := DecodeAppend(pair)
		chunks = record.Chunks
	case ClassSnapshotSegment:
		pairs, _ := DecodeSegment(pair)
		for _, inner := range pairs {
			samples = appendChunkSamples(samples, inner)
		}
	default:
	}
	for _, chunk := range slices.Backward(chunks) {
		if !chunk.IsHole() {
			return append(samples, chunk)
		}
	}
	return samples
}

// verifyChunks counts an unreadable chunk as a mismatch. It does not count a matching chunk of zeros, which a blank stripe also has.
func verifyChunks(device *disk.Device, chunks []Chunk) (matchCount, mismatchCount int) {
	for _, chunk := range chunks {
		if data, err := readChunk(device, chunk); err != nil || !chunk.MatchesChecksum(data) {
			mismatchCount++
		} else if slices.Max(data) != 0 {
			matchCount++
		}
	}
	return matchCount, mismatchCount
}

// readChunk returns the stored bytes of chunk, unverified. Package chunkio depends on this one.
func readChunk(device *disk.Device, chunk Chunk) ([]byte, error) {
	data := disk.AllocateAligned(int(chunk.CountBlocks()) * disk.BlockSize)
	remaining := data
	for _, run := range chunk.Runs {
		length := run.Count * disk.BlockSize
		if err := device.ReadAt(remaining[:length], int64(run.Block)*disk.BlockSize); err != nil {
			return nil, err
		}
		remaining = remaining[length:]
	}
	return data[:chunk.Length], nil
}
