package store_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/leasefs/leasefs/internal/kvproto/readlease"
	"github.com/leasefs/leasefs/internal/kvproto/wire"
	"github.com/leasefs/leasefs/test/harness"
)

const (
	leaseSubject = 's'
	leaseMember  = 5
)

// findFormerHolders writes an unrelated key with a query for leaseSubject. It returns 0 after an error.
func findFormerHolders(t *testing.T, leader *testReplica, safeRevision int64) readlease.Groups {
	request := &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("other")}}}}}
	encoder := wire.Encoder{Buffer: encodeLeaseField(readlease.NewHolderID(leaseMember + 1))}
	encoder.AppendBytes(wire.FieldFormerHolders, string(readlease.AppendHolderQuery(readlease.AppendHorizons(nil, 0, safeRevision), leaseSubject, 0)))
	request.ProtoReflect().SetUnknown(encoder.Buffer)
	response, err := pb.NewKVClient(leader.connection).Txn(t.Context(), request)
	if err != nil {
		return 0
	}
	field := wire.FieldReader{Remaining: string(response.ProtoReflect().GetUnknown())}
	require.True(t, field.ReadNext())
	return readlease.Groups(field.Integer)
}

func TestWriteReportsFormerHoldersAcrossAChangeOfLeader(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3)
	cluster.replicas[0].putKey(t, "key", string(leaseSubject))
	var leader *testReplica
	var followers []*testReplica
	var safeRevision int64
	harness.WaitUntil(t, "a report of only the holder", func() bool {
		leader, followers = cluster.findRoles()
		client := pb.NewKVClient(leader.connection)
		previous, err := client.Put(t.Context(), &pb.PutRequest{Key: []byte("other")})
		if err != nil {
			return false
		}
		response, err := client.Txn(t.Context(), buildLeasingRead(readlease.NewHolderID(leaseMember)))
		if err != nil || len(response.ProtoReflect().GetUnknown()) == 0 {
			return false
		}
		time.Sleep(2 * readlease.MaxDuration)
		safeRevision = previous.Header.Revision
		groups := findFormerHolders(t, leader, safeRevision)
		require.True(t, groups == 0 || groups.HasMember(leaseMember), "groups %x", groups)
		return groups == readlease.Reported|1<<leaseMember
	})
	leader.process.Kill()
	harness.WaitUntil(t, "a report of the next leader", func() bool {
		groups := findFormerHolders(t, followers[0], safeRevision)
		require.True(t, groups == 0 || groups == readlease.AllGroups, "groups %x", groups)
		return groups != 0
	})
}

// A write that no inherited lease delays is served without a goroutine, into a buffer with a prefix.
func TestLeaderReportsAllGroupsAfterAnInlineFirstResponse(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3)
	cluster.replicas[0].putKey(t, "key", string(leaseSubject))
	previousLeader, followers := cluster.findRoles()
	response, err := pb.NewKVClient(previousLeader.connection).Txn(t.Context(), buildLeasingRead(readlease.NewHolderID(leaseMember)))
	require.NoError(t, err)
	previousLeader.process.Kill()
	var leader *testReplica
	harness.WaitUntil(t, "another leader is elected", func() bool {
		return slices.ContainsFunc(followers, func(follower *testReplica) bool {
			status, err := follower.getStatus()
			leader = follower
			return err == nil && status.Leader == status.Header.MemberId
		})
	})
	time.Sleep(4 * readlease.MaxDuration)
	// The first write starts the wait for inherited leases. It gets no response, so the next one is the first of the term with a response.
	ctx, cancel := context.WithTimeout(t.Context(), readlease.MaxDuration/2)
	defer cancel()
	_, _ = pb.NewKVClient(leader.connection).Put(ctx, &pb.PutRequest{Key: []byte("other")})
	time.Sleep(4 * readlease.MaxDuration)
	leader.putKey(t, "other", "")
	var groups readlease.Groups
	harness.WaitUntil(t, "a report of that leader", func() bool {
		groups = findFormerHolders(t, leader, response.Header.Revision)
		return groups != 0
	})
	require.Equal(t, readlease.AllGroups, groups)
}

// A node of 0.4 has another format in field 13, and takes a bitmap in field 14 for the promise of a report in that format.
func TestNodeOfTheFormerProtocolGetsNoRecordedLease(t *testing.T) {
	t.Parallel()
	const formerHoldersField, leasedQueriesField = 13, 14
	cluster := startCluster(t, 1)
	cluster.replicas[0].putKey(t, "key", string(leaseSubject))
	var fields []uint64
	sendRequest := func(request *pb.TxnRequest, unknown []byte) bool {
		request.ProtoReflect().SetUnknown(append(encodeLeaseField(readlease.NewHolderID(leaseMember)), unknown...))
		response, err := pb.NewKVClient(cluster.replicas[0].connection).Txn(t.Context(), request)
		require.NoError(t, err)
		for field := (wire.FieldReader{Remaining: string(response.ProtoReflect().GetUnknown())}); field.ReadNext(); {
			fields = append(fields, field.Number)
		}
		return len(fields) > 0
	}
	var duration, query wire.Encoder
	duration.AppendInteger(leasedQueriesField, int64(readlease.MaxDuration))
	harness.WaitUntil(t, "a lease is granted", func() bool { return sendRequest(buildLeasingRead(0), duration.Buffer) })
	query.AppendBytes(formerHoldersField, string(readlease.AppendHolderQuery(nil, leaseSubject, 0)))
	sendRequest(&pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("key")}}}}}, query.Buffer)
	require.Contains(t, fields, uint64(wire.FieldReadLease))
	require.NotContains(t, fields, uint64(formerHoldersField))
	require.NotContains(t, fields, uint64(leasedQueriesField))
}
