package fsck_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/fsck"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/admin/testvolume"
	"github.com/leasefs/leasefs/test/knownbug"
)

// supersededDisk gets recoveryBlock just before each write, as from the recovery of another copy of the store.
type supersededDisk struct {
	*disk.Device
	recoveryBlock []byte
	writtenBytes  int
}

func (d *supersededDisk) WriteAt(buffer []byte, offset int64) error {
	if err := d.Device.WriteAt(d.recoveryBlock, meta.RecoveryBlockOffset); err != nil {
		return err
	}
	d.writtenBytes += len(buffer)
	return d.Device.WriteAt(buffer, offset)
}

// repairDuringRecovery relocates three chunks, and returns the bytes that the repair wrote after the recovery.
func repairDuringRecovery(t *testing.T) (writtenBytes int) {
	v := testvolume.CreateSample(t, testvolume.StartStore(t, ""))
	source := v.GetInode("/medium")
	v.EditInode("/empty", func(i *meta.Inode) {
		i.FirstExtentBlock, i.Size, i.Blocks = source.FirstExtentBlock, source.Size, source.Blocks
	})
	record, _, err := meta.ReadVolume(t.Context(), v.Client)
	require.NoError(t, err)
	device := &supersededDisk{Device: v.Device, recoveryBlock: disk.AllocateAligned(disk.BlockSize)}
	copy(device.recoveryBlock, record.EncodeRecoveryBlock("other"))
	_, err = fsck.Repair(t.Context(), v.Client, device, fsck.Options{})
	require.ErrorIs(t, err, meta.ErrStoreRestored)
	return device.writtenBytes
}

func TestRepairOfASupersededStoreStopsAfterOneChunk(t *testing.T) {
	t.Parallel()
	require.LessOrEqual(t, repairDuringRecovery(t), meta.ChunkSize)
}

func TestRepairOfASupersededStoreWritesNoData(t *testing.T) {
	t.Parallel()
	var violation error
	if repairDuringRecovery(t) > 0 {
		violation = errors.New("the repair wrote a chunk after the recovery of another copy of the store")
	}
	knownbug.ExpectFailure(t, violation)
}
