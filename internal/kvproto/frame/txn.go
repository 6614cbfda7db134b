package frame

import (
	"context"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

// IsAnnounced reports whether a store with this version in its Status has the frame protocol.
func IsAnnounced(version string) bool {
	return strings.HasSuffix(version, "+"+VersionMetadata)
}

// CallTxn is Call for a transaction in etcd's generated types.
func (c *Client) CallTxn(ctx context.Context, request *pb.TxnRequest, timeout time.Duration) (*pb.TxnResponse, error) {
	payload, err := proto.Marshal(request)
	if err != nil {
		return nil, err
	}
	answer, err := c.Call(ctx, Message{Kind: KindTxn, Payload: payload}, timeout)
	if err != nil {
		return nil, err
	}
	response := &pb.TxnResponse{}
	return response, proto.Unmarshal(answer.Payload, response)
}
