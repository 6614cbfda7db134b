package membership_test

import (
	"context"
	"encoding/binary"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/admin"
	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/simulation/memdisk"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// formatStoreCopies returns two equal stores of one disk.
func formatStoreCopies(t *testing.T) (original, restored *memvolume.Volume) {
	original, restored = memvolume.Format(t, 4), memvolume.Format(t, 4)
	restored.Disk = original.Disk
	return original, restored
}

func writeDataBlock(member *membership.Incarnation) error {
	return member.WriteData(meta.FirstDataBlock*disk.BlockSize, [][]byte{{1}})
}

// interceptedDisk calls beforeWrite before each write, and fails with its error.
type interceptedDisk struct {
	*memdisk.Disk
	beforeWrite func() error
}

func (d interceptedDisk) WriteAt(buffer []byte, offset int64) error {
	if err := d.beforeWrite(); err != nil {
		return err
	}
	return d.Disk.WriteAt(buffer, offset)
}

func TestFencedNodeCannotRejoinAnotherStoreCopy(t *testing.T) {
	for name, directWriteErr := range map[string]error{"direct write": nil, "write after an attach": disk.ErrReservationConflict} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				original, restored := formatStoreCopies(t)
				member := original.Join(original.NewConfig(nil, nil))
				member.TryAdvanceGeneration(t.Context())
				config := restored.NewConfig(nil, nil)
				require.NoError(t, config.Fence.Fence(t.Context(), member.Writer.Identity()))
				for range 100 { // The store's generation runs ahead of the disk's.
					require.ErrorIs(t, member.AdvanceGeneration(t.Context()), fence.ErrFenced)
				}
				config.RecoveryDisk = interceptedDisk{restored.Disk, func() error { return directWriteErr }}
				require.NoError(t, admin.RecoverVolume(t.Context(), config))
				require.NoError(t, member.Close(t.Context()))
				_, err := membership.Join(t.Context(), original.NewConfig(nil, nil), original.Volume)
				require.ErrorIs(t, err, membership.ErrStoreRestored)
				require.NoError(t, membership.CheckNotRestored(t.Context(), restored.Client, restored.Disk, restored.Volume))
			})
		})
	}
}

// sameNameMethod treats each member as a predecessor, and counts its fences.
type sameNameMethod struct {
	fence.Method
	fenceCount int
}

func (*sameNameMethod) CheckPeer(fence.Identity) error { return fence.ErrIdentityInUse }

func (m *sameNameMethod) Fence(ctx context.Context, victim fence.Identity) error {
	m.fenceCount++
	return m.Method.Fence(ctx, victim)
}

type unreadableDisk struct{}

func (unreadableDisk) ReadAt([]byte, int64) error { return memdisk.ErrInjected }

func TestJoinFencesAPredecessorOnlyInTheCurrentStoreCopy(t *testing.T) {
	for name, expectedErr := range map[string]error{"current copy": nil, "outdated copy": membership.ErrStoreRestored, "unreadable disk": memdisk.ErrInjected} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				original, restored := formatStoreCopies(t)
				original.Join(original.NewConfig(nil, nil)).End()
				config, expectedFenceCount := original.NewConfig(nil, nil), 1
				method := &sameNameMethod{Method: config.Fence}
				if config.Fence = method; expectedErr != nil {
					expectedFenceCount = 0
					require.NoError(t, admin.RecoverVolume(t.Context(), restored.NewConfig(nil, nil)))
				}
				if errors.Is(expectedErr, memdisk.ErrInjected) {
					config.Disk = unreadableDisk{}
				}
				member, err := membership.Join(t.Context(), config, original.Volume)
				if err == nil {
					member.End()
				}
				require.ErrorIs(t, err, expectedErr)
				require.Equal(t, expectedFenceCount, method.fenceCount)
			})
		})
	}
}

