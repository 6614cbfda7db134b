package vfs_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

func TestLargeListingIsCachedUntilAnyChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var requestCount atomic.Int64
		v := memvolume.Format(t, 4)
		writer, scanner := startNode(t, v, nil), startNode(t, v, func() memstore.Delivery {
			requestCount.Add(1)
			return memstore.Delivery{}
		})
		readNames := func() string {
			listing := scanner.OpenListing(meta.RootInode)
			defer listing.Close()
			var names strings.Builder
			require.NoError(t, listing.Read(t.Context(), 0, func(entry vfs.DirectoryEntry) bool {
				names.WriteString(entry.Name + " ")
				return true
			}))
			return names.String()
		}
		makeScannedFiles(t, writer)
		for index, changer := range []*vfs.FileSystem{writer, scanner} {
			time.Sleep(time.Minute)
			for range 20 { // This also locks the directory itself.
				scanFiles(t, scanner, 10)
			}
			expected := readNames()
			synctest.Wait()
			requestCount.Store(0)
			require.Equal(t, expected, readNames())
			require.Zero(t, requestCount.Load())

			name := getScannedName(scannedFileCount - 1 - index)
			require.NoError(t, changer.Remove(t.Context(), meta.RootInode, name, false))
			require.Equal(t, strings.TrimSuffix(expected, name+" "), readNames())
		}
	})
}
