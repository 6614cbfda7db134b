package fencing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/harness"
)

func TestRecoveryStampsTheDiskThroughAnExportThatIsOff(t *testing.T) {
	t.Parallel()
	volume := createNBDSite(t).createVolume("volume", 2)
	volume.startNode("a").Terminate()
	require.Zero(t, volume.runAgent("off", "a"))
	arguments := append([]string{"recover"}, volume.listNodeFlags("a")...)
	harness.Run(t, append(arguments, "--node-name", "b")...).RequireFailure(t, "write generation", `export of node "a"`)
	harness.Run(t, arguments...).RequireSuccess(t)
	volume.startNode("b")
}
