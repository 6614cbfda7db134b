package store_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
)

func TestWatchProgressDoesNotPrecedeDeliveredEvents(t *testing.T) {
	t.Parallel()
	replica := startCluster(t, 1).replicas[0]
	const watchCount, writeCount, pipelineDepth = 500, 60, 8
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	stream, err := pb.NewWatchClient(replica.connection).Watch(ctx)
	require.NoError(t, err)
	// Only key0 changes. The idle watches widen the interval in which a write can commit during one progress request.
	for index := range watchCount {
		require.NoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: fmt.Append(nil, "key", index)}}}))
	}
	for range watchCount {
		_, err := stream.Recv()
		require.NoError(t, err)
	}
	var writer errgroup.Group
	writer.Go(func() (err error) {
		for count := 0; count < writeCount && err == nil; count++ {
			_, err = pb.NewKVClient(replica.connection).Put(ctx, &pb.PutRequest{Key: []byte("key0")})
		}
		return err
	})
	for deliveredRevision, eventCount, pendingCount := int64(0), 0, 0; eventCount < writeCount; {
		for ; pendingCount < pipelineDepth; pendingCount++ {
			require.NoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}))
		}
		response, err := stream.Recv()
		require.NoError(t, err)
		if count := len(response.Events); count > 0 {
			deliveredRevision, eventCount = response.Events[count-1].Kv.ModRevision, eventCount+count
		} else {
			require.GreaterOrEqual(t, response.Header.Revision, deliveredRevision)
			pendingCount--
		}
	}
	require.NoError(t, writer.Wait())
}
