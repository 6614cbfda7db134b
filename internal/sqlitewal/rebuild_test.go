package sqlitewal

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyACompleteIndexOfUnsaltedFramesIsKept(t *testing.T) {
	const pageBytes, salts, page = 512, 0x0102030405060708, 7
	const secondFrame, pageNumbers = logHeaderBytes + frameHeaderBytes + pageBytes, 4 * firstSegmentOmittedCount
	const firstSlot = 4*segmentFrameCount + 2*(page*hashMultiplier%hashSlotCount)
	for name, testCase := range map[string]struct {
		change     func(index, log []byte) []byte
		isExpected bool
	}{
		"complete": {func(_, log []byte) []byte { return log }, true},
		"all frames salted": {func(_, log []byte) []byte {
			binary.BigEndian.PutUint64(log[secondFrame+saltOffset:], salts)
			return log
		}, false},
		"restarted log":      {func(_, log []byte) []byte { log[logHeaderBytes+saltOffset]++; return log }, false},
		"truncated log":      {func(_, log []byte) []byte { return log[:secondFrame] }, false},
		"old page number":    {func(index, log []byte) []byte { index[pageNumbers+4]++; return log }, false},
		"missing hash entry": {func(index, log []byte) []byte { clear(index[firstSlot+2:]); return log }, false},
	} {
		index, log := make([]byte, segmentBytes), make([]byte, secondFrame+frameHeaderBytes+pageBytes)
		binary.NativeEndian.PutUint16(index[pageSizeOffset:], pageBytes)
		binary.NativeEndian.PutUint32(index[frameCountOffset:], 2)
		binary.BigEndian.PutUint64(index[headerSaltsOffset:], salts)
		binary.BigEndian.PutUint64(log[logHeaderBytes+saltOffset:], salts)
		for frame, offset := range []int{logHeaderBytes, secondFrame} {
			binary.BigEndian.PutUint32(log[offset:], page)
			binary.NativeEndian.PutUint32(index[pageNumbers+4*frame:], page)
			binary.NativeEndian.PutUint16(index[firstSlot+2*frame:], uint16(frame+1))
		}
		log = testCase.change(index, log)
		isKept, err := wouldRebuildLoseFrames(indexHeader(index), bytes.NewReader(index), bytes.NewReader(log))
		require.NoError(t, err)
		require.Equal(t, testCase.isExpected, isKept, name)
	}
}
