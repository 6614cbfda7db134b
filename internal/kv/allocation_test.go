//go:build !race

package kv_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/leasefs/leasefs/internal/kv"
)

// constantBackend gives the same response to each transaction.
type constantBackend struct {
	kv.Backend
	response []byte
}

func (b constantBackend) Txn(context.Context, []byte, time.Duration) ([]byte, error) {
	return b.response, nil
}

func (constantBackend) NoteTerm(uint64) {}

func TestCallsAllocateOnlyTheirResults(t *testing.T) {
	pairs := []*mvccpb.KeyValue{{Key: []byte(kv.GetVolumePrefix("") + "key"), Value: []byte("value"), ModRevision: 1}}
	result := &pb.ResponseOp{Response: &pb.ResponseOp_ResponseRange{ResponseRange: &pb.RangeResponse{Kvs: pairs}}}
	response, err := proto.Marshal(&pb.TxnResponse{Succeeded: true, Responses: []*pb.ResponseOp{result, result}})
	require.NoError(t, err)
	client := kv.NewClient(constantBackend{response: response}, "")
	require.EqualValues(t, 2, testing.AllocsPerRun(100, func() { _, err = client.Read(t.Context(), kv.Get("key"), kv.Get("key")) }), "results and pairs")
	require.NoError(t, err)

	response, err = proto.Marshal(&pb.TxnResponse{Succeeded: true})
	require.NoError(t, err)
	committer := kv.NewCommitter(t.Context(), kv.NewClient(constantBackend{response: response}, ""), "alive", "sequence", nil)
	var operation kv.Operation
	operation.RequireRevision("key", 1)
	operation.Put("key", []byte("value"))
	require.Zero(t, testing.AllocsPerRun(100, func() { _, err = committer.Commit(&operation) }))
	require.NoError(t, err)
}
