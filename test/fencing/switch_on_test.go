package fencing

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestSecondVolumeDoesNotSwitchOnPausedNode(t *testing.T) {
	t.Parallel()
	site := createNBDSite(t)
	first, second := site.createVolume("first", 1), site.createVolume("second", 1)
	first.fencedServers = slices.Concat(first.servers, second.servers)
	second.fencedServers = first.fencedServers
	victim, neighbor := first.startNode("a"), second.startNode("a")
	testfs.WriteFile(t, neighbor.mount+"/before", "both volumes share the switch")

	victim.Pause()
	waitForLogText(t, first.startNode("b").Process, "fenced a member", 1)
	go func() { _ = os.WriteFile(neighbor.mount+"/rejected", []byte("causes a rejoin"), 0o600) }()
	harness.WaitUntil(t, "the second volume's node has tried to rejoin", func() bool {
		return strings.Contains(neighbor.ReadLog(), "stays off") || strings.Count(neighbor.ReadLog(), "joined the volume") > 1
	})
	require.Equal(t, agentExitCodeOff, first.runAgent("status", "a"))

	victim.Resume()
	requireRejoin(t, victim.mount, victim.mount)
	requireRejoin(t, neighbor.mount, neighbor.mount)
}

func TestVolumeWithOtherAgentOptionsDoesNotSwitchOnPausedNode(t *testing.T) {
	t.Parallel()
	site := createNBDSite(t)
	first, second := site.createVolume("first", 1), site.createVolume("second", 1)
	second.fencedServers = slices.Concat(second.servers, first.servers)
	victim := first.startNode("a")
	victim.Pause()
	require.Zero(t, first.runAgent("off", "a"))

	testfs.WriteFile(t, second.startNode("a").mount+"/file", "only the second volume's server is switched on")
	require.Equal(t, agentExitCodeOff, first.runAgent("status", "a"))
	victim.Resume()
	requireRejoin(t, victim.mount, victim.mount)
}

func TestCheckDoesNotSwitchOnPausedNode(t *testing.T) {
	t.Parallel()
	volume := createNBDSite(t).createVolume("volume", 1)
	volume.startNode("a").Pause()
	require.Zero(t, volume.runAgent("off", "a"))
	arguments := slices.Concat([]string{"fence", "check"}, volume.listNodeFlags("a"), []string{"--disk", volume.getDiskURL("admin"), "--wait", "3s"})
	result := harness.Run(t, arguments...)
	require.Equal(t, agentExitCodeOff, volume.runAgent("status", "a"))
	result.RequireFailure(t, "another process on this host")
}

// startSlowSwitch returns a node that waits in the action "on" of an agent that launcher has started. The agent goes on
// when releasePath is removed. It holds an flock on that file's directory.
func startSlowSwitch(t *testing.T, volume *nbdVolume, launcher string) (node mountedNode, agentFlags []string, releasePath string) {
	directory := t.TempDir()
	slowAgent, wrapper := filepath.Join(directory, "slow"), filepath.Join(directory, filepath.Base(volume.agentPath))
	releasePath = filepath.Join(directory, "waiting")
	writeScript(t, slowAgent, fmt.Sprintf(`request=$(cat)
case $request in *action=on*) if mkdir "$0.once" 2>/dev/null; then exec 9<%q; flock 9; touch %q; while [ -e %[2]q ]; do sleep 0.05; done; fi ;; esac
echo "$request" | %q`, directory, releasePath, volume.agentPath))
	writeScript(t, wrapper, fmt.Sprintf("cat | %s %q", launcher, slowAgent))
	agentFlags = []string{"--fence-agent", wrapper}
	node = volume.spawnNode("a", agentFlags...)
	waitForFile(t, releasePath)
	return node, agentFlags, releasePath
}

func TestChildOfAgentWrapperDiesWithItsNode(t *testing.T) {
	t.Parallel()
	volume := createNBDSite(t).createVolume("volume", 1)
	node, agentFlags, releasePath := startSlowSwitch(t, volume, "")
	node.Kill()
	harness.RunProgram(t, nil, "flock", "--wait", "30", filepath.Dir(releasePath), "true").RequireSuccess(t)
	volume.startNode("a", agentFlags...)
}

func TestSurvivingAgentDelaysTheNextAttach(t *testing.T) {
	t.Parallel()
	volume := createNBDSite(t).createVolume("volume", 1)
	node, agentFlags, releasePath := startSlowSwitch(t, volume, "setsid --wait")
	node.Kill()
	volume.requireRefusedMount("a", "an earlier call of the fence agent", append(agentFlags, "--fence-timeout", "1s")...)
	require.NoError(t, os.Remove(releasePath))
	volume.startNode("a", agentFlags...)
}

func TestFenceThatMissesTheDiskIsRefused(t *testing.T) {
	t.Parallel()
	volume := createNBDSite(t).createVolume("volume", 2)
	require.Zero(t, volume.runAgent("on", "a"))
	volume.requireRefusedMount("a", `is an export of node "admin"`, "--disk", volume.getDiskURL("admin"))
	volume.fencedServers = volume.servers[:1]
	volume.requireRefusedMount("a", "omits the server of stripe 1")
}

func TestIdleNodeThatIsSwitchedOffRejoins(t *testing.T) {
	t.Parallel()
	volume := createNBDSite(t).createVolume("volume", 1)
	first, second := volume.startNode("a"), volume.startNode("b")
	require.Zero(t, volume.runAgent("off", "b"))
	first.Terminate()
	first = volume.startNode("a")
	waitForLogText(t, second.Process, "joined the volume", 2)
	requireRejoin(t, second.mount, first.mount)
}
