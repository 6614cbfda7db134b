package membership_test

import (
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
)

// diskWithBadBlocks has the stamps of generations 32 to 63, and fails each read that includes a slot from firstSlot until before endSlot.
type diskWithBadBlocks struct{ firstSlot, endSlot uint64 }

func (d diskWithBadBlocks) ReadAt(buffer []byte, offset int64) error {
	slot := uint64(offset-meta.StampOffset) / disk.BlockSize
	for block := range slices.Chunk(buffer, disk.BlockSize) {
		if d.firstSlot <= slot && slot < d.endSlot {
			return syscall.ENODATA
		}
		copy(block, meta.Volume{}.EncodeStamp(meta.GenerationStamp{Generation: 32 + slot}))
		slot++
	}
	return nil
}

func TestOneUnreadableStampDoesNotFailTheOthers(t *testing.T) {
	stamp, err := membership.ReadStamp(t.Context(), diskWithBadBlocks{1, 2}, meta.Volume{})
	require.NoError(t, err)
	require.EqualValues(t, 63, stamp.Generation)
}

func TestFailingDiskDoesNotPassForOneWithOlderStamps(t *testing.T) {
	_, err := membership.ReadStamp(t.Context(), diskWithBadBlocks{24, 32}, meta.Volume{})
	require.ErrorIs(t, err, syscall.ENODATA)
}
