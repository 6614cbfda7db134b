package fence

import (
	"context"
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/disk"
)

var dummyAgentPath = flag.String("fence-dummy", "", "`path` of ClusterLabs' fence_dummy")

// mockAgentScript keeps each node's state in a file, logs its calls, and first runs the test's prologue.
const mockAgentScript = `#!/bin/sh
while IFS== read -r name value; do export "$name=$value"; done
cd "$directory" || exit 1
echo "$action $plug" >>calls
. ./prologue
case $action in
status) [ "$(cat "state-$plug")" = on ] || exit 2 ;;
*) echo "$action" >"state-$plug" ;;
esac
`

type mockAgent struct {
	directory string
	device    *disk.Device
}

func createMockAgent(t *testing.T, prologue string) mockAgent {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "agent"), []byte(mockAgentScript), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "prologue"), []byte(prologue), 0o600))
	return mockAgent{directory: directory, device: createDisk(t, directory)}
}

func (a mockAgent) createMethod(t *testing.T, nodeName string) Method {
	return createMethod(t, Config{
		NodeName:     nodeName,
		Agent:        filepath.Join(a.directory, "agent"),
		AgentOptions: map[string]string{"directory": a.directory},
	}, a.device)
}

// takeCalls returns the calls since its previous call.
func (a mockAgent) takeCalls(t *testing.T) string {
	path := filepath.Join(a.directory, "calls")
	calls, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.Truncate(path, 0))
	return strings.ReplaceAll(strings.TrimSpace(string(calls)), "\n", ", ")
}

func TestAgentResultIsConfirmedAndRetried(t *testing.T) {
	for _, test := range []struct{ name, prologue, expectedCalls, expectedError string }{
		{"success", "", "off a, status a", ""},
		{"transient failure", `[ $action = off ] && mkdir failed && exit 1`, "off a, off a, status a", ""},
		{"permanent failure", `[ $action = off ] && echo no route && exit 1`, "off a, off a, off a", "no route"},
		{"false success", `[ $action = off ] && exit 0`, "off a, status a, off a, status a, off a, status a", `the status is "on"`},
		{"exit code 2 from off", `[ $action = off ] && exit 2`, "off a, off a, off a", "exit status 2"},
	} {
		t.Run(test.name, func(t *testing.T) {
			agent := createMockAgent(t, test.prologue)
			victim := attachWriter(t, agent.createMethod(t, "a"), 1)
			require.Equal(t, "on a, status a", agent.takeCalls(t))
			fencer := agent.createMethod(t, "b")
			require.NoError(t, fencer.CheckPeer(victim.Identity()))
			if err := fencer.Fence(t.Context(), victim.Identity()); test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
			require.Equal(t, test.expectedCalls, agent.takeCalls(t))
		})
	}
}

func TestAgentTimeoutKillsDescendants(t *testing.T) {
	// The descendant holds the lock until it is killed.
	agent := createMockAgent(t, `flock lock sleep 600 & wait`)
	method := agent.createMethod(t, "a")
	method.(*agentMethod).agent.timeout = 200 * time.Millisecond
	_, err := method.Attach(t.Context(), 1)
	require.ErrorContains(t, err, "timeout after 200ms")

	require.NoError(t, os.WriteFile(filepath.Join(agent.directory, "prologue"), []byte(`flock --wait 10 lock true || exit 1`), 0o600))
	attachWriter(t, agent.createMethod(t, "a"), 2)
}

func TestNodeNameStaysOffWhileOldWriterExists(t *testing.T) {
	agent := createMockAgent(t, "")
	old := attachWriter(t, agent.createMethod(t, "a"), 1)
	require.NoError(t, agent.createMethod(t, "b").Fence(t.Context(), old.Identity()))
	agent.takeCalls(t)

	successor := agent.createMethod(t, "a")
	require.ErrorIs(t, successor.CheckPeer(old.Identity()), ErrIdentityInUse)
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, err := successor.Attach(ctx, 2)
	require.ErrorIs(t, err, errDiskClaimed)
	require.Error(t, successor.Fence(ctx, old.Identity()))

	require.NoError(t, old.Close())
	require.NoError(t, successor.Fence(t.Context(), old.Identity()))
	require.Empty(t, agent.takeCalls(t), "a node must not switch itself off to fence a writer that has ended")
	attachWriter(t, successor, 2)
	require.Equal(t, "on a, status a", agent.takeCalls(t))
}

func TestAgentRejectsAmbiguousTarget(t *testing.T) {
	agent := createMockAgent(t, "")
	for _, nodeName := range []string{"", "a,b", "a\naction=off", `"a"`} {
		_, err := agent.createMethod(t, nodeName).Attach(t.Context(), 1)
		require.ErrorContains(t, err, "cannot be passed to a fence agent")
	}
	peer := attachWriter(t, agent.createMethod(t, "a"), 1)
	otherAgent := createMethod(t, Config{NodeName: "b", Agent: "true"}, agent.device)
	require.ErrorContains(t, otherAgent.CheckPeer(peer.Identity()), `uses fence agent "agent"`)
}

func TestClusterLabsAgent(t *testing.T) {
	if *dummyAgentPath == "" {
		t.Skip("-fence-dummy is not set")
	}
	directory := t.TempDir()
	device, statusPath := createDisk(t, directory), filepath.Join(directory, "status")
	config := Config{NodeName: "a", Agent: *dummyAgentPath, AgentOptions: map[string]string{"status_file": statusPath}}
	requireStatus := func(expected string) {
		status, err := os.ReadFile(statusPath)
		require.NoError(t, err)
		require.Equal(t, expected, string(status))
	}
	victim := attachWriter(t, createMethod(t, config, device), 1)
	requireStatus("on")
	config.NodeName = "b"
	require.NoError(t, createMethod(t, config, device).Fence(t.Context(), victim.Identity()))
	requireStatus("off")
}
