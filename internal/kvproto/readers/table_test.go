package readers

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/leasefs/leasefs/internal/kvproto/wire"
)

const (
	prefix  = "volume/e"
	subject = 5<<36 + 1
	creator = 5
)

type fixture struct {
	Table
	t *testing.T
}

func encodeSubject(subject uint64) string { return string(binary.AppendUvarint(nil, subject)) }

func (f *fixture) encodeResponse(response *pb.TxnResponse) []byte {
	encoded, err := proto.Marshal(response)
	require.NoError(f.t, err)
	return encoded
}

func (f *fixture) buildWrite(subjects wire.SubjectRequest) *wire.Operation {
	var encoder wire.Encoder
	encoder.AppendInteger(wire.FieldHolderMember, creator)
	encoder.AppendSubjectRequest(subjects)
	request, err := new(wire.Parser).Parse(wire.KindTxn, encoder.Buffer)
	require.NoError(f.t, err)
	return request
}

// beginCreation returns the function that completes the write.
func (f *fixture) beginCreation(term, subject uint64) (finish func(hasSucceeded bool)) {
	var write Write
	f.BeginWrite(&write, term, f.buildWrite(wire.SubjectRequest{Prefix: prefix, NewSubjects: encodeSubject(subject)}))
	return func(hasSucceeded bool) {
		f.FinishWrite(&write, f.encodeResponse(&pb.TxnResponse{Succeeded: hasSucceeded}))
	}
}

func (f *fixture) getReport(term uint64, prefix string) Report {
	var write Write
	f.BeginWrite(&write, term, f.buildWrite(wire.SubjectRequest{Prefix: prefix, QueriedSubjects: encodeSubject(subject)}))
	for field := (wire.FieldReader{Remaining: string(f.FinishWrite(&write, f.encodeResponse(&pb.TxnResponse{Succeeded: true})))}); field.ReadNext(); {
		if field.Number == wire.FieldReaders {
			return DecodeReports(field.Bytes)[0]
		}
	}
	require.Fail(f.t, "the response has no report")
	return nil
}

func (f *fixture) recordRead(member uint64, mark Mark, key string, isUntracked bool) (isCurrent bool) {
	result := &pb.RangeResponse{Kvs: []*mvccpb.KeyValue{{Key: []byte(key), Value: []byte(encodeSubject(subject) + "record")}}}
	response := &pb.TxnResponse{Succeeded: true, Responses: []*pb.ResponseOp{
		{Response: &pb.ResponseOp_ResponseRange{ResponseRange: &pb.RangeResponse{}}}, {Response: &pb.ResponseOp_ResponseRange{ResponseRange: result}},
	}}
	request := &wire.Operation{Kind: wire.KindTxn, HolderMember: member, Success: []wire.Operation{{IsUntracked: !isUntracked}, {IsUntracked: isUntracked}}}
	return f.RecordRead(request, mark, f.encodeResponse(response))
}

func (f *fixture) evictAllPages() {
	for index := range uint64(2 * maxPagesPerShard << shardBits) {
		f.beginCreation(1, 9<<36+index<<pageBits)(true)
	}
}

func TestReportHasTheCreatorAndEachReader(t *testing.T) {
	f := &fixture{t: t}
	finish := f.beginCreation(1, subject)
	f.recordRead(7, f.GetMark(), prefix+"name", false) // The apply precedes FinishWrite.
	finish(true)
	f.recordRead(7, f.GetMark(), prefix+"link", false)
	f.recordRead(8, f.GetMark(), prefix+"name", true)
	f.recordRead(9, f.GetMark(), "other/ename", false)
	put := wire.Operation{Kind: wire.KindPut, Span: wire.Span{Key: prefix + "name"}, Value: encodeSubject(subject)}
	f.BeginWrite(new(Write), 1, &wire.Operation{HolderMember: 10, Success: []wire.Operation{{Success: []wire.Operation{put}}}})
	require.Equal(t, Report{creator, 7, 10}, f.getReport(1, prefix))
}

func TestReadersAreUnknownInAnyDoubt(t *testing.T) {
	for name, getReport := range map[string]func(f *fixture) Report{
		"older subject of a page": func(f *fixture) Report { f.beginCreation(1, subject+1)(true); return f.getReport(1, prefix) },
		"repeated transaction":    func(f *fixture) Report { f.beginCreation(1, subject)(false); return f.getReport(1, prefix) },
		"other volume":            func(f *fixture) Report { f.beginCreation(1, subject)(true); return f.getReport(1, "other/e") },
		"later term":              func(f *fixture) Report { f.beginCreation(1, subject)(true); return f.getReport(3, prefix) },
		"term 0":                  func(f *fixture) Report { f.beginCreation(0, subject)(true); return f.getReport(0, prefix) },
		"page in a later term": func(f *fixture) Report {
			f.beginCreation(1, subject)(true)
			f.beginCreation(3, subject+1)(true)
			return f.getReport(3, prefix)
		},
		"creation that ends in a later term": func(f *fixture) Report {
			finish := f.beginCreation(1, subject)
			f.beginCreation(3, subject+1)(true)
			finish(true)
			return f.getReport(3, prefix)
		},
		"eviction during the creation": func(f *fixture) Report {
			finish := f.beginCreation(1, subject)
			f.evictAllPages()
			f.beginCreation(1, subject+1)(true)
			finish(true)
			return f.getReport(1, prefix)
		},
		"reader without a member": func(f *fixture) Report {
			f.beginCreation(1, subject)(true)
			f.recordRead(0, f.GetMark(), prefix+"name", false)
			return f.getReport(1, prefix)
		},
	} {
		require.Empty(t, getReport(&fixture{t: t}), name)
	}
}

func TestReadIsRepeatedIfAReportMayHaveMissedIt(t *testing.T) {
	f := &fixture{t: t}
	f.beginCreation(1, subject)(true)
	f.recordRead(6, f.GetMark(), prefix+"name", false)
	mark := f.GetMark()
	require.Equal(t, Report{creator, 6}, f.getReport(1, prefix))
	require.True(t, f.recordRead(6, mark, prefix+"name", false), "the report has this member")
	require.True(t, f.recordRead(7, f.GetMark(), prefix+"name", false), "this read follows the write")
	require.False(t, f.recordRead(7, mark, prefix+"name", false), "a later read of this member has recorded it")
	f.evictAllPages()
	require.False(t, f.recordRead(8, mark, prefix+"name", false), "the report is forgotten")
	require.True(t, f.recordRead(8, f.GetMark(), prefix+"name", false))
}
