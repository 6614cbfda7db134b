package nbd

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDelayedRequestCannotUndoFence(t *testing.T) {
	e, err := newExport("a", stripe{}, filepath.Join(t.TempDir(), "export"))
	require.NoError(t, err)
	delayedGeneration := e.state.Generation
	state, err := e.enableWrites(delayedGeneration)
	require.NoError(t, err)
	require.True(t, state.Writable)
	require.NoFileExists(t, e.blockPath)

	_, err = e.disableWrites()
	require.NoError(t, err)
	state, err = e.enableWrites(delayedGeneration)
	require.ErrorIs(t, err, errStaleGeneration)
	require.False(t, state.Writable)
	require.FileExists(t, e.blockPath)
}
