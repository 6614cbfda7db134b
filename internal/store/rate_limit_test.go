package store_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/leasefs/leasefs/internal/kvproto/frame"
	"github.com/leasefs/leasefs/test/harness"
)

// A node's heartbeat is a read and a lease renewal. The read shares its connection with the node's writes.
func TestRateLimitDoesNotDelayHeartbeats(t *testing.T) {
	t.Parallel()
	const writeCount = 200
	replica := startCluster(t, 1, "LEASEFS_MAX_TXN_RATE=2").replicas[0]
	frames := frame.NewClient(replica.clientAddress, nil)
	defer frames.Close()
	var writers sync.WaitGroup
	defer writers.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var finishedCount atomic.Int32
	for range writeCount {
		writers.Go(func() {
			_, _ = sendFrameTxn(ctx, frames, &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("key")}}}}})
			finishedCount.Add(1)
		})
	}
	harness.WaitUntil(t, "a delayed write has finished", func() bool { return finishedCount.Load() > 1 })

	_, err := sendFrameTxn(ctx, frames, &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("key")}}}}})
	require.NoError(t, err)
	client := newStockClient(t, nil, replica.clientAddress)
	lease, err := client.Grant(ctx, 60)
	require.NoError(t, err)
	_, err = client.KeepAliveOnce(ctx, lease.ID)
	require.NoError(t, err)
	require.Less(t, int(finishedCount.Load()), writeCount/2)
}
