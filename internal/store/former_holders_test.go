package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/leasefs/leasefs/internal/store/readlease"
	"github.com/leasefs/leasefs/internal/store/wire"
	"github.com/leasefs/leasefs/test/harness"
)

const (
	leaseSubject = 's'
	leaseMember  = 5
)

// findFormerHolders writes an unrelated key with a query for leaseSubject. It returns 0 after an error.
func (f *followerFixture) findFormerHolders() readlease.Groups {
	request := &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("other")}}}}}
	encoder := wire.Encoder{Buffer: encodeLeaseField(readlease.NewHolderID(leaseMember + 1))}
	encoder.AppendBytes(wire.FieldFormerHolders, string(readlease.AppendHolderQuery(nil, leaseSubject, 0)))
	request.ProtoReflect().SetUnknown(encoder.Buffer)
	response, err := pb.NewKVClient(f.leader.connection).Txn(f.t.Context(), request)
	if err != nil {
		return 0
	}
	field := wire.FieldReader{Remaining: string(response.ProtoReflect().GetUnknown())}
	require.True(f.t, field.ReadNext())
	return readlease.Groups(field.Integer)
}

func TestWriteReportsTheHoldersOfAFollowersLeases(t *testing.T) {
	t.Parallel()
	f := startFollowerFixture(t)
	f.replicas[0].putKey(t, "key", string(leaseSubject))
	leaseAndFindHolders := func(afterLease func()) (groups readlease.Groups) {
		leader, followers := f.findRoles()
		f.leader, f.follower = leader, followers[0]
		start := time.Now()
		if response, err := f.callFollower(buildLeasingRead(readlease.NewHolderID(leaseMember)), 0); err != nil || len(response.ProtoReflect().GetUnknown()) == 0 {
			return 0
		}
		afterLease()
		if groups = f.findFormerHolders(); groups == 0 || time.Since(start) >= readlease.HistoryDuration {
			return 0
		}
		require.True(t, groups.HasMember(leaseMember), "groups %x", groups)
		return groups
	}
	harness.WaitUntil(t, "a report of only the holder", func() bool {
		return leaseAndFindHolders(func() { time.Sleep(2 * readlease.MaxDuration) }) == readlease.Reported|1<<leaseMember
	})
	harness.WaitUntil(t, "a report without the follower", func() bool {
		defer f.isolateReplica(nil)
		return leaseAndFindHolders(func() { f.isolateReplica(f.follower) }) == readlease.AllGroups
	})
}
