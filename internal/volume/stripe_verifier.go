package volume

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/disk/nbdclient"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// maxOrderFailures limits the reads of verifyOrder on a wrong stripe. It decides nothing, because verifyCountAndOrder follows.
const maxOrderFailures = 256

// stripeVerifier decides from file data whether each stripe of a disk is the one that the volume was written to.
//
// A stripe passes if all its chunks are intact, or if one of them proves it. That chunk is intact, is not all zeros, and is
// not also intact at the same offset of another stripe, where an exchange would have left the original. Until the stripe count
// is known, it must also have a checksum that no other chunk has, and lie beyond the first row, which is the same for all counts.
type stripeVerifier struct {
	client  *kv.Client
	device  *disk.Device
	stripes []stripeEvidence
}

type stripeEvidence struct {
	isProven     bool
	failureCount int
}

func newStripeVerifier(client *kv.Client, device *disk.Device) *stripeVerifier {
	return &stripeVerifier{client, device, make([]stripeEvidence, device.CountStripes())}
}

// verifyOrder requires that the device has layout.StripeCount stripes. It ends at the first proof of each stripe.
func (v *stripeVerifier) verifyOrder(ctx context.Context, layout meta.StripeLayout) error {
	if len(layout.AcceptedStripes) > 0 {
		firstNewInode := (layout.LastIncarnation + 1) << meta.InodeSequenceBits
		if err := v.verifyChunks(ctx, scanChunks(ctx, v.client, firstNewInode), true, maxOrderFailures); err != nil {
			return err
		}
		for index := range v.stripes {
			if v.stripes[index].failureCount == 0 && slices.Contains(layout.AcceptedStripes, index) {
				v.stripes[index].isProven = true
			}
		}
	}
	return v.verifyChunks(ctx, scanChunks(ctx, v.client, 0), true, maxOrderFailures)
}

// verifyCountAndOrder scans all records of the volume.
func (v *stripeVerifier) verifyCountAndOrder(ctx context.Context) error {
	if err := v.verifyChunks(ctx, sampleUniqueChunks(scanChunks(ctx, v.client, 0)), true, math.MaxInt); err != nil {
		return err
	}
	return v.verifyChunks(ctx, scanChunks(ctx, v.client, 0), false, 1)
}

// verifyChunks reads chunks until each stripe is proven or has failureLimit failures.
func (v *stripeVerifier) verifyChunks(ctx context.Context, chunks chunkSequence, acceptsProofs bool, failureLimit int) error {
	isUndecided := func(stripe stripeEvidence) bool { return !stripe.isProven && stripe.failureCount < failureLimit }
	for chunk, err := range chunks {
		if err != nil || !slices.ContainsFunc(v.stripes, isUndecided) {
			return err
		} else if err := ctx.Err(); err != nil {
			return err
		}
		units, stripeCount := listStripeUnits(chunk.Chunk), int64(len(v.stripes))
		if !slices.ContainsFunc(units, func(unit int64) bool { return isUndecided(v.stripes[unit%stripeCount]) }) {
			continue
		}
		if data := v.readIntactChunk(chunk.Chunk, 0); data == nil {
			isCurrent, err := chunk.isCurrent(ctx, v.client)
			if err != nil {
				return err
			}
			for _, unit := range units {
				if isCurrent {
					v.stripes[unit%stripeCount].failureCount++
				}
			}
		} else if acceptsProofs && len(units) == 1 && units[0] >= stripeCount && slices.Max(data) != 0 && !v.hasCopyInRow(chunk.Chunk, units[0]%stripeCount) {
			v.stripes[units[0]%stripeCount].isProven = true
		}
		if err := v.device.CheckConnections(); err != nil {
			return err // A failed read was no evidence.
		}
	}
	return nil
}

func listStripeUnits(chunk meta.Chunk) (units []int64) {
	const blocksPerUnit = nbdclient.StripeUnit / disk.BlockSize
	for _, run := range chunk.Runs {
		for unit := int64(run.Block / blocksPerUnit); unit <= int64((run.GetEnd()-1)/blocksPerUnit); unit++ {
			if !slices.Contains(units, unit) {
				units = append(units, unit)
			}
		}
	}
	return units
}

func (v *stripeVerifier) hasCopyInRow(chunk meta.Chunk, stripeIndex int64) bool {
	for otherIndex := range int64(len(v.stripes)) {
		if otherIndex != stripeIndex && v.readIntactChunk(chunk, (otherIndex-stripeIndex)*nbdclient.StripeUnit) != nil {
			return true
		}
	}
	return false
}

// readIntactChunk returns the data at displacement bytes after the location of chunk, or nil unless that is readable and has its checksum.
func (v *stripeVerifier) readIntactChunk(chunk meta.Chunk, displacement int64) []byte {
	data := disk.AllocateAligned(int(chunk.CountBlocks()) * disk.BlockSize)
	remaining := data
	for _, run := range chunk.Runs {
		if v.device.ReadAt(remaining[:run.Count*disk.BlockSize], int64(run.Block)*disk.BlockSize+displacement) != nil {
			return nil
		}
		remaining = remaining[run.Count*disk.BlockSize:]
	}
	if !chunk.MatchesChecksum(data[:chunk.Length]) {
		return nil
	}
	return data[:chunk.Length]
}

func (v *stripeVerifier) hasProof() bool {
	return slices.ContainsFunc(v.stripes, func(stripe stripeEvidence) bool { return stripe.isProven })
}

func (v *stripeVerifier) listFailedStripes() (indexes []int) {
	for index, stripe := range v.stripes {
		if !stripe.isProven && stripe.failureCount > 0 {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (v *stripeVerifier) checkStripes() error {
	indexes := v.listFailedStripes()
	if len(indexes) == 0 {
		return nil
	}
	return fmt.Errorf("disk %q does not have the stripes that the volume was written to, or they are damaged: stripes %v of %d have chunks that fail their checksums, "+
		"and no intact chunk that identifies them; if the count and order of the stripes are right, run 'leasefs migrate --stripes --accept-data-loss'",
		v.device.Path(), indexes, len(v.stripes))
}
