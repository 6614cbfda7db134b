package records_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/fsck/records"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/admin/testvolume"
)

// The values have the size of an inode with the most extended attributes, and together exceed the limit for a response.
func TestScanOfTheLargestInodesCompletes(t *testing.T) {
	const pairCount, pairsPerCommit = 2052, 4
	v := testvolume.Format(t, testvolume.StartStore(t, ""), meta.MinDiskSize)
	value := make([]byte, 129<<10)
	for first := uint64(0); first < pairCount; first += pairsPerCommit {
		v.Apply(func(operation *kv.Operation) {
			for number := first; number < first+pairsPerCommit; number++ {
				operation.Put(meta.ClassInode.Key(number), value)
			}
		})
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	var visitCount atomic.Int64
	require.NoError(t, records.ScanEach(ctx, v.Client, kv.List(meta.ClassInode.Key()), func(kv.Pair) error {
		visitCount.Add(1)
		return nil
	}))
	require.EqualValues(t, pairCount, visitCount.Load())
}
