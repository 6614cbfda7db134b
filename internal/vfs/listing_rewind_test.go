package vfs_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

func TestListingContinuesAfterAnInterruptedRewind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dropsReplies atomic.Bool
		fs := startNode(t, memvolume.Format(t, 4), func() memstore.Delivery { return memstore.Delivery{DropsReply: dropsReplies.Load()} })
		for index := range 1100 {
			_, err := fs.Make(t.Context(), vfs.NewInode{Parent: meta.RootInode, Name: fmt.Sprintf("%04d", index), Mode: syscall.S_IFIFO})
			require.NoError(t, err)
		}
		listing := fs.OpenListing(meta.RootInode)
		defer listing.Close()
		var names []string
		addName := func(entry vfs.DirectoryEntry) bool {
			names = append(names, entry.Name)
			return true
		}
		require.NoError(t, listing.Read(t.Context(), 0, addName))
		dropsReplies.Store(true)
		interrupted, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, listing.Read(interrupted, 0, addName), context.DeadlineExceeded)
		dropsReplies.Store(false)
		require.NoError(t, listing.Read(t.Context(), uint64(len(names)), addName))
		require.Len(t, names, 1102)
		require.Equal(t, "1099", names[1101])
	})
}