func TestRecoveryFencesANodeThatJoinsAnotherStoreCopyBeforeItsStamp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		original, restored := formatStoreCopies(t)
		join := sync.OnceValue(func() *membership.Incarnation {
			member := original.Join(original.NewConfig(nil, nil))
			member.TryAdvanceGeneration(t.Context())
			return member
		})
		config := restored.NewConfig(nil, nil)
		config.RecoveryDisk = interceptedDisk{restored.Disk, func() error { join(); return nil }}
		require.NoError(t, admin.RecoverVolume(t.Context(), config))
		require.ErrorIs(t, writeDataBlock(join()), fence.ErrFenced)
	})
}

func TestOnlyOneOfTwoConcurrentlyRecoveredStoresWritesData(t *testing.T) {
	for delayedWriteIndex := range 2 {
		synctest.Test(t, func(t *testing.T) {
			first, second := formatStoreCopies(t)
			config, writeIndex := first.NewConfig(nil, nil), 0
			config.RecoveryDisk = interceptedDisk{first.Disk, func() error {
				if writeIndex++; writeIndex-1 != delayedWriteIndex {
					return nil
				}
				return admin.RecoverVolume(t.Context(), second.NewConfig(nil, nil))
			}}
			if err := admin.RecoverVolume(t.Context(), config); err != nil {
				require.ErrorIs(t, err, membership.ErrConcurrentRecovery)
			}
			usableCount := 0
			for _, store := range []*memvolume.Volume{first, second} {
				if err := membership.CheckNotRestored(t.Context(), store.Client, store.Disk, store.Volume); err == nil {
					usableCount++
				} else {
					require.ErrorIs(t, err, membership.ErrStoreRestored)
				}
			}
			require.Equal(t, 1, usableCount, "write %d is delayed", delayedWriteIndex)
		})
	}
}

func TestNodeWhoseSlotARecoveryHasMissedWritesNoData(t *testing.T) {
	for name, plan := range map[string]memdisk.Plan{"delayed writes": {Latency: time.Minute}, "refused writes": {IsRefused: true}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				original, restored := formatStoreCopies(t)
				var isRecovered atomic.Bool
				member := original.Join(original.NewConfig(nil, func(memdisk.Request) memdisk.Plan {
					if isRecovered.Load() {
						return memdisk.Plan{}
					}
					return plan
				}))
				var advance sync.WaitGroup
				advance.Go(func() { member.TryAdvanceGeneration(t.Context()) })
				time.Sleep(100 * time.Millisecond)
				require.NoError(t, admin.RecoverVolume(t.Context(), restored.NewConfig(nil, nil)))
				isRecovered.Store(true)
				advance.Wait()
				require.ErrorIs(t, writeDataBlock(member), fence.ErrFenced)
			})
		})
	}
}

// A node of 0.3 reads no stamp when it joins again, so no recovery can exclude one that runs. It reads the superblock when it starts.
func TestNodeWithoutStampCheckCannotUseAnotherStoreCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, restored := formatStoreCopies(t)
		restored.FormatVersion = 1
		putKey(t, restored, meta.ClassVolume.Key(), restored.Encode(), 0)
		original := disk.AllocateAligned(disk.BlockSize)
		copy(original, "LEASEFS\x00\x01")
		binary.LittleEndian.PutUint32(original[disk.BlockSize-4:], disk.Checksum(original[:disk.BlockSize-4]))
		require.NoError(t, restored.Disk.WriteAt(original, 0))

		config := restored.NewConfig(nil, nil)
		require.ErrorIs(t, admin.RecoverVolume(t.Context(), config), membership.ErrUnrecordedNodes)
		config.AssumesFenced = true
		require.NoError(t, admin.RecoverVolume(t.Context(), config))
		raised := disk.AllocateAligned(disk.BlockSize)
		require.NoError(t, restored.Disk.ReadAt(raised, 0))
		_, isIntact := disk.FindVolumeUUID(raised)
		require.True(t, isIntact)
		require.EqualValues(t, 2, binary.LittleEndian.Uint32(raised[8:]), "the format version")
		require.Equal(t, original[16:], raised[16:], "a torn write must leave an intact superblock")
	})
}
