package readlease

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/leasefs/leasefs/internal/kvproto/wire"
)

func grantLease(t *testing.T, table *Table, holder uint64, key string, mark Mark) bool {
	response, err := proto.Marshal(&pb.TxnResponse{Responses: []*pb.ResponseOp{{Response: &pb.ResponseOp_ResponseRange{
		ResponseRange: &pb.RangeResponse{Kvs: []*mvccpb.KeyValue{{Key: []byte(key)}}},
	}}}})
	require.NoError(t, err)
	query := wire.Operation{Kind: wire.KindRange, Span: wire.Span{Key: key}, LeaseScope: wire.LeaseIfPresent}
	return len(table.Grant(&wire.Operation{Kind: wire.KindTxn, Holder: holder, Success: []wire.Operation{query}}, mark, response, 0)) > len(response)
}

func newKeySet(key, end string) *KeySet {
	keys := &KeySet{}
	keys.Add(wire.Span{Key: key, End: end})
	return keys
}

func TestNoGrantForAReadThatOverlapsAWrite(t *testing.T) {
	for _, keys := range []*KeySet{newKeySet("key", ""), newKeySet("a", "z"), newKeySet("a", "\x00")} {
		table := NewTable()
		before := table.GetMark()
		table.BeginWrite(0, 2, keys)
		during := table.GetMark()
		require.False(t, grantLease(t, table, 1, "key", during))
		require.True(t, grantLease(t, table, 1, "Other", during))
		table.EndWrite(keys)
		for index := range 2 * maxEndedRanges {
			require.False(t, grantLease(t, table, 1, "key", before))
			require.False(t, grantLease(t, table, 1, "key", during))
			require.True(t, grantLease(t, table, 1, "key", table.GetMark()))
			unrelated := newKeySet(fmt.Sprint("0", index), "1")
			table.BeginWrite(0, 2, unrelated)
			table.EndWrite(unrelated)
		}
	}
}

func TestEveryLeaseDelaysAWriteUntilItExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := NewTable()
		const interval = time.Millisecond
		for index := range 100 {
			require.True(t, grantLease(t, table, uint64(index+1), fmt.Sprint("key", index), table.GetMark()))
			for earlier := max(index-30, 0); earlier <= index && index == 99; earlier++ {
				remaining := max(getHoldDuration(MinDuration)-time.Duration(index-earlier)*interval, 0)
				require.Equal(t, remaining, table.BeginWrite(0, 0, newKeySet(fmt.Sprint("key", earlier), "")))
			}
			time.Sleep(interval)
		}
	})
}

func TestWriteOfOneHolderWaitsForAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := NewTable()
		require.True(t, grantLease(t, table, 1, "key", 0))
		require.True(t, grantLease(t, table, 2, "key", 0))
		require.Equal(t, getHoldDuration(MinDuration), table.BeginWrite(0, 2, newKeySet("key", "")))
	})
}

func TestNewLeaderWaitsForTheLeasesOfEarlierTerms(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := NewTable()
		for term := range uint64(2) {
			require.Equal(t, getHoldDuration(MaxDuration), table.BeginWrite(term+1, 1, newKeySet("key", "")))
			time.Sleep(getHoldDuration(MaxDuration))
			require.Zero(t, table.BeginWrite(term+1, 1, newKeySet("key", "")))
		}
	})
}

func newLeasedPut(holder uint64, duration time.Duration) *wire.Operation {
	put := wire.Operation{Kind: wire.KindPut, Span: wire.Span{Key: "key"}, LeaseScope: wire.LeaseAlways}
	return &wire.Operation{Kind: wire.KindTxn, Holder: holder, LeaseDuration: duration, Success: []wire.Operation{{Kind: wire.KindTxn, Success: []wire.Operation{put}}}}
}

func TestWriteGetsALeaseUnlessAnotherIsPending(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, keys := NewTable(), newKeySet("key", "")
		table.BeginWrite(0, 2, keys)
		require.Zero(t, table.GrantForWrite(newLeasedPut(1, time.Hour)))
		table.EndWrite(keys)
		require.EqualValues(t, MaxDuration, table.GrantForWrite(newLeasedPut(1, time.Hour)))
		require.EqualValues(t, MinDuration, table.GrantForWrite(newLeasedPut(1, 1)))
		require.Equal(t, getHoldDuration(MaxDuration), table.BeginWrite(0, 2, keys), "a shorter lease must not replace a longer one")
		table.EndWrite(keys)
		require.Zero(t, table.GrantForWrite(newLeasedPut(1, time.Hour)), "speculative leases are suspended")
		require.True(t, grantLease(t, table, 1, "key", table.GetMark()), "other leases are not")
	})
}

func TestTrackerMissesNoWriteInAFullBucket(t *testing.T) {
	const keyCount = 8
	random, tracker := rand.New(rand.NewPCG(1, 1)), NewWriteTracker(1)
	var pendingKeys []string
	lastEnds := map[string]Mark{}
	for range 20_000 {
		if index := random.IntN(keyCount); index < len(pendingKeys) {
			tracker.End(newKeySet(pendingKeys[index], ""))
			lastEnds[pendingKeys[index]] = tracker.GetMark()
			pendingKeys = slices.Delete(pendingKeys, index, index+1)
		} else {
			pendingKeys = append(pendingKeys, fmt.Sprint("key", random.IntN(keyCount)))
			tracker.Begin(newKeySet(pendingKeys[len(pendingKeys)-1], ""))
		}
		for _, key := range pendingKeys {
			require.False(t, tracker.IsUnwrittenSince(key, tracker.GetMark()))
		}
		for key, end := range lastEnds {
			require.False(t, tracker.IsUnwrittenSince(key, end-1))
		}
	}
}

func TestTrackerRarelyReportsTheWritesOfOtherKeys(t *testing.T) {
	const keyCount = 1000
	tracker, falseCount := NewWriteTracker(1024), 0
	for index := range keyCount {
		tracker.Begin(newKeySet(fmt.Sprint("written", index), ""))
	}
	for index := range keyCount {
		if !tracker.IsUnwrittenSince(fmt.Sprint("read", index), 0) {
			falseCount++
		}
	}
	t.Logf("%d of %d keys are falsely reported", falseCount, keyCount)
	require.Less(t, falseCount, keyCount/20)
}

func TestBacklogOfWritesRefusesFewLeasesOfOtherKeys(t *testing.T) {
	const pendingKeyCount, readCount = 20_000, 1000
	table, refusalCount := NewTable(), 0
	for index := range pendingKeyCount {
		table.BeginWrite(0, 2, newKeySet(fmt.Sprint("written", index), ""))
	}
	for index := range readCount {
		if !grantLease(t, table, 1, fmt.Sprint("read", index), table.GetMark()) {
			refusalCount++
		}
	}
	require.Less(t, refusalCount, readCount/50)
}
