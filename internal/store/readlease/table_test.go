package readlease

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/leasefs/leasefs/internal/store/wire"
)

func grantLease(t *testing.T, table *Table, holder uint64, key string, mark Mark) bool {
	response, err := proto.Marshal(&pb.TxnResponse{Responses: []*pb.ResponseOp{{Response: &pb.ResponseOp_ResponseRange{
		ResponseRange: &pb.RangeResponse{Kvs: []*mvccpb.KeyValue{{Key: []byte(key)}}},
	}}}})
	require.NoError(t, err)
	query := wire.Operation{Kind: wire.KindRange, Span: wire.Span{Key: key}, AsksForLease: true}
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
				remaining := max(holdDuration-time.Duration(index-earlier)*interval, 0)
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
		require.Equal(t, holdDuration, table.BeginWrite(0, 2, newKeySet("key", "")))
	})
}

func TestNewLeaderWaitsForTheLeasesOfEarlierTerms(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := NewTable()
		for term := range uint64(2) {
			require.Equal(t, holdDuration, table.BeginWrite(term+1, 1, newKeySet("key", "")))
			time.Sleep(holdDuration)
			require.Zero(t, table.BeginWrite(term+1, 1, newKeySet("key", "")))
		}
	})
}
