package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/leasefs/leasefs/internal/node"
)

func init() { registerCommand(newFormatCommand) }

func newFormatCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "format",
		Short: "Create an empty volume on a disk and in a key store",
		Args:  cobra.NoArgs,
	}
	volume := addVolumeFlags(command)
	force := command.Flags().Bool("force", false, "destroy a volume or another file system that is in the way; refused while a node is alive")
	assumesFenced := command.Flags().Bool("assume-fenced", false, "with --force: the nodes that used the disk through another key store are stopped or fenced")
	command.RunE = func(command *cobra.Command, _ []string) error {
		target, err := volume.resolveWithDisk()
		if err != nil {
			return err
		}
		if err := node.Format(command.Context(), node.FormatConfig{Store: target.getStoreConfig(), Disk: target.Disk, Force: *force, AssumesFenced: *assumesFenced}); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Formatted volume %q on %q.\n", target.Volume, target.Disk)
		return nil
	}
	return command
}
