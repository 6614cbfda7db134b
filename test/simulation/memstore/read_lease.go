package memstore

import (
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/leasefs/leasefs/internal/kvproto/readlease"
	"github.com/leasefs/leasefs/internal/kvproto/wire"
)

// ForgetReadLeases makes the store report all members as former holders, as a new leader does until the read horizons have advanced.
func (s *Store) ForgetReadLeases() { s.historyTerm.Add(1) }

// serveTxn is Txn for encoded messages, with the read leases of the bundled store.
func (s *Store) serveTxn(encoded []byte) ([]byte, error) {
	var parser wire.Parser
	operation, err := parser.Parse(wire.KindTxn, encoded)
	if err != nil {
		return nil, err
	}
	request := &pb.TxnRequest{}
	if err := proto.Unmarshal(encoded, request); err != nil {
		return nil, err
	}
	var writeGrant readlease.WriteGrant
	var delay time.Duration
	if parser.HasWrites {
		writeGrant = s.readLeases.GrantForWrite(operation)
		var keys readlease.KeySet
		keys.AddWrites(operation)
		defer s.readLeases.EndWrite(&keys)
		delay = s.readLeases.BeginWrite(0, operation.Holder, &keys)
	}
	mark, report := s.readLeases.GetMark(), s.readLeases.StartHolderReport(s.historyTerm.Load(), operation)
	time.Sleep(delay)
	response, err := s.Txn(request)
	if err != nil {
		return nil, err
	}
	encodedResponse, err := proto.Marshal(response)
	if err == nil && !parser.HasWrites {
		encodedResponse = s.readLeases.Grant(operation, mark, encodedResponse, 0)
	}
	encodedResponse = s.readLeases.AppendHolderReport(encodedResponse, 0, report)
	return writeGrant.AppendTo(encodedResponse), err
}
