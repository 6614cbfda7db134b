package store_test

import (
	"context"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/leasefs/leasefs/internal/kvproto/readlease"
	"github.com/leasefs/leasefs/internal/kvproto/wire"
	"github.com/leasefs/leasefs/test/harness"
)

func encodeLeaseField(value uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(nil, wire.FieldReadLease, protowire.VarintType), value)
}

// leaseHistory has, for versions of one key, until when they were promised and when they were first seen.
type leaseHistory struct {
	holderCount, leaseCount, writeCount atomic.Uint64

	mutex                 sync.Mutex
	promisedUntil, seenAt map[int64]time.Time
}

func (history *leaseHistory) noteVersion(revision int64, promisedUntil time.Time) {
	now := time.Now()
	history.mutex.Lock()
	defer history.mutex.Unlock()
	if _, isSeen := history.seenAt[revision]; !isSeen {
		history.seenAt[revision] = now
	}
	if promisedUntil.After(history.promisedUntil[revision]) {
		history.promisedUntil[revision] = promisedUntil
	}
}

func buildLeasingRead(holder uint64) *pb.TxnRequest {
	query := &pb.RangeRequest{Key: []byte("key")}
	query.ProtoReflect().SetUnknown(encodeLeaseField(1))
	request := &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: query}}}}
	request.ProtoReflect().SetUnknown(encodeLeaseField(holder))
	return request
}

// readKey uses a new holder id each time, because one that has delayed a write is suspended.
func (history *leaseHistory) readKey(ctx context.Context, client pb.KVClient) {
	start := time.Now()
	response, err := client.Txn(ctx, buildLeasingRead(history.holderCount.Add(1)))
	if err != nil {
		return
	}
	var promisedUntil time.Time
	if field := (wire.FieldReader{Remaining: string(response.ProtoReflect().GetUnknown())}); field.ReadNext() {
		promisedUntil = start.Add(time.Duration(field.Integer))
		history.leaseCount.Add(1)
	}
	history.noteVersion(response.Responses[0].GetResponseRange().Kvs[0].ModRevision, promisedUntil)
}

func (history *leaseHistory) writeKey(ctx context.Context, client pb.KVClient) {
	if response, err := client.Put(ctx, &pb.PutRequest{Key: []byte("key")}); err == nil {
		history.noteVersion(response.Header.Revision, time.Time{})
		history.writeCount.Add(1)
	}
	time.Sleep(5 * time.Millisecond)
}

func TestNoWriteIsVisibleDuringAReadLease(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3)
	cluster.replicas[0].putKey(t, "key", "")
	history := &leaseHistory{promisedUntil: map[int64]time.Time{}, seenAt: map[int64]time.Time{}}
	ctx, cancel := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer cancel()
	repeat := func(call func(context.Context, pb.KVClient), getReplica func(sequence int) *testReplica) {
		for sequence := 0; ctx.Err() == nil; sequence++ {
			callContext, cancelCall := context.WithTimeout(ctx, 300*time.Millisecond)
			call(callContext, pb.NewKVClient(getReplica(sequence).connection))
			cancelCall()
			time.Sleep(time.Millisecond)
		}
	}
	for _, replica := range cluster.replicas {
		clients.Go(func() { repeat(history.readKey, func(int) *testReplica { return replica }) })
	}
	// Overlapping writes would leave no time for a lease, so there is one writer.
	clients.Go(func() {
		repeat(history.writeKey, func(sequence int) *testReplica { return cluster.replicas[sequence/8%3] })
	})
	waitForProgress := func() {
		leaseTarget, writeTarget := history.leaseCount.Load()+20, history.writeCount.Load()+10
		harness.WaitUntil(t, "more leases and writes", func() bool {
			return history.leaseCount.Load() >= leaseTarget && history.writeCount.Load() >= writeTarget
		})
	}
	waitForProgress()
	leader, _ := cluster.findRoles()
	leader.process.Pause()
	waitForProgress()
	leader.process.Resume()
	waitForProgress()
	leader, _ = cluster.findRoles()
	cluster.isolateReplica(leader)
	waitForProgress()
	cancel()
	clients.Wait()

	for leased, promisedUntil := range history.promisedUntil {
		for later, seenAt := range history.seenAt {
			require.False(t, later > leased && seenAt.Before(promisedUntil),
				"revision %d was visible %v before the lease on revision %d ended", later, promisedUntil.Sub(seenAt), leased)
		}
	}
}

// The successor of a leadership transfer does not wait for inherited leases, so the old leader must.
func TestLeadershipTransferFollowsTheLastReadLease(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3)
	leader, followers := cluster.findRoles()
	leader.putKey(t, "key", "")
	client, read := pb.NewKVClient(followers[0].connection), buildLeasingRead(1)
	// The write has the reader's holder id, so a lease of the new leader does not delay it.
	write := &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("key")}}}}}
	write.ProtoReflect().SetUnknown(encodeLeaseField(1))
	fields := wire.Encoder{Buffer: encodeLeaseField(1)}
	fields.AppendInteger(wire.FieldLeaseDuration, int64(readlease.MaxDuration))
	read.ProtoReflect().SetUnknown(fields.Buffer)

	promisedUntil := map[uint64]time.Time{}
	readTerm := func() uint64 {
		start := time.Now()
		response, err := client.Txn(t.Context(), read)
		if field := (wire.FieldReader{Remaining: string(response.ProtoReflect().GetUnknown())}); err == nil && field.ReadNext() {
			promisedUntil[response.Header.RaftTerm] = start.Add(time.Duration(field.Integer))
		}
		return response.GetHeader().GetRaftTerm()
	}
	var oldTerm uint64
	harness.WaitUntil(t, "a read lease", func() bool {
		oldTerm = readTerm()
		return len(promisedUntil) > 0
	})
	require.NoError(t, syscall.Kill(leader.process.PID, syscall.SIGTERM))
	for deadline := time.Now().Add(time.Minute); readTerm() <= oldTerm; {
		require.True(t, time.Now().Before(deadline), "no term after %d", oldTerm)
	}
	harness.WaitUntil(t, "a write in the new term", func() bool {
		_, err := client.Txn(t.Context(), write)
		return err == nil
	})
	require.Negative(t, time.Until(promisedUntil[oldTerm]), "remaining time of the old leader's last lease")
}
