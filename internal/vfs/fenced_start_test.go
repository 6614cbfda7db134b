package vfs_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

func TestNodeThatIsFencedDuringItsStartJoinsAgain(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		fs := startNode(t, v, func() memstore.Delivery {
			for _, pair := range v.Store.List(kv.GetVolumePrefix("") + meta.ClassAlive.Key(1)) {
				v.Store.RevokeLease(pair.Lease)
			}
			return memstore.Delivery{}
		})
		require.EqualValues(t, 2, fs.GetIncarnation())
		handle, _ := createFile(t, fs, "file")
		handle.Close()
		require.Equal(t, 1, v.CountKeys(meta.ClassMember))
	})
}
