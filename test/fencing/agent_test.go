package fencing

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/harness"
)

// mockIPMITool stands for "ipmitool -I lan -H CONTROLLER ... chassis power ACTION". Each controller is a file
// that holds its power state.
const mockIPMITool = `#!/bin/bash
controller=$(dirname "$0")/$4 action=${!#}
[[ -f $controller ]] || exit 1
[[ $action == status ]] || printf "$action" >"$controller"
echo "Chassis Power is $(<"$controller")"
`

// mockHypervisorAgent is an agent that knows only the nodes in its own directory, and reports all others as off.
const mockHypervisorAgent = `#!/bin/sh
while IFS== read -r name value; do export "$name=$value"; done
[ $action != status ] || [ -f "$(dirname "$0")/$plug" ] || exit 2
`

// createMockDevice returns the path of script in a new directory, in which each of nodeNames is on.
func createMockDevice(t *testing.T, script string, nodeNames ...string) string {
	directory := t.TempDir()
	for _, name := range nodeNames {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte("on"), 0o600))
	}
	path := filepath.Join(directory, "program")
	require.NoError(t, os.WriteFile(path, []byte(script), 0o700))
	return path
}

type agentVolume struct {
	t     *testing.T
	flags []string
}

func createAgentVolume(t *testing.T) agentVolume {
	store := harness.StartCluster(t, harness.Options{Replicas: 1, StoreOnly: true})
	flags := []string{"--endpoints", strings.Join(store.GetState().Endpoints, ","), "--disk", createDisk(t)}
	harness.Run(t, append([]string{"format"}, flags...)...).RequireSuccess(t)
	return agentVolume{t, flags}
}

// startNode returns a node whose log contains expectedText. It fails the test if the node serves instead.
func (v agentVolume) startNode(expectedText, nodeName, agentPath string, options ...string) *harness.Process {
	arguments := append([]string{"mount", harness.CreateDirectory(v.t), "--node-name", nodeName, "--fence-agent", agentPath}, v.flags...)
	for _, option := range options {
		arguments = append(arguments, "--fence-option", option)
	}
	process := harness.StartProcess(v.t, nil, arguments...)
	harness.WaitUntil(v.t, "the node serves or has refused", func() bool {
		return strings.Contains(process.ReadLog(), "serving") || strings.Contains(process.ReadLog(), expectedText)
	})
	require.Contains(v.t, process.ReadLog(), expectedText)
	return process
}

func TestIPMIAgentAddressesTheVictim(t *testing.T) {
	agentPath, err := exec.LookPath("/usr/sbin/fence_ipmilan")
	if err != nil {
		t.Skip(err)
	}
	volume, toolPath := createAgentVolume(t), createMockDevice(t, mockIPMITool, "bmc-a", "bmc-b")
	toolOption := "ipmitool_path=" + toolPath
	volume.startNode("needs the option port_as_ip=1", "a", agentPath, toolOption, "ip=bmc-a").WaitForExit()

	options := []string{toolOption, "port_as_ip=1", "power_wait=0"}
	volume.startNode(`addresses node "misspelled"`, "misspelled", agentPath, options...).WaitForExit()
	volume.startNode("serving", "bmc-a", agentPath, options...)
	volume.startNode("serving", "bmc-b", agentPath, options...).Kill()
	harness.WaitUntil(t, "the fence is recorded", func() bool {
		members, _, _ := strings.Cut(harness.Run(t, append([]string{"status"}, volume.flags...)...).RequireSuccess(t), "FENCED NODE")
		return !strings.Contains(members, "bmc-b")
	})
	requireContent(t, filepath.Join(filepath.Dir(toolPath), "bmc-a"), "on")
	requireContent(t, filepath.Join(filepath.Dir(toolPath), "bmc-b"), "off")
}

func TestAgentThatReportsRunningPeerAsOffIsRefused(t *testing.T) {
	volume := createAgentVolume(t)
	volume.startNode("serving", "a", createMockDevice(t, mockHypervisorAgent, "a"))
	volume.startNode(`could not fence node "a": it is running`, "b", createMockDevice(t, mockHypervisorAgent, "b")).WaitForExit()
	volume.startNode("serving", "b", createMockDevice(t, mockHypervisorAgent, "a", "b"))
}
