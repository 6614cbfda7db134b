package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/leasefs/leasefs/internal/fence"
)

// fenceFlags select and configure the fence method.
type fenceFlags struct {
	config       fence.Config
	agentOptions []string
}

func addFenceFlags(command *cobra.Command) *fenceFlags {
	values := &fenceFlags{}
	flags := command.Flags()
	flags.StringVar(&values.config.Method, "fence", "",
		"fence `method`: file, reservation, rbd or agent (default: agent with --fence-agent, rbd for a Ceph image, reservation for another block device, otherwise file)")
	flags.StringVar(&values.config.Agent, "fence-agent", "", "`path` of a ClusterLabs fence agent")
	flags.StringArrayVar(&values.agentOptions, "fence-option", nil, "`name=value` for the fence agent, or for ceph and rbd; repeatable")
	flags.DurationVar(&values.config.AgentTimeout, "fence-timeout", fence.DefaultAgentTimeout, "timeout of one call of the fence agent, ceph or rbd")
	flags.BoolVar(&values.config.SkipLogicalUnitReset, "fence-skip-reset", false,
		"do not reset a SCSI disk after a preemption; unsafe on Linux LIO and on appliances built on it")
	return values
}

// buildConfig returns the fence configuration of the node named nodeName.
func (f *fenceFlags) buildConfig(nodeName string) (fence.Config, error) {
	config := f.config
	config.NodeName = nodeName
	config.AgentOptions = map[string]string{}
	for _, option := range f.agentOptions {
		name, value, found := strings.Cut(option, "=")
		if !found {
			// The text is not shown because it may be a password.
			return fence.Config{}, errors.New("a --fence-option has no '=': expected name=value")
		}
		if _, exists := config.AgentOptions[name]; exists {
			return fence.Config{}, fmt.Errorf("--fence-option %q is given twice", name)
		}
		config.AgentOptions[name] = value
	}
	return config, nil
}
