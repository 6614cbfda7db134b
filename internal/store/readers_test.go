package store_test

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/leasefs/leasefs/internal/kvproto/readers"
	"github.com/leasefs/leasefs/internal/kvproto/wire"
	"github.com/leasefs/leasefs/test/harness"
)

const creatorMember = 5

// writeSubject puts a value that names subject, and introduces it or asks for its readers. It returns the response's report, and false after an error.
func writeSubject(t *testing.T, replica *testReplica, subject uint64, isNew bool) (_ readers.Report, hasSucceeded bool) {
	value := binary.AppendUvarint(nil, subject)
	request := &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("entry"), Value: value}}}}}
	var encoder wire.Encoder
	encoder.AppendInteger(wire.FieldHolderMember, creatorMember)
	if isNew {
		encoder.AppendSubjectRequest(wire.SubjectRequest{Prefix: "e", NewSubjects: string(value)})
	} else {
		encoder.AppendSubjectRequest(wire.SubjectRequest{Prefix: "e", QueriedSubjects: string(value)})
	}
	request.ProtoReflect().SetUnknown(encoder.Buffer)
	response, err := pb.NewKVClient(replica.connection).Txn(t.Context(), request)
	if err != nil {
		return nil, false
	} else if field := (wire.FieldReader{Remaining: string(response.ProtoReflect().GetUnknown())}); field.ReadNext() {
		return readers.DecodeReports(field.Bytes)[0], true
	}
	return nil, true
}

func TestLeaderReportsTheReadersOfItsOwnTerm(t *testing.T) {
	t.Parallel()
	cluster, subject := startCluster(t, 3), uint64(readers.MinSubject)
	var leader *testReplica
	var followers []*testReplica
	trackNewSubject := func(replica *testReplica) bool {
		subject++
		_, isCreated := writeSubject(t, replica, subject, true)
		read := &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("e"), RangeEnd: []byte("f")}}}}}
		var encoder wire.Encoder
		encoder.AppendInteger(wire.FieldHolderMember, creatorMember+1)
		read.ProtoReflect().SetUnknown(encoder.Buffer)
		if _, err := pb.NewKVClient(followers[1].connection).Txn(t.Context(), read); err != nil || !isCreated {
			return false
		}
		report, _ := writeSubject(t, replica, subject, false)
		if len(report) > 0 {
			require.Equal(t, readers.Report{creatorMember, creatorMember + 1}, report)
		}
		return len(report) > 0
	}
	harness.WaitUntil(t, "a report with the forwarded read", func() bool {
		leader, followers = cluster.findRoles()
		return trackNewSubject(leader)
	})
	leader.process.Kill()
	harness.WaitUntil(t, "a report of the next leader", func() bool {
		report, hasSucceeded := writeSubject(t, followers[0], subject, false)
		require.Empty(t, report)
		return hasSucceeded
	})
	harness.WaitUntil(t, "the next leader tracks a new subject", func() bool { return trackNewSubject(followers[0]) })

	_, err := pb.NewKVClient(followers[0].connection).Range(t.Context(), &pb.RangeRequest{Key: []byte("entry")})
	require.NoError(t, err)
	report, _ := writeSubject(t, followers[0], subject, false)
	require.Empty(t, report, "a client without a member has read the subject")
}
