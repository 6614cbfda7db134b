package store

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
)

// stalledLeader fails a call whose request is still in the transport's queue.
type stalledLeader struct {
	grpc.ClientConnInterface
	queued mem.BufferSlice
}

func (l *stalledLeader) Invoke(_ context.Context, _ string, request, _ any, _ ...grpc.CallOption) (err error) {
	if l.queued, err = newCodec().Marshal(request); err != nil {
		return err
	}
	return context.Canceled
}

func TestNextFrameDoesNotChangeAForwardedRequest(t *testing.T) {
	leader, payload := &stalledLeader{}, []byte("first request")
	require.ErrorIs(t, forwardKV(t.Context(), leader, pb.KV_Txn_FullMethodName, payload, &rawMessage{}), context.Canceled)
	copy(payload, "later request")
	require.Equal(t, "first request", string(leader.queued.Materialize()))
}
