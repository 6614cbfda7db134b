package fusefs

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKnownFilesDropOnlyOlderForgottenNodes(t *testing.T) {
	var files knownFiles
	for _, node := range []uint64{3, 2, 3, 1} {
		files.add(nil, node)
	}
	hasInode := func(node uint64) bool { return node == 2 }
	require.Equal(t, []uint64{1, 2, 3}, files.compact(hasInode))
	files.add(nil, 1)
	require.Equal(t, []uint64{1, 2}, files.compact(hasInode))
}
