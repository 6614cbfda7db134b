package records_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/fsck/records"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/admin/testvolume"
)

func putKeys(v *testvolume.Volume, keys []string) {
	for batch := range slices.Chunk(keys, kv.MaxWidth) {
		v.Apply(func(operation *kv.Operation) {
			for _, key := range batch {
				operation.Put(key, nil)
			}
		})
	}
}

func TestScanVisitsEachKeyOnce(t *testing.T) {
	t.Parallel()
	v := testvolume.Format(t, testvolume.StartStore(t, ""), meta.MinDiskSize)
	random := rand.New(rand.NewPCG(1, 2))
	var expected []string
	for index := range uint64(5000) {
		// The keys are dense, random, and equal in more bytes than a span is split on.
		expected = append(expected, meta.EntryKey(index, "name"), meta.EntryKey(random.Uint64(), "name"), meta.EntryKey(7, fmt.Sprint(strings.Repeat("x", 60), index)))
	}
	putKeys(v, expected)

	var mutex sync.Mutex
	var visited []string
	require.NoError(t, records.ScanEach(t.Context(), v.Client, kv.List(meta.ClassEntry.Key()), func(pair kv.Pair) error {
		mutex.Lock()
		defer mutex.Unlock()
		visited = append(visited, pair.Key)
		return nil
	}))
	slices.Sort(expected)
	slices.Sort(visited)
	require.Equal(t, expected, visited)
}

func TestVisitExtentBlocksDetectsChange(t *testing.T) {
	t.Parallel()
	const number = 5
	v := testvolume.Format(t, testvolume.StartStore(t, ""), meta.MinDiskSize)
	var expected, visited []string
	for index := range uint64(2500) {
		expected = append(expected, meta.ClassExtentBlock.Key(number, index+1))
	}
	putKeys(v, expected)
	file, err := records.ReadFile(t.Context(), v.Client, number)
	require.NoError(t, err)
	visit := func(pair kv.Pair) error {
		visited = append(visited, pair.Key)
		return nil
	}
	require.NoError(t, file.VisitExtentBlocks(t.Context(), visit))
	require.Equal(t, expected, visited)

	v.Put(meta.ClassInode.Key(number), nil)
	require.ErrorIs(t, file.VisitExtentBlocks(t.Context(), visit), records.ErrChanged)
}
