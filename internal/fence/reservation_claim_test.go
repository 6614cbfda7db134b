package fence

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGuestSecondPathCannotUndoAFence(t *testing.T) {
	unit := createLogicalUnit(t, 512)
	methods, writers := unit.attachAll(t, Config{})
	require.NoError(t, methods[1].Fence(t.Context(), writers[0].Identity()))

	unit.addHost(t, 0)
	successor := createMethod(t, Config{}, unit.devices[initiatorCount]).(*reservationMethod)
	successor.local.Hostname, successor.local.BootID = "host0", "boot0"
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	_, err := successor.Attach(ctx, 9)
	require.ErrorIs(t, err, errDiskClaimed)
	unit.requireAllPathsFenced(t, 0)

	require.NoError(t, writers[0].Close())
	for _, path := range unit.paths[0] {
		path.setUp(false)
	}
	require.NoError(t, writeText(attachWriter(t, successor, 9), "successor"))
	require.True(t, InspectLiveness(successor, writers[0].Identity()).MayWrite)
}

func TestGuestPeerOnAnotherUnitIsRefused(t *testing.T) {
	original, clone := exportLogicalUnit(t, 512), exportLogicalUnit(t, 512)
	original.addHost(t, 0)
	clone.addHost(t, 1)
	_, writers := original.attachAll(t, Config{})
	method := createMethod(t, Config{}, clone.devices[0]).(*reservationMethod)
	require.ErrorIs(t, method.CheckPeer(writers[0].Identity()), ErrOtherDisk)
	require.ErrorIs(t, method.CheckLivePeer(t.Context(), writers[0].Identity()), ErrPeerReportedOff)
}
