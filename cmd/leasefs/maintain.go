package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/leasefs/leasefs/internal/admin"
	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/fsck"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/volume"
	"github.com/leasefs/leasefs/internal/wait"
)

func init() {
	registerCommand(newGrowCommand)
	registerCommand(newMigrateCommand)
	registerCommand(newRecoverCommand)
}

func newGrowCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "grow",
		Short: "Extend a volume, which may be mounted, over an enlarged disk",
		Long: "Extend a volume, which may be mounted, over an enlarged disk.\n\n" +
			"Every host must already see the new size of a block device. A volume cannot shrink.",
		Args: cobra.NoArgs,
	}
	volume, isJSON := addVolumeFlags(command), addJSONFlag(command)
	var diskSize int64
	addSizeFlag(command.Flags(), &diskSize, "new-size", 0, "bytes of the disk to use; a smaller disk file is extended (default: the whole disk)")

	command.RunE = func(command *cobra.Command, _ []string) error {
		return runWithVolume(command.Context(), volume, func(client *kv.Client, device *disk.Device) error {
			growth, err := admin.Grow(command.Context(), client, device, diskSize)
			if err != nil {
				return err
			}
			return printResult(command, *isJSON, growth, printGrowth)
		})
	}
	return command
}

func printGrowth(output io.Writer, growth admin.Growth) error {
	_, err := fmt.Fprintf(output, "The capacity was %s and is now %s.\n", humanize.IBytes(growth.OldBytes), humanize.IBytes(growth.NewBytes))
	return err
}

func newMigrateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "migrate",
		Short: "Move an unmounted volume to another key store",
		Long: "Move an unmounted volume to another key store, such as from etcd to the bundled store.\n\n" +
			"It checks the source, copies it and checks the copy. From then on only the target can be mounted.\n" +
			"Both stores use the same TLS flags.",
		Args: cobra.NoArgs,
	}
	volume := addVolumeFlags(command)
	endpoints := command.Flags().StringSlice("to-endpoints", nil, "client `addresses` of the target store")
	name := command.Flags().String("to-volume", "", "`name` of the volume in the target store (default: that of --volume)")
	markFlagsRequired(command, "to-endpoints")

	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx := command.Context()
		tlsConfig, err := volume.tls.buildClientConfig()
		if err != nil {
			return err
		}
		return runWithDisk(ctx, volume, func(source *kv.Client, device *disk.Device) error {
			target, err := kv.Connect(ctx, kv.Config{Endpoints: *endpoints, Volume: cmp.Or(*name, volume.volume), TLS: tlsConfig})
			if err != nil {
				return err
			}
			defer target.Close()
			var progress phaseProgress
			err = admin.Migrate(ctx, source, target, device, progress.add)
			if progress.finish(); err == nil {
				fmt.Fprintln(command.OutOrStdout(), "Moved the volume. Mount it with the endpoints of the target store.")
			}
			return err
		})
	}
	return command
}

func newRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover",
		Short: "Prepare a volume for mounting after its key store was restored from a backup",
		Long: "Prepare a volume for mounting after its key store was restored from a backup.\n\n" +
			"Stop every node first. The command fences the members that the backup records, skips the incarnation\n" +
			"ids that were issued since, and runs fsck. With --checksums it names the files whose blocks were reused.",
		Args: cobra.NoArgs,
	}
	return runAsRecovery(command, func(ctx context.Context, config membership.Config, device *disk.Device, options fsck.Options) (fsck.Report, error) {
		if err := admin.RecoverVolume(ctx, config); err != nil {
			return fsck.Report{}, err
		}
		return fsck.Check(ctx, config.Client, device, options)
	})
}

// runAsRecovery makes command call recoverVolume with the means to fence members, and print its report.
func runAsRecovery(command *cobra.Command, recoverVolume func(context.Context, membership.Config, *disk.Device, fsck.Options) (fsck.Report, error)) *cobra.Command {
	volumeSettings, fenceSettings, isJSON := addVolumeFlags(command), addFenceFlags(command), addJSONFlag(command)
	var progress phaseProgress
	options := addCheckFlags(command, &progress)
	assumesFenced := command.Flags().Bool("assume-fenced", false, "the nodes of 0.4 or earlier that mounted after the backup are stopped or fenced")
	nodeName := command.Flags().String("node-name", "", "`name` by which the fence agent knows this host (default: the host name)")

	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx := command.Context()
		hostname, err := os.Hostname()
		if err != nil {
			return err
		}
		fenceConfig, err := fenceSettings.buildConfig(cmp.Or(*nodeName, hostname))
		if err != nil {
			return err
		}
		return runWithDisk(ctx, volumeSettings, func(client *kv.Client, device *disk.Device) error {
			record, err := volume.Load(ctx, client, device)
			if err != nil {
				return err
			}
			method, err := fence.New(fenceConfig, device, record.UUID)
			if err != nil {
				return err
			}
			config := membership.Config{Client: client, Fence: method, Disk: device, RecoveryDisk: device, AssumesFenced: *assumesFenced, Now: wait.GetBootTime}
			report, err := recoverVolume(ctx, config, device, *options)
			progress.finish()
			if err := errors.Join(err, method.Close()); err != nil {
				return err
			}
			return errors.Join(printResult(command, *isJSON, report, printFsckReport), report.Err())
		})
	}
	return command
}
