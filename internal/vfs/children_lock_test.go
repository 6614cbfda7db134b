package vfs_test

import (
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

const scannedFileCount = 300

func getScannedName(index int) string { return fmt.Sprintf("%04d", index) }

func makeScannedFiles(t *testing.T, fs *vfs.FileSystem) {
	for index := range scannedFileCount {
		_, err := fs.Make(t.Context(), describeFile(getScannedName(index)))
		require.NoError(t, err)
	}
}

// scanFiles looks up the first fileCount names in order, and returns the last result.
func scanFiles(t *testing.T, fs *vfs.FileSystem, fileCount int) (attributes vfs.Attributes) {
	_, err := fs.GetAttributes(t.Context(), meta.RootInode)
	for index := 0; index < fileCount && err == nil; index++ {
		attributes, err = fs.Lookup(t.Context(), meta.RootInode, getScannedName(index))
		time.Sleep(time.Millisecond)
	}
	require.NoError(t, err)
	return attributes
}

func TestAScanOfAQuietDirectoryTakesOneLockAndFewRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 4), t.Context()
		var requestCount atomic.Int64
		writer, scanner := startNode(t, v, nil), startNode(t, v, func() memstore.Delivery {
			requestCount.Add(1)
			return memstore.Delivery{}
		})
		makeScannedFiles(t, writer)
		scanFiles(t, scanner, scannedFileCount)
		require.Zero(t, v.CountKeys(meta.ClassLock), "the directory has just changed")

		time.Sleep(20 * time.Second)
		requestCount.Store(0)
		last := scanFiles(t, scanner, scannedFileCount)
		require.Less(t, requestCount.Load(), int64(scannedFileCount/10))
		require.Equal(t, 1, countLocksWithoutTimeLeases(v))
		require.LessOrEqual(t, v.CountKeys(meta.ClassLock), 2, "only the directory has a time lease")

		_, err := writer.Make(ctx, describeFile("new"))
		require.NoError(t, err)
		require.Equal(t, 1, countLocksWithoutTimeLeases(v), "a create needs no recall")
		_, err = scanner.Lookup(ctx, meta.RootInode, "new")
		require.NoError(t, err)

		_, err = writer.SetAttributes(ctx, last.Inode, vfs.AttributeChange{Mode: new(uint32(0o600))})
		require.NoError(t, err)
		changed, err := scanner.GetAttributes(ctx, last.Inode)
		require.NoError(t, err)
		require.EqualValues(t, syscall.S_IFREG|0o600, changed.Mode)
	})
}

// The reply to a read ahead arrives after the node has removed one of its files and forgotten it.
func TestALateBatchDoesNotRestoreAFileThatItsNodeRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 4), t.Context()
		writer, scanner := startNode(t, v, nil), startNode(t, v, nil)
		makeScannedFiles(t, writer)
		time.Sleep(20 * time.Second)
		scanFiles(t, scanner, 10)
		rememberBatch := scanner.ReadEntriesForLater(t, meta.RootInode)
		removedName := getScannedName(scannedFileCount - 1)
		require.NoError(t, scanner.Remove(ctx, meta.RootInode, removedName, false))
		for range 20 {
			time.Sleep(500 * time.Millisecond)
			scanFiles(t, scanner, 1)
		}
		rememberBatch()
		_, err := scanner.Lookup(ctx, meta.RootInode, removedName)
		require.Equal(t, syscall.ENOENT, err)
	})
}

func TestLookupsInAnotherOrderTakeTheLockToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		writer, scanner := startNode(t, v, nil), startNode(t, v, nil)
		makeScannedFiles(t, writer)
		time.Sleep(20 * time.Second)
		scanFiles(t, scanner, 0)
		for lookupCount := range 20 {
			attributes, err := scanner.Lookup(t.Context(), meta.RootInode, getScannedName(100-lookupCount))
			require.NoError(t, err)
			require.Equal(t, lookupCount >= 8, attributes.Lease.IsOffered(), "covered after %d lookups", lookupCount)
			time.Sleep(20 * time.Millisecond)
		}
	})
}

func TestAnOwnRemovalDoesNotMakeABusyDirectoryQuiet(t *testing.T) {
	for _, isBusy := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			v := memvolume.Format(t, 4)
			writer, scanner := startNode(t, v, nil), startNode(t, v, nil)
			makeScannedFiles(t, writer)
			if time.Sleep(20 * time.Second); isBusy {
				_, err := writer.Make(t.Context(), describeFile("new"))
				require.NoError(t, err)
			}
			listDirectories(t, scanner, time.Millisecond, meta.RootInode)
			require.NoError(t, scanner.Remove(t.Context(), meta.RootInode, getScannedName(scannedFileCount-1), false))
			require.Equal(t, !isBusy, scanFiles(t, scanner, 20).Lease.IsOffered())
		})
	}
}
