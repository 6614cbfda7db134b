package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
)

func newFenceReleaseCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "release NODE...",
		Short: "Release the space and open files that fenced nodes keep",
		Long: "Release the space and open files that fenced nodes keep, as listed by 'leasefs status'.\n\n" +
			"Use it once each fenced process is gone, as after a reboot of its host. If one is only paused, it loses\n" +
			"its open files without a name, and only the fence keeps it from damaging other files.\n" +
			"A running mount of NODE is not affected.",
		Args: cobra.MinimumNArgs(1),
	}
	volumeSettings := addVolumeFlags(command)
	command.RunE = func(command *cobra.Command, nodeNames []string) error {
		ctx := command.Context()
		return runWithStore(ctx, volumeSettings, func(client *kv.Client) error {
			for _, nodeName := range nodeNames {
				if hasRetained, err := releaseRetainers(ctx, command.OutOrStdout(), client, nodeName); err != nil {
					return err
				} else if !hasRetained {
					return fmt.Errorf("no fenced node named %q keeps space or open files; 'leasefs status' lists those that do", nodeName)
				}
			}
			return nil
		})
	}
	return command
}

// releaseRetainers releases what the revoked incarnations of nodeName keep, and reports whether there was anything.
func releaseRetainers(ctx context.Context, output io.Writer, client *kv.Client, nodeName string) (hasRetained bool, err error) {
	released, err := membership.ReleaseRetentions(ctx, client, func(retention meta.Retention) bool { return retention.NodeName == nodeName })
	if len(released) > 0 {
		fmt.Fprintf(output, "Released the space and open files of the fenced node %q.\n", nodeName)
	}
	return len(released) > 0, err
}
