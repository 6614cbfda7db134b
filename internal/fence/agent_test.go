package fence

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/disk"
)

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
	return a.createMethodWithOption(t, nodeName, "login", "admin")
}

func (a mockAgent) createMethodWithOption(t *testing.T, nodeName, optionName, optionValue string) Method {
	return createMethod(t, Config{
		NodeName:     nodeName,
		Agent:        filepath.Join(a.directory, "agent"),
		AgentOptions: map[string]string{"directory": a.directory, optionName: optionValue},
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
			require.Contains(t, agent.takeCalls(t), "on a, status a")
			fencer := agent.createMethod(t, "b")
			attachWriter(t, fencer, 2)
			agent.takeCalls(t)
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
	if _, err := exec.LookPath("flock"); err != nil {
		t.Skip(err)
	}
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
	require.Contains(t, agent.takeCalls(t), "on a, status a")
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

func TestAgentThatIgnoresNodeNameIsRefused(t *testing.T) {
	for name, prologue := range map[string]string{
		"target is on":       `plug=fixed; echo on >state-fixed`,
		"target is off":      `plug=fixed`,
		"transient failure":  `[ $plug != a ] && mkdir failed && exit 1; plug=fixed; echo on >state-fixed`,
		"killed by a signal": `[ $plug != a ] && kill -9 $$; plug=fixed`,
	} {
		t.Run(name, func(t *testing.T) {
			agent := createMockAgent(t, prologue)
			_, err := agent.createMethod(t, "a").Attach(t.Context(), 1)
			require.ErrorContains(t, err, `cannot prove that the fence agent addresses node "a"`)
			require.NotContains(t, agent.takeCalls(t), "off")
		})
	}
}

func TestOffForUnknownNameIsNoFence(t *testing.T) {
	agent := createMockAgent(t, `[ "$login" = restricted ] && [ $action = status ] && exit 2`)
	victim := attachWriter(t, agent.createMethod(t, "a"), 1)
	fencer := agent.createMethodWithOption(t, "", "login", "restricted")
	require.ErrorIs(t, fencer.Fence(t.Context(), victim.Identity()), errAmbiguousOff)
}

func TestAgentOptionsMustSelectTheSameDevice(t *testing.T) {
	agent := createMockAgent(t, "")
	victim := attachWriter(t, agent.createMethod(t, "a"), 1)
	otherDevice := agent.createMethodWithOption(t, "b", "ip", "other-switch")
	require.ErrorContains(t, otherDevice.CheckPeer(victim.Identity()), "other fence agent options")
	require.ErrorContains(t, otherDevice.Fence(t.Context(), victim.Identity()), "other fence agent options")
	require.NotContains(t, agent.takeCalls(t), "off")

	otherPassword := agent.createMethodWithOption(t, "b", "password", "rotated")
	require.NoError(t, otherPassword.Fence(t.Context(), victim.Identity()))
	format1 := Identity(`{"method":"agent","target":{"agent":"agent","node_name":"a","hostname":"h"}}`)
	require.NoError(t, otherPassword.Fence(t.Context(), format1))

	require.NoError(t, victim.Close())
	successor := agent.createMethodWithOption(t, "a", "ip", "other-switch")
	require.ErrorIs(t, successor.CheckPeer(victim.Identity()), ErrIdentityInUse)
	require.NoError(t, successor.Fence(t.Context(), victim.Identity()))
}
