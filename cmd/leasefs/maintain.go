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
		Short: "Move an unmounted volume to another key store, or verify its unlabeled stripes",
		Long: "Move an unmounted volume to another key store, such as from etcd to the bundled store.\n\n" +
			"It checks the source, copies it and checks the copy. From then on only the target can be mounted.\n" +
			"Both stores use the same TLS flags.\n\n" +
			"With --stripes it instead verifies the count and order of the disk's stripes from the file data.",
		Args: cobra.NoArgs,
	}
	volume := addVolumeFlags(command)
	endpoints := command.Flags().StringSlice("to-endpoints", nil, "client `addresses` of the target store")
	name := command.Flags().String("to-volume", "", "`name` of the volume in the target store (default: that of --volume)")
	verifiesStripes := command.Flags().Bool("stripes", false, "verify the stripes of a disk without labels, and store the result")
	acceptsDataLoss := command.Flags().Bool("accept-data-loss", false, "with --stripes: the stripes that fail are the right ones, and are damaged")

	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx := command.Context()
		switch {
		case *verifiesStripes == (len(*endpoints) > 0):
			return errors.New("expected either --to-endpoints or --stripes")
		case *verifiesStripes:
			return runWithDisk(ctx, volume, func(client *kv.Client, device *disk.Device) error {
				return verifyStripes(command, client, device, *acceptsDataLoss)
			})
		case *acceptsDataLoss:
			return errors.New("--accept-data-loss requires --stripes")
		}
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

func verifyStripes(command *cobra.Command, client *kv.Client, device *disk.Device, acceptsDataLoss bool) error {
	layout, err := volume.VerifyStripes(command.Context(), client, device, acceptsDataLoss)
	if err != nil {
		return err
	} else if len(layout.AcceptedStripes) > 0 {
		_, err = fmt.Fprintf(command.OutOrStdout(), "Accepted the damage of stripes %v. 'leasefs scrub' names the damaged files.\n", layout.AcceptedStripes)
		return err
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "The file data fits these %d stripes.\n", device.CountStripes())
	return err
}

func newRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover",
		Short: "Prepare a volume for mounting after its key store was restored from a backup",
		Long: "Prepare a volume for mounting after its key store was restored from a backup.\n\n" +
			"Stop every node first. The command fences the members that the backup records, skips the incarnation\n" +
			"ids that were issued since, and runs fsck. With --checksums it names the files whose blocks were reused.\n\n" +
			"The checksums of 0.4 or earlier cannot exclude such a reuse. Unless the disk proves that nothing was written since\n" +
			"the backup, data that those releases wrote is named too, and fails reads until a run with --accept-data-loss.",
		Args: cobra.NoArgs,
	}
	acceptsDataLoss := command.Flags().Bool("accept-data-loss", false, "make the data of 0.4 or earlier readable, although its checksums cannot exclude a reuse of its blocks")
	return runAsRecovery(command, func(ctx context.Context, config membership.Config, device *disk.Device, options fsck.Options) (fsck.Report, error) {
		err := admin.RecoverVolume(ctx, config)
		if err == nil && *acceptsDataLoss {
			err = admin.AcceptReusedBlocks(ctx, config.Client)
		}
		if err != nil {
			return fsck.Report{}, err
		}
		return fsck.Check(ctx, config.Client, device, options)
	})
}

// addAttachFlags adds the flags of a command that may attach to the disk without a mount.
func addAttachFlags(command *cobra.Command) (buildFenceConfig func() (fence.Config, error)) {
	fenceSettings := addFenceFlags(command)
	nodeName := command.Flags().String("node-name", "", "`name` by which the fence agent knows this host (default: the host name)")
	return func() (fence.Config, error) {
		hostname, err := os.Hostname()
		if err != nil {
			return fence.Config{}, err
		}
		return fenceSettings.buildConfig(cmp.Or(*nodeName, hostname))
	}
}

// runAsRecovery makes command call recoverVolume with the means to fence members, and print its report.
func runAsRecovery(command *cobra.Command, recoverVolume func(context.Context, membership.Config, *disk.Device, fsck.Options) (fsck.Report, error)) *cobra.Command {
	volumeSettings, buildFenceConfig, isJSON := addVolumeFlags(command), addAttachFlags(command), addJSONFlag(command)
	var progress phaseProgress
	options := addCheckFlags(command, &progress)
	assumesFenced := command.Flags().Bool("assume-fenced", false, "every node of 0.4 or earlier is stopped")

	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx := command.Context()
		fenceConfig, err := buildFenceConfig()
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
			options.GetFence = func() (fence.Method, string, error) { return method, fenceConfig.NodeName, nil }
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
