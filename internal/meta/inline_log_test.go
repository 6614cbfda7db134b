package meta_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

func TestInlineLogOmitsTheSectionsOfFailedOperations(t *testing.T) {
	key := meta.ClassSequence.Key(1) + "\x00"
	value := []byte{9, 0xff, 4, 1, 0x80, 0x04, 3, 0, 2, 2, 10, 1, 2, 2, 11}
	pairs := []kv.Pair{{Key: key, Value: value}, {Key: key + "\x00", Value: []byte{9}}, {Key: key + "\x01", Value: []byte{8}}}
	log, corruptKeys := meta.DecodeInlineLogs(pairs)
	require.Empty(t, corruptKeys)
	require.Equal(t, meta.InlineLog{Allocations: []meta.Run{{Block: 256, Count: 3}}, Orphans: []uint64{11}}, log)

	for length := range value {
		_, corruptKeys = meta.DecodeInlineLogs([]kv.Pair{{Key: key, Value: value[:length]}})
		require.Equal(t, length == 1 || length == 7 || length == 11, len(corruptKeys) == 0, "%d bytes", length)
	}
}

func TestGetSpanEqualsThePrefixOfTheKey(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		numbers := rapid.SliceOfN(rapid.OneOf(rapid.Uint64(), rapid.Just(^uint64(0))), 0, 4).Draw(t, "numbers")
		require.Equal(t, kv.Prefix(meta.ClassLock.Key(numbers...)), meta.ClassLock.GetSpan(numbers...))
	})
}
