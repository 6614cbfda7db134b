package fence

import (
	"context"
	"errors"
)

// CheckAgent returns an error if config has a fence agent that would fail an Attach. It switches nothing, and needs no disk.
func CheckAgent(ctx context.Context, config Config) error {
	if config.Agent == "" {
		return nil
	}
	agent, err := newAgentProgram(config)
	if err == nil {
		err = agent.proveAddressing(ctx, config.NodeName)
	}
	if errors.Is(err, errAmbiguousOff) { // Attach repeats the proof once the node is on.
		return nil
	}
	return err
}
