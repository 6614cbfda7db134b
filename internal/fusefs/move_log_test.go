package fusefs

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMoveLogFindsLookupsThatOverlapAMove(t *testing.T) {
	const thread, parent, otherParent, directory = 7, 10, 11, 20
	var log moveLog
	requireOverlap := func(parent uint64, expected bool, expectedDirectories ...uint64) {
		t.Helper()
		directories, overlaps := log.findOverlap(thread, parent)
		require.Equal(t, expected, overlaps)
		require.Equal(t, expectedDirectories, directories)
	}
	requireOverlap(parent, false)
	finish := log.startMove(parent, directory)
	log.noteNoDentry(thread)
	requireOverlap(parent, true, directory)
	finish()
	requireOverlap(parent, true, directory)
	requireOverlap(otherParent, false)
	log.noteNoDentry(thread)
	requireOverlap(parent, false)

	for range maxLoggedMoves {
		log.startMove(otherParent, directory)()
	}
	requireOverlap(parent, false)
	log.startMove(otherParent, directory)()
	requireOverlap(parent, true) // The log has dropped a move.
}
