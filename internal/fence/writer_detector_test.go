package fence

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFileFenceDetectsEachOtherWriter(t *testing.T) {
	method := createMethod(t, Config{}, createDisk(t, t.TempDir()))
	hasOtherWriter := func(known []Identity) bool {
		hasWriter, err := method.(WriterDetector).HasOtherWriter(known)
		require.NoError(t, err)
		return hasWriter
	}
	require.False(t, hasOtherWriter(nil))
	var writers []Writer
	var identities []Identity
	for index := range uint64(3) {
		writers = append(writers, attachWriter(t, method, index+1))
		identities = append(identities, writers[index].Identity())
	}
	require.False(t, hasOtherWriter(identities))
	for index, w := range writers {
		others := slices.Delete(slices.Clone(identities), index, index+1)
		require.True(t, hasOtherWriter(others))
		require.NoError(t, w.Close())
		require.False(t, hasOtherWriter(others))
	}
}
