package memstore

import (
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/leasefs/leasefs/internal/kvproto/readers"
	"github.com/leasefs/leasefs/internal/kvproto/readlease"
	"github.com/leasefs/leasefs/internal/kvproto/wire"
)

// ForgetReadLeases makes the store report all members as former holders, as a new leader does until the read horizons have advanced.
// It also forgets the readers of all existing inodes.
func (s *Store) ForgetReadLeases() { s.historyTerm.Add(1) }

// getReaderTerm advances with each ForgetReadLeases and each outage.
func (s *Store) getReaderTerm() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return 1 + s.term + s.historyTerm.Load()
}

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
	var subjects readers.Write
	if parser.HasWrites {
		s.readers.BeginWrite(&subjects, s.getReaderTerm(), operation)
		writeGrant = s.readLeases.GrantForWrite(operation)
		var keys readlease.KeySet
		keys.AddWrites(operation)
		defer s.readLeases.EndWrite(&keys)
		delay = s.readLeases.BeginWrite(0, operation.Holder, &keys)
	}
	mark, report := s.readLeases.GetMark(), s.readLeases.StartHolderReport(s.historyTerm.Load(), operation)
	time.Sleep(delay)
	var encodedResponse []byte
	for isCurrent := false; !isCurrent; {
		readerMark := s.readers.GetMark()
		response, err := s.Txn(request)
		if err != nil {
			return nil, err
		} else if encodedResponse, err = proto.Marshal(response); err != nil {
			return nil, err
		}
		isCurrent = parser.HasWrites || s.readers.RecordRead(operation, readerMark, encodedResponse)
	}
	if parser.HasWrites {
		encodedResponse = s.readers.FinishWrite(&subjects, encodedResponse)
	} else {
		encodedResponse = s.readLeases.Grant(operation, mark, encodedResponse, 0)
	}
	encodedResponse = s.readLeases.AppendHolderReport(encodedResponse, 0, report)
	return writeGrant.AppendTo(encodedResponse), nil
}
