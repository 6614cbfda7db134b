package fencing

import (
	"testing"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestGrowRefusesASizeThatAnNBDNodeCannotReach(t *testing.T) {
	t.Parallel()
	v := createNBDSite(t).createVolume("grow", 1)
	node := v.startNode("a")
	arguments := []string{"grow", "--new-size", "64MiB", "--endpoints", v.endpoints, "--volume", v.name, "--disk", v.servers[0].diskPath}
	harness.Run(t, arguments...).RequireFailure(t, `node "a" sees a disk of`)
	node.Terminate()
	node = v.startNode("a")
	harness.Run(t, arguments...).RequireSuccess(t)
	content := testfs.GenerateBytes(1, 2*stripeBytes)
	testfs.WriteFile(t, node.mount+"/file", content)
	testfs.RequireContent(t, node.mount+"/file", content)
}
