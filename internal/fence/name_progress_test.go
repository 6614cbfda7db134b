package fence

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// createVolumeMethod returns a method of node "a" with its own disk. The agent keeps the switch in switchDirectory.
func (a mockAgent) createVolumeMethod(t *testing.T, switchDirectory string) Method {
	config := Config{NodeName: "a", Agent: filepath.Join(a.directory, "agent"), AgentOptions: map[string]string{"directory": switchDirectory}}
	return createMethod(t, config, createDisk(t, t.TempDir()))
}

func TestOtherOptionsForTheSameSwitchDoNotUndoAFence(t *testing.T) {
	agent := createMockAgent(t, "")
	paused := attachWriter(t, agent.createVolumeMethod(t, agent.directory), 1)
	second := agent.createVolumeMethod(t, agent.directory+"/.")
	agent.takeCalls(t)
	require.NoError(t, attachWriter(t, second, 2).Close())
	require.NotContains(t, agent.takeCalls(t), "on a", "a fence could precede that call")

	require.NoError(t, createMethod(t, Config{
		NodeName: "b", Agent: filepath.Join(agent.directory, "agent"), AgentOptions: map[string]string{"directory": agent.directory},
	}, agent.device).Fence(t.Context(), paused.Identity()))
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := second.Attach(ctx, 3)
	require.Error(t, err)
	require.NotContains(t, agent.takeCalls(t), "on a")

	require.NoError(t, paused.Close())
	attachWriter(t, second, 4)
	require.Contains(t, agent.takeCalls(t), "on a")
}

func TestWriterBehindAnotherSwitchDoesNotPreventAnAttach(t *testing.T) {
	agent, otherSwitch := createMockAgent(t, ""), createMockAgent(t, "")
	running := attachWriter(t, agent.createVolumeMethod(t, agent.directory), 1)
	ctx, cancel := context.WithCancel(t.Context())
	var writes errgroup.Group
	defer func() { cancel(); require.NoError(t, writes.Wait()) }()
	repeatUntilDone(ctx, &writes, func() error { time.Sleep(progressUnit); return writeBlock(running) })
	attachWriter(t, agent.createVolumeMethod(t, otherSwitch.directory), 2)
	require.Contains(t, otherSwitch.takeCalls(t), "on a")
}
