package kernelcache

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFileStaysListedUntilItsLastLookupIsForgotten(t *testing.T) {
	var files Files
	files.DropLookups(4, 1)
	for _, node := range []uint64{3, 2, 3, 1, 3} {
		files.AddLookups(node, 1)
	}
	files.DropLookups(2, 1)
	files.DropLookups(3, 2) // The third reply has crossed this FORGET.
	require.Equal(t, []uint64{1, 3}, files.ListNodes())
	files.DropLookups(3, 1)
	require.Equal(t, map[uint64]uint64{1: 1}, files.Export())
}
