package kv

import (
	"context"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// ListVolumes returns the name of every volume that has a key in the store.
func (c *Client) ListVolumes(ctx context.Context) ([]string, error) {
	rootPrefix := strings.TrimSuffix(GetVolumePrefix(DefaultVolume), DefaultVolume+"/")
	var names []string
	for span := Prefix(rootPrefix); ; {
		firstKey := &pb.RangeRequest{Key: []byte(span.Start), RangeEnd: []byte(span.End), Limit: 1, KeysOnly: true}
		response, err := c.transact(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: firstKey}}}})
		if err != nil {
			return nil, err
		}
		pairs := response.GetResponses()[0].GetResponseRange().GetKvs()
		if len(pairs) == 0 {
			return names, nil
		}
		name, _, _ := strings.Cut(strings.TrimPrefix(string(pairs[0].Key), rootPrefix), "/")
		if volumeNamePattern.MatchString(name) {
			names = append(names, name)
		}
		span.Start = max(Prefix(rootPrefix+name+"/").End, string(pairs[0].Key)+"\x00")
	}
}
