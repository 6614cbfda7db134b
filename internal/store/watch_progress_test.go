package store_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestWatchProgressDoesNotPrecedeDeliveredEvents(t *testing.T) {
	t.Parallel()
	replica := startCluster(t, 1).replicas[0]
	var writers sync.WaitGroup
	defer writers.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	stream, err := pb.NewWatchClient(replica.connection).Watch(ctx)
	require.NoError(t, err)
	for range 200 { // Each watch widens the interval in which a write can commit during one progress request.
		require.NoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("key")}}}))
	}
	for range 4 {
		writers.Go(func() {
			for ctx.Err() == nil {
				_, _ = pb.NewKVClient(replica.connection).Put(ctx, &pb.PutRequest{Key: []byte("key")})
			}
		})
	}
	for deliveredRevision, progressCount := int64(0), 0; progressCount < 100 || deliveredRevision < 200; progressCount++ {
		require.NoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}))
		for {
			response, err := stream.Recv()
			require.NoError(t, err)
			if response.WatchId == -1 {
				require.GreaterOrEqual(t, response.Header.Revision, deliveredRevision)
				break
			} else if count := len(response.Events); count > 0 {
				deliveredRevision = max(deliveredRevision, response.Events[count-1].Kv.ModRevision)
			}
		}
	}
}
