package fsck_test

import (
	"context"
	"errors"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/admin"
	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/fsck"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
	"github.com/leasefs/leasefs/test/admin/testvolume"
)

const firstDataOffset = (meta.FirstDataBlock + meta.ExtraSlotCount) * disk.BlockSize

// interceptedMethod attaches writers that call beforeWrite with the offset of each write, and fail with its error.
type interceptedMethod struct {
	fence.Method
	beforeWrite func(offset int64) error
}

type interceptedWriter struct {
	fence.Writer
	beforeWrite func(offset int64) error
}

func (m interceptedMethod) Attach(ctx context.Context, incarnation uint64) (fence.Writer, error) {
	writer, err := m.Method.Attach(ctx, incarnation)
	return interceptedWriter{writer, m.beforeWrite}, err
}

func (w interceptedWriter) Write(offset int64, segments [][]byte) error {
	if err := w.beforeWrite(offset); err != nil {
		return err
	}
	return w.Writer.Write(offset, segments)
}

// interceptWrites returns the options of a repair that calls beforeWrite before each write of data, or else of a stamp or slot.
func interceptWrites(v *testvolume.Volume, isData bool, beforeWrite func() error) fsck.Options {
	return fsck.Options{GetFence: func() (fence.Method, string, error) {
		method, nodeName, err := v.OpenFence()
		return interceptedMethod{method, func(offset int64) error {
			if isData != (offset >= firstDataOffset) {
				return nil
			}
			return beforeWrite()
		}}, nodeName, err
	}}
}

// createOverlappingSample returns a volume whose repair copies three chunks.
func createOverlappingSample(t *testing.T, endpoints []string) *testvolume.Volume {
	v := testvolume.CreateSample(t, endpoints)
	source := v.GetInode("/medium")
	v.EditInode("/empty", func(i *meta.Inode) {
		i.FirstExtentBlock, i.Size, i.Blocks = source.FirstExtentBlock, source.Size, source.Blocks
	})
	return v
}

func readDataBlocks(t *testing.T, v *testvolume.Volume) string {
	content, err := os.ReadFile(v.Device.Path())
	require.NoError(t, err)
	return testvolume.Digest(content[firstDataOffset:])
}

func TestRepairOfASupersededStoreWritesNoData(t *testing.T) {
	t.Parallel()
	endpoints := testvolume.StartStore(t, "")
	for name, test := range map[string]struct {
		isData      bool
		expectedErr error
	}{"recovery before the slot": {false, meta.ErrStoreRestored}, "recovery before the data": {true, fence.ErrFenced}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			v := createOverlappingSample(t, endpoints)
			restored, expectedData := testvolume.LoadImage(t, endpoints, v.SaveImage()), readDataBlocks(t, v)
			method, _, err := v.OpenFence()
			require.NoError(t, err)
			recoverCopy := sync.OnceValue(func() error {
				return admin.RecoverVolume(t.Context(), membership.Config{Client: restored.Client, Fence: method, Disk: v.Device, RecoveryDisk: v.Device, Now: wait.GetBootTime})
			})
			_, err = fsck.Repair(t.Context(), v.Client, v.Device, interceptWrites(v, test.isData, recoverCopy))
			require.NoError(t, recoverCopy())
			require.ErrorIs(t, err, test.expectedErr)
			require.Equal(t, expectedData, readDataBlocks(t, v))
		})
	}
}

// A second repair would put the destination blocks into lost+found, where a removal frees them.
func TestRepairIsAMemberWhileItWrites(t *testing.T) {
	t.Parallel()
	v := createOverlappingSample(t, testvolume.StartStore(t, ""))
	var secondErr error
	report, err := fsck.Repair(t.Context(), v.Client, v.Device, interceptWrites(v, true, func() error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, secondErr = fsck.Repair(ctx, v.Client, v.Device, fsck.Options{})
		return nil
	}))
	require.NoError(t, errors.Join(err, report.Err()))
	require.ErrorContains(t, secondErr, `such as node "repair"`)
	require.Empty(t, v.List(meta.ClassMember.Key()))
}
