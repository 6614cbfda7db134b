package nodeid

import (
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
)

func TestWalkToTheRootHasNoDepthLimitAndEndsInACycle(t *testing.T) {
	const depth = 5000
	var directories Directories
	deepest := uint64(fuse.FUSE_ROOT_ID)
	for range depth {
		deepest = directories.AddLookup(Entry{deepest, "d"}, deepest+1)
	}
	names, isKnown := directories.AppendReversedPath(nil, deepest)
	require.True(t, isKnown)
	require.Len(t, names, depth)
	require.Len(t, directories.ListAncestors(deepest), depth-2)

	for _, cycleLength := range []uint64{1, 2, 1025, depth} {
		const topmost = fuse.FUSE_ROOT_ID + 1
		directories.NoteMove(topmost, Entry{topmost + cycleLength - 1, "cycle"})
		_, isKnown = directories.AppendReversedPath(nil, deepest)
		require.False(t, isKnown)
		require.Less(t, len(directories.ListAncestors(deepest)), 3*depth)
	}
}
