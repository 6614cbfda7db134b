package volume

import (
	"context"
	"fmt"
	"slices"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/disk/nbdclient"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

const (
	layoutSampleCount = 64
	// maxLayoutScanKeys limits the search for chunks in each key class.
	maxLayoutScanKeys = 100_000
	// maxEqualSamples limits the samples with one checksum, because repeated content can match in any layout.
	maxEqualSamples = 3
	// maxSearchedChunks and maxOmittedStripes limit the search for mismatching chunks in other layouts.
	maxSearchedChunks = 8
	maxOmittedStripes = 16
	// minExchangedChunks exceeds 1, because a single overwritten chunk may have a copy in its row.
	minExchangedChunks = 2
)

// checkDiskLayout fails if v was written with other stripes than device has. The superblock cannot show this, because it has
// offset 0 in every layout. The stamps and the file data move with the stripe count.
func checkDiskLayout(ctx context.Context, client *kv.Client, device *disk.Device, v meta.Volume) error {
	// An unreadable label or stamp counts as missing, so the chunks decide.
	isStripe, _ := device.IsLabeledStripe(v.UUID)
	var stamp meta.GenerationStamp
	if slots := disk.AllocateAligned(meta.StampLength); device.ReadAt(slots, meta.StampOffset) == nil {
		stamp = v.DecodeStamps(slots)
	}
	if stamp.Generation > 0 && !isStripe && !device.LacksStripeLabels() {
		return nil
	}
	pair, err := client.ReadKey(ctx, meta.ClassGeneration.Key())
	if err != nil {
		return err
	}
	generation, _ := meta.DecodeNumber(pair.Value) // A counter that does not decode counts as 0.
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
	matchCount, mismatches := verifyChunks(device, chunks)
	if len(mismatches) > 0 && device.LacksStripeLabels() {
		if exchangedCount := countExchangedChunks(device, chunks); exchangedCount >= minExchangedChunks {
			return fmt.Errorf("disk %q does not have the stripes that the volume was written to: %d of %d sampled chunks are on another stripe; the order of stripes cannot change",
				device.Path(), exchangedCount, len(chunks))
		} else if err := device.CheckConnections(); err != nil {
			return err
		}
	}
	switch {
	case matchCount > 0 && matchCount >= len(mismatches):
		return nil // This overrides a label, which may have been added by mistake to a volume without stripes.
	case isStripe:
		return fmt.Errorf("disk %q holds only stripe 0 of the volume: list all its NBD servers in --disk", device.Path())
	case len(mismatches) == 0:
		return nil // A volume without data beyond the first row fits every layout that holds that data.
	case (matchCount > 0 || stamp.Generation > 0) && estimateRelocatedCount(device, mismatches) <= matchCount:
		return device.CheckConnections() // The chunks are damaged, unless a lost connection has failed the search.
	}
	return fmt.Errorf("disk %q does not have the stripes that the volume was written to: %d of %d sampled chunks fail their checksums; the count and order of stripes cannot change",
		device.Path(), len(mismatches), len(chunks))
}

// sampleChunks returns up to layoutSampleCount chunks that start in different stripe units.
func sampleChunks(ctx context.Context, client *kv.Client) (chunks []meta.Chunk, err error) {
	for _, class := range []meta.Class{meta.ClassInode, meta.ClassExtentBlock, meta.ClassAppend, meta.ClassSnapshotSegment} {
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

// appendChunkSamples appends the chunks in pair that are independent of samples. It skips records that do not decode, which fsck reports.
func appendChunkSamples(samples []meta.Chunk, pair kv.Pair) []meta.Chunk {
	var chunks []meta.Chunk
	switch meta.Class(pair.Key[:min(1, len(pair.Key))]) {
	case meta.ClassInode:
		if inode, _ := meta.DecodeInode(pair); inode != nil && !inode.IsReclaimed() {
			chunks = inode.FirstExtentBlock
		}
	case meta.ClassExtentBlock:
		chunks, _ = meta.DecodeExtentBlock(pair)
	case meta.ClassAppend:
		record, _ := meta.DecodeAppend(pair)
		chunks = record.Chunks
	case meta.ClassSnapshotSegment:
		pairs, _ := meta.DecodeSegment(pair)
		for _, inner := range pairs {
			samples = appendChunkSamples(samples, inner)
		}
	default:
	}
	for _, chunk := range chunks {
		if !chunk.IsHole() && len(samples) < layoutSampleCount && isIndependentSample(samples, chunk) {
			samples = append(samples, chunk)
		}
	}
	return samples
}

func isIndependentSample(samples []meta.Chunk, chunk meta.Chunk) bool {
	equalCount := 0
	for _, sample := range samples {
		if getStripeUnit(sample) == getStripeUnit(chunk) {
			return false
		} else if sample.Checksum == chunk.Checksum {
			equalCount++
		}
	}
	return equalCount < maxEqualSamples
}

// getStripeUnit returns the index of the stripe unit in which chunk starts.
func getStripeUnit(chunk meta.Chunk) int64 {
	return int64(chunk.Runs[0].Block) * disk.BlockSize / nbdclient.StripeUnit
}

// verifyChunks counts an unreadable chunk as a mismatch. It does not count a matching chunk of zeros, which a blank stripe also has,
// or one in the first row, which has the same location with other stripe counts.
func verifyChunks(device *disk.Device, chunks []meta.Chunk) (matchCount int, mismatches []meta.Chunk) {
	stripeCount := device.CountStripes()
	for _, chunk := range chunks {
		if isMatch, isZero := verifyChunk(device, chunk, stripeLayout{stripeCount: stripeCount}); !isMatch {
			mismatches = append(mismatches, chunk)
		} else if !isZero && getStripeUnit(chunk) >= stripeCount {
			matchCount++
		}
	}
	return matchCount, mismatches
}

// stripeLayout is a layout in which a volume may have been written. Its stripe i is stripe i+rotation of the device, modulo the device's count.
type stripeLayout struct{ stripeCount, rotation int64 }

// estimateRelocatedCount estimates how many of mismatches, which must not be empty, are intact in another layout. Damaged chunks are not.
func estimateRelocatedCount(device *disk.Device, mismatches []meta.Chunk) int {
	searchCount, relocatedCount := min(len(mismatches), maxSearchedChunks), 0
	for index := range searchCount {
		if isRelocated(device, mismatches[index*len(mismatches)/searchCount]) {
			relocatedCount++
		}
	}
	return relocatedCount * len(mismatches) / searchCount
}

func isRelocated(device *disk.Device, chunk meta.Chunk) bool {
	for stripeCount := int64(1); stripeCount <= device.CountStripes()+maxOmittedStripes; stripeCount++ {
		for rotation := range device.CountStripes() {
			if isMatch, isZero := verifyChunk(device, chunk, stripeLayout{stripeCount, rotation}); isMatch {
				return !isZero
			}
		}
	}
	return false
}

// countExchangedChunks counts the chunks that are intact at the same offset of another stripe, while their own stripe has no intact chunk.
// It ignores chunks of zeros and repeated checksums, which can match on any stripe.
func countExchangedChunks(device *disk.Device, chunks []meta.Chunk) (exchangedCount int) {
	stripeCount, countByChecksum := device.CountStripes(), map[uint32]int{}
	for _, chunk := range chunks {
		countByChecksum[chunk.Checksum]++
	}
	chunksByStripe := make([][]meta.Chunk, stripeCount)
	for _, chunk := range chunks {
		if stripe := getStripeUnit(chunk) % stripeCount; countByChecksum[chunk.Checksum] == 1 {
			chunksByStripe[stripe] = append(chunksByStripe[stripe], chunk)
		}
	}
	for _, stripeChunks := range chunksByStripe {
		if countIntactChunks(device, stripeChunks, stripeLayout{stripeCount, 0}) > 0 {
			continue
		}
		maxIntactCount := 0
		for rotation := int64(1); rotation < stripeCount; rotation++ {
			maxIntactCount = max(maxIntactCount, countIntactChunks(device, stripeChunks, stripeLayout{stripeCount, rotation}))
		}
		exchangedCount += maxIntactCount
	}
	return exchangedCount
}

// countIntactChunks counts the chunks that match in layout and are not all zeros.
func countIntactChunks(device *disk.Device, chunks []meta.Chunk, layout stripeLayout) (intactCount int) {
	for _, chunk := range chunks {
		if isMatch, isZero := verifyChunk(device, chunk, layout); isMatch && !isZero {
			intactCount++
		}
	}
	return intactCount
}

// verifyChunk reads chunk from the location that it has in layout. Package chunkio depends on this one.
func verifyChunk(device *disk.Device, chunk meta.Chunk, layout stripeLayout) (isMatch, isZero bool) {
	data := disk.AllocateAligned(int(chunk.CountBlocks()) * disk.BlockSize)
	remaining, deviceStripeCount := data, device.CountStripes()
	for _, run := range chunk.Runs {
		for offset, end := int64(run.Block)*disk.BlockSize, int64(run.GetEnd())*disk.BlockSize; offset < end; {
			unit, unitOffset := offset/nbdclient.StripeUnit, offset%nbdclient.StripeUnit
			deviceUnit := unit/layout.stripeCount*deviceStripeCount + (unit%layout.stripeCount+layout.rotation)%deviceStripeCount
			length := min(end-offset, nbdclient.StripeUnit-unitOffset)
			if device.ReadAt(remaining[:length], deviceUnit*nbdclient.StripeUnit+unitOffset) != nil {
				return false, false
			}
			remaining, offset = remaining[length:], offset+length
		}
	}
	data = data[:chunk.Length]
	return chunk.MatchesChecksum(data), slices.Max(data) == 0
}
