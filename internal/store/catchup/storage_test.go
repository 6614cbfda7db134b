package catchup_test

import (
	"bytes"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/leasefs/leasefs/internal/store/catchup"
	"github.com/leasefs/leasefs/internal/store/raftlog"
)

const lastIndex = 100

// startStorage returns a log of four segments in which each term has replaced the end of the previous one, and its entries by index.
func startStorage(t *testing.T, read catchup.ReadFunc) (*catchup.Storage, []*raftpb.Entry) {
	log, _, err := raftlog.Open(t.TempDir(), 0)
	require.NoError(t, err)
	storage, committed := catchup.NewStorage(), make([]*raftpb.Entry, lastIndex+1)
	for term := uint64(1); term <= 4; term++ {
		for index := 1 + (term-1)*25; index <= min(term*25+10, lastIndex); index++ {
			committed[index] = &raftpb.Entry{Index: new(index), Term: new(term), Type: raftpb.EntryNormal.Enum(), Data: bytes.Repeat([]byte{byte(index + term)}, 200<<10)}
			require.NoError(t, log.Append(raftlog.HardState{Term: term}, committed[index:index+1]))
			require.NoError(t, storage.Append(committed[index:index+1]))
		}
	}
	if read == nil {
		read = log.ReadEntries
	}
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		storage.LoadEntries(t.Context(), read)
	}()
	t.Cleanup(func() {
		<-stopped
		require.NoError(t, log.Close())
	})
	return storage, committed
}

func waitForEntries(t *testing.T, storage *catchup.Storage, index, maxBytes uint64) (entries []*raftpb.Entry, err error) {
	require.Eventually(t, func() bool {
		entries, err = storage.Entries(index, lastIndex+1, maxBytes)
		return len(entries) > 0 || err != nil
	}, time.Minute, time.Millisecond)
	return entries, err
}

func TestEntriesOnDiskAreTheCommittedOnes(t *testing.T) {
	storage, committed := startStorage(t, nil)
	require.NoError(t, storage.Compact(40, 5))
	require.NoError(t, storage.Compact(90, 27))
	firstIndex, err := storage.FirstIndex()
	require.NoError(t, err)
	require.Equal(t, [2]uint64{28, 91}, [2]uint64{firstIndex, storage.GetFirstIndexInMemory()})
	_, err = storage.Entries(27, 30, math.MaxUint64)
	require.Equal(t, raft.ErrCompacted, err)
	_, err = storage.Term(26)
	require.Equal(t, raft.ErrCompacted, err)

	for index := firstIndex; index <= lastIndex; {
		term, err := storage.Term(index - 1)
		require.NoError(t, err)
		require.Equal(t, committed[index-1].GetTerm(), term)
		entries, err := waitForEntries(t, storage, index, 500<<10)
		require.NoError(t, err)
		require.LessOrEqual(t, len(entries), 2)
		for _, entry := range entries {
			require.Equal(t, [2]uint64{index, committed[index].GetTerm()}, [2]uint64{entry.GetIndex(), entry.GetTerm()})
			require.True(t, bytes.Equal(committed[index].Data, entry.Data))
			index++
		}
	}

	require.NoError(t, storage.Compact(0, 95))
	_, err = storage.Entries(90, 91, math.MaxUint64)
	require.Equal(t, raft.ErrCompacted, err)
}

func TestUnreadableEntriesCountAsCompacted(t *testing.T) {
	storage, _ := startStorage(t, func(uint64, func(uint64, uint64) bool) ([]*raftpb.Entry, error) { return nil, bytes.ErrTooLarge })
	require.NoError(t, storage.Compact(90, 5))
	_, err := waitForEntries(t, storage, 6, math.MaxUint64)
	require.Equal(t, raft.ErrCompacted, err)
	firstIndex, err := storage.FirstIndex()
	require.NoError(t, err)
	require.EqualValues(t, 91, firstIndex)
}

func TestSnapshotReplacesTheEntriesOnDisk(t *testing.T) {
	storage, _ := startStorage(t, nil)
	require.NoError(t, storage.Compact(90, 5))
	require.NoError(t, storage.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(uint64(200)), Term: new(uint64(5))}}))
	_, err := storage.Term(150)
	require.Equal(t, raft.ErrCompacted, err)
}
