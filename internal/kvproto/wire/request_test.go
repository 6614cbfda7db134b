package wire

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

func encodeNestedPut(t testing.TB, depth int) []byte {
	operation := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("key"), Value: []byte("value")}}}
	for range depth {
		operation = &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{
			Compare: []*pb.Compare{{Key: []byte("a"), RangeEnd: []byte("b")}}, Success: []*pb.RequestOp{operation},
		}}}
	}
	encoded, err := proto.Marshal(operation.GetRequestTxn())
	require.NoError(t, err)
	return encoded
}

func TestParseRejectsTruncatedAndDeepRequests(t *testing.T) {
	var parser Parser
	encoded := encodeNestedPut(t, 3)
	for length := range len(encoded) + 1 {
		_, err := parser.Parse(KindTxn, encoded[:length])
		require.Equal(t, proto.Unmarshal(encoded[:length], &pb.TxnRequest{}) == nil, err == nil, "length %d", length)
	}
	_, err := parser.Parse(KindTxn, encodeNestedPut(t, maxNestingDepth+2))
	require.ErrorIs(t, err, errTooDeep)
}

// A request that the leader accepts is applied by every replica, so a panic would stop them all.
func FuzzParseAgreesWithProtobuf(f *testing.F) {
	f.Add(encodeNestedPut(f, 2))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var parser Parser
		operation, err := parser.Parse(KindTxn, encoded)
		var expected pb.TxnRequest
		if err != nil || parser.CheckDuplicateKeys(operation) != nil || proto.Unmarshal(encoded, &expected) != nil {
			return
		}
		require.Len(t, operation.Compares, len(expected.Compare))
		require.Len(t, operation.Success, len(expected.Success))
		require.Len(t, operation.Failure, len(expected.Failure))
	})
}
