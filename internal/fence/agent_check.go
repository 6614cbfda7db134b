package fence

import (
	"cmp"
	"context"
	"errors"
	"time"
)

// maxJoinCallCount is the number of sequential calls of the agent in a join, without retries.
const maxJoinCallCount = 8

// GetAgentTimeLimit returns how long the calls of the fence agent may take in a join, or 0 without an agent.
func (config Config) GetAgentTimeLimit() time.Duration {
	if config.Agent == "" {
		return 0
	}
	return maxJoinCallCount * cmp.Or(config.AgentTimeout, DefaultAgentTimeout)
}

// CheckAgent returns an error if config has a fence agent that would fail an Attach, and may set IsAgentProven. It switches nothing, and needs no disk.
func (config *Config) CheckAgent(ctx context.Context) error {
	if config.Agent == "" {
		return nil
	}
	agent, err := newAgentProgram(*config)
	if err == nil {
		err = agent.proveAddressing(ctx, config.NodeName)
	}
	if config.IsAgentProven = err == nil; errors.Is(err, errAmbiguousOff) { // Attach repeats the proof once the node is on.
		return nil
	}
	return err
}
