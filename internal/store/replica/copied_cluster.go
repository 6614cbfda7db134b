package replica

import (
	"maps"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/leasefs/leasefs/internal/kvproto/wire"
	"github.com/leasefs/leasefs/internal/store/peer"
	"github.com/leasefs/leasefs/internal/store/state"
	"github.com/leasefs/leasefs/internal/wait"
)

// waitForCopyRecord returns once wire.CopyKey is committed. It precedes the stamp of a replica that has found no stamp on any
// voter, so no replica serves before that commit. The leader proposes the key, and its stamp tells the others.
func (replica *Replica) waitForCopyRecord() error {
	payload, err := proto.Marshal(&pb.PutRequest{Key: []byte(wire.CopyKey)})
	if err != nil {
		return err
	}
	for replica.Propose(replica.ctx, &Proposal{Command: state.Command{Kind: wire.KindPut, Payload: payload}}) != nil {
		addresses := map[string]bool{}
		addAddresses(addresses, maps.Values(replica.config.InitialCluster))
		replica.driveRaft(func() { addAddresses(addresses, listPeerAddresses(replica.members)) })
		for _, reply := range replica.probePeers(addresses, peer.Hello{}) {
			if reply.IsStamped && reply.ClusterID == replica.GetStatus().ClusterID {
				return nil
			}
		}
		if err := wait.Sleep(replica.ctx, probeInterval); err != nil {
			return err
		}
	}
	return nil
}
