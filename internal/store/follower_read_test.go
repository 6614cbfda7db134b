package store_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/leasefs/leasefs/internal/kvproto/frame"
)

// A follower cannot know whether its leader has stepped down, so it must not answer from its own state.
func TestIsolatedFollowerAnswersNoRead(t *testing.T) {
	t.Parallel()
	const kindFollowerRead = 2 // Nodes of 0.4.0 send it.
	cluster := startCluster(t, 3, "LEASEFS_FOLLOWER_READS=true")
	leader, followers := cluster.findRoles()
	leader.putKey(t, "key", "value")
	cluster.requireEqualStates()
	client := frame.NewClient(followers[0].clientAddress, nil)
	defer client.Close()
	request, err := proto.Marshal(&pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("key")}}}}})
	require.NoError(t, err)
	cluster.isolateReplica(followers[0])
	_, err = client.Call(context.Background(), frame.Message{Kind: kindFollowerRead, Payload: request}, time.Minute)
	require.Equal(t, codes.Unimplemented, status.Code(err), err)
	followers[0].requireNoAnswer(t)
}
