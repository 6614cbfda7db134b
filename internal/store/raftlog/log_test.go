package raftlog

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func buildEntry(index, term uint64, size int) *raftpb.Entry {
	return &raftpb.Entry{Index: &index, Term: &term, Type: raftpb.EntryNormal.Enum(), Data: bytes.Repeat([]byte{byte(index + term)}, size)}
}

func openLog(t *testing.T, directory string, firstIndex uint64, expected ...*raftpb.Entry) (*Log, HardState) {
	log, contents, err := Open(directory, firstIndex)
	require.NoError(t, err)
	require.Equal(t, expected, contents.Entries)
	return log, contents.HardState
}

func TestLaterEntryReplacesTheSuffix(t *testing.T) {
	directory := t.TempDir()
	log, _ := openLog(t, directory, 0)
	require.NoError(t, log.Append(HardState{Term: 1}, []*raftpb.Entry{buildEntry(1, 1, 10), buildEntry(2, 1, 5000), buildEntry(3, 1, 10)}))
	require.NoError(t, log.Append(HardState{Term: 2}, []*raftpb.Entry{buildEntry(2, 2, 10)}))
	require.NoError(t, log.Append(HardState{Term: 3, Vote: 7, Commit: 2}, nil))
	require.NoError(t, log.Close())
	log, hardState := openLog(t, directory, 0, buildEntry(1, 1, 10), buildEntry(2, 2, 10))
	require.Equal(t, HardState{Term: 3, Vote: 7, Commit: 2}, hardState)
	require.NoError(t, log.Close())
}

// writeDamagedLog writes three frames of two blocks each and zeroes one block.
func writeDamagedLog(t *testing.T, blockIndex int) (directory string) {
	directory = t.TempDir()
	log, _ := openLog(t, directory, 0)
	for index := range uint64(3) {
		require.NoError(t, log.Append(HardState{Term: 1}, []*raftpb.Entry{buildEntry(index+1, 1, 5000)}))
	}
	require.NoError(t, log.Close())
	file, err := os.OpenFile(log.formatPath(1), os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteAt(make([]byte, blockSize), int64(blockIndex*blockSize))
	require.NoError(t, err)
	require.NoError(t, file.Close())
	return directory
}

func TestTornLastWriteIsDiscarded(t *testing.T) {
	for _, blockIndex := range []int{4, 5} {
		directory := writeDamagedLog(t, blockIndex)
		log, _ := openLog(t, directory, 2, buildEntry(2, 1, 5000))
		require.NoError(t, log.Append(HardState{Term: 2}, []*raftpb.Entry{buildEntry(3, 2, 10)}))
		require.NoError(t, log.Close())
		log, _ = openLog(t, directory, 2, buildEntry(2, 1, 5000), buildEntry(3, 2, 10))
		require.NoError(t, log.Close())
	}
}

func TestCorruptionBeforeTheLastWriteIsReported(t *testing.T) {
	for blockIndex := range 4 {
		_, _, err := Open(writeDamagedLog(t, blockIndex), 0)
		require.ErrorContains(t, err, "is corrupt")
	}
}

func TestReleasedSegmentsAreReusedWithoutTheirFrames(t *testing.T) {
	const entrySize = 3 << 20
	directory := t.TempDir()
	log, _ := openLog(t, directory, 0)
	for index := uint64(1); index <= 21; index++ {
		require.NoError(t, log.Append(HardState{Term: 1}, []*raftpb.Entry{buildEntry(index, 1, entrySize)}))
		if log.Release(index - 1); index%7 == 0 {
			require.NoError(t, log.Close())
			log, _ = openLog(t, directory, index-1, buildEntry(index-1, 1, entrySize), buildEntry(index, 1, entrySize))
		}
	}
	require.NoError(t, log.Close())
	require.LessOrEqual(t, countFiles(t, directory), 4)
}

func countFiles(t *testing.T, directory string) int {
	files, err := os.ReadDir(directory)
	require.NoError(t, err)
	return len(files)
}

func TestSpareSegmentsOfAPeakAreDeletedLater(t *testing.T) {
	const peakSegments, entrySize = 8, segmentSize/2 + 1
	directory, index := t.TempDir(), uint64(0)
	log, _ := openLog(t, directory, 0)
	fillSegments := func(count int) {
		for range count {
			index++
			require.NoError(t, log.Append(HardState{Term: 1}, []*raftpb.Entry{buildEntry(index, 1, entrySize)}))
		}
		log.next <- <-log.next // waits for the preparation
		log.Release(index)
	}
	fillSegments(peakSegments)
	fillSegments(1)
	require.Greater(t, countFiles(t, directory), peakSegments)
	for range demandHistoryLength {
		log.Release(index)
	}
	fillSegments(1)
	require.LessOrEqual(t, countFiles(t, directory), 4)
	require.NoError(t, log.Close())
	log, _ = openLog(t, directory, index, buildEntry(index, 1, entrySize))
	require.NoError(t, log.Close())
}

func TestSegmentSwitchRepeatsAFailedZeroFill(t *testing.T) {
	directory := t.TempDir()
	log, _ := openLog(t, directory, 0)
	waitForPreparation := func() error {
		prepared := log.takePreparedSegment()
		log.next <- prepared
		return prepared.err
	}
	var entries []*raftpb.Entry
	appendUntilSwitch := func() {
		for number := log.current.number; log.current.number == number; {
			entries = append(entries, buildEntry(uint64(len(entries)+1), 1, 3<<20))
			require.NoError(t, log.Append(HardState{Term: 1}, entries[len(entries)-1:]))
		}
	}
	require.NoError(t, waitForPreparation())
	require.NoError(t, os.Mkdir(directory+"/zero-filled.tmp", 0o700))
	appendUntilSwitch()
	require.Error(t, waitForPreparation())
	require.NoError(t, os.Remove(directory+"/zero-filled.tmp"))
	appendUntilSwitch()
	require.NoError(t, log.Close())
	log, _ = openLog(t, directory, 0, entries...)
	require.NoError(t, log.Close())
}

func TestOpenReadsOnlyTheSegmentsThatItNeeds(t *testing.T) {
	const entrySize = 3 << 20
	directory := t.TempDir()
	log, _ := openLog(t, directory, 0)
	// Segment 1 has the entries 1 and 2, segment 2 has 3 and 4, segment 3 has 5 and a new 4, and segment 4 has a new 5.
	for _, entry := range [][2]uint64{{1, 1}, {2, 1}, {3, 1}, {4, 1}, {5, 1}, {4, 2}, {5, 2}} {
		require.NoError(t, log.Append(HardState{Term: entry[1]}, []*raftpb.Entry{buildEntry(entry[0], entry[1], entrySize)}))
	}
	require.NoError(t, log.Close())
	file, err := os.OpenFile(log.formatPath(1), os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteAt(make([]byte, blockSize), 0)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	_, _, err = Open(directory, 2)
	require.ErrorContains(t, err, "is corrupt")

	entries := []*raftpb.Entry{buildEntry(3, 1, entrySize), buildEntry(4, 2, entrySize), buildEntry(5, 2, entrySize)}
	for offset := range entries {
		log, hardState := openLog(t, directory, uint64(3+offset), entries[offset:]...)
		require.Equal(t, HardState{Term: 2}, hardState)
		require.Equal(t, uint64(7), log.GetFrameNumber())
		require.Len(t, log.full, 3, "the unread segments are reused")
		require.NoError(t, log.Close())
	}
}
