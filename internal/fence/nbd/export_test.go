package nbd

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDelayedRequestCannotUndoFence(t *testing.T) {
	e := newExport("a", stripe{})
	delayedGeneration := e.state.Generation
	state, err := e.enableWrites(delayedGeneration)
	require.NoError(t, err)
	require.True(t, state.Writable)
	require.True(t, e.writeSwitch.IsOn())

	_, err = e.disableWrites()
	require.NoError(t, err)
	state, err = e.enableWrites(delayedGeneration)
	require.ErrorIs(t, err, errStaleGeneration)
	require.False(t, state.Writable)
	require.False(t, e.writeSwitch.IsOn())
}
