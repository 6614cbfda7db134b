package records_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/leasefs/leasefs/internal/fsck/records"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// limitedBackend refuses each response of over 8 MiB, as a store does at its own limit.
type limitedBackend struct{ kv.Backend }

func (b limitedBackend) Txn(ctx context.Context, request []byte, timeout time.Duration) ([]byte, error) {
	response, err := b.Backend.Txn(ctx, request, timeout)
	if len(response) > 8<<20 {
		time.Sleep(timeout)
		return nil, status.Error(codes.ResourceExhausted, "the response is too large")
	}
	return response, err
}

// The large values have the size of an inode with the most extended attributes, and follow a page of small ones.
func TestScanOfTheLargestInodesCompletes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const smallCount, largeCount = 1100, 80
		client := kv.NewClient(limitedBackend{&memstore.Connection{Store: memvolume.Format(t, 1).Store}}, "")
		defer client.Close()
		for index := range uint64(smallCount + largeCount) {
			var operation kv.Operation
			if key := meta.ClassInode.Key(meta.RootInode + index); index < smallCount {
				operation.Put(key, nil)
			} else {
				operation.Put(key, make([]byte, 129<<10))
			}
			_, err := client.Apply(t.Context(), &operation)
			require.NoError(t, err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var visitCount atomic.Int64
		require.NoError(t, records.ScanEach(ctx, client, kv.List(meta.ClassInode.Key()), func(kv.Pair) error {
			visitCount.Add(1)
			return nil
		}))
		require.EqualValues(t, smallCount+largeCount, visitCount.Load())
	})
}
