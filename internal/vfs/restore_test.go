package vfs_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/admin"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// backUpStore returns a restore that drops leased keys and does not lower the store's revision.
func backUpStore(t *testing.T, v *memvolume.Volume) (restore func()) {
	allKeys := kv.Span{Start: "\x00", End: "\xff"}
	var deletion, insertion kv.Operation
	deletion.DeleteSpan(allKeys)
	for pair, err := range v.Client.Scan(t.Context(), allKeys) {
		if require.NoError(t, err); meta.Class(pair.Key[:1]) != meta.ClassAlive {
			insertion.Put(pair.Key, pair.Value)
		}
	}
	return func() {
		for _, operation := range []*kv.Operation{&deletion, &insertion} {
			_, err := v.Client.Apply(t.Context(), operation)
			require.NoError(t, err)
		}
	}
}

func TestNoNodeJoinsARestoredStoreBeforeItsRecovery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 4), t.Context()
		fs := startNode(t, v, nil)
		restore := backUpStore(t, v)
		time.Sleep(1500 * time.Millisecond)
		restore()
		time.Sleep(time.Minute)
		_, err := fs.Make(ctx, describeFile("file"))
		require.ErrorIs(t, err, kv.ErrFenced)

		var lastID uint64
		for range 2 {
			_, err = membership.Join(ctx, v.NewConfig(nil, nil), v.Volume)
			require.ErrorIs(t, err, membership.ErrStoreRestored)
			require.NoError(t, admin.RecoverVolume(ctx, v.NewConfig(nil, nil)))
			pair, err := v.Client.ReadKey(ctx, meta.ClassVolume.Key())
			require.NoError(t, err)
			recovered, err := meta.DecodeVolume(pair)
			require.NoError(t, err)
			member, err := membership.Join(ctx, v.NewConfig(nil, nil), recovered)
			require.NoError(t, err)
			require.Greater(t, member.ID, lastID)
			require.NoError(t, member.AdvanceGeneration(ctx))
			require.NoError(t, member.Close(ctx))
			lastID = member.ID
			restore()
		}
	})
}

func TestRestoreIsDetectedAfterALeave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		fs := startNode(t, v, nil)
		restore := backUpStore(t, v)
		require.NoError(t, fs.Close(t.Context()))
		restore()
		require.ErrorIs(t, membership.CheckNotRestored(t.Context(), v.Client, v.Disk, v.Volume), membership.ErrStoreRestored)
	})
}

func TestNodeThatWasCutOffDuringARecoveryDoesNotRejoin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, start := memvolume.Format(t, 4), time.Now()
		restore := backUpStore(t, v)
		fs := startNode(t, v, func() memstore.Delivery {
			return memstore.Delivery{DropsRequest: time.Since(start) > time.Second && time.Since(start) < 10*time.Second}
		})
		time.Sleep(2 * time.Second)
		restore()
		require.NoError(t, admin.RecoverVolume(t.Context(), v.NewConfig(nil, nil)))
		time.Sleep(time.Minute)
		_, err := fs.Make(t.Context(), describeFile("file"))
		require.ErrorIs(t, err, kv.ErrFenced)
	})
}
