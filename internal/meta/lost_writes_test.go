package meta_test

import (
	"encoding/binary"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
)

// encodeOlderInode returns an empty file as versions 1 to 3 store it. ending follows its extent block.
func encodeOlderInode(writer, flags uint64, ending ...uint64) (value []byte) {
	for _, field := range append([]uint64{syscall.S_IFREG, 0, 0, 1, 0, 0, 0, writer, 0, 0, 0, 0, 0, flags, 0, 0, 0, 0}, ending...) {
		value = binary.AppendUvarint(value, field)
	}
	return value
}

func TestWritersAndMarksOfOlderVersions(t *testing.T) {
	const writer, cleanFlag = 7, 1 << 35
	newMark := func(state meta.LossState) meta.LostWrites {
		return meta.LostWrites{State: state, Kind: meta.Update, Writer: writer}
	}
	for name, testCase := range map[string]struct {
		value   []byte
		writers []meta.UnfinishedWriter
		mark    meta.LostWrites
	}{
		"unlocked":       {value: encodeOlderInode(0, 0)},
		"locked":         {value: encodeOlderInode(writer, 0), writers: []meta.UnfinishedWriter{{Incarnation: writer, Kind: meta.Update}}},
		"clean lock":     {value: encodeOlderInode(writer, cleanFlag)},
		"confirmed loss": {value: encodeOlderInode(0, 0, 2, writer), mark: newMark(meta.ConfirmedLoss)},
		"resumed loss":   {value: encodeOlderInode(0, 0, 256+1, writer), mark: newMark(meta.PossibleLoss)},
		"fenced loss":    {value: encodeOlderInode(0, 0, 4, writer), mark: newMark(meta.PossibleLoss)},
	} {
		inode, err := meta.DecodeInode(buildPair(testCase.value))
		require.NoError(t, err, name)
		require.Equal(t, testCase.writers, inode.UnfinishedWriters, name)
		require.Equal(t, testCase.mark, inode.LostWrites, name)
		rewritten, err := meta.DecodeInode(buildPair(inode.Encode()))
		require.NoError(t, err, name)
		require.Equal(t, inode, rewritten, name)
	}
}
