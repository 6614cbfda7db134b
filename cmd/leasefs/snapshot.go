package main

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/leasefs/leasefs/internal/admin"
	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/fsck"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/snapshot"
	"github.com/leasefs/leasefs/internal/snapshot/storeimage"
)

func init() { registerCommand(newSnapshotCommand) }

func newSnapshotCommand() *cobra.Command {
	command := &cobra.Command{Use: "snapshot", Short: "Create, list, delete and restore snapshots of a volume", Args: cobra.NoArgs}
	command.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
	command.AddCommand(newSnapshotCreateCommand(), newSnapshotListCommand(), newSnapshotDeleteCommand(), newSnapshotPruneCommand(), newSnapshotRestoreCommand())
	return command
}

func newSnapshotCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create NAME",
		Short: "Take a snapshot of a volume, which may be in use",
		Long: "Take a snapshot of a volume, which may be in use. Read it with 'leasefs mount MOUNTPOINT --snapshot NAME'.\n\n" +
			"The command needs room for a copy of the key store in $TMPDIR, or else in /var/tmp.",
		Args: cobra.ExactArgs(1),
	}
	volume, isJSON := addVolumeFlags(command), addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		ctx := command.Context()
		target, err := volume.resolve()
		if err != nil {
			return err
		}
		return runWithCurrentStore(ctx, volume, func(client *kv.Client) error {
			record, err := snapshot.Create(ctx, client, arguments[0], func(reportStart func() error) (snapshot.Image, error) {
				return storeimage.Download(ctx, target.getStoreConfig(), reportStart)
			})
			if err != nil {
				return err
			}
			return printResult(command, *isJSON, record, func(output io.Writer, record meta.Snapshot) error {
				return printSnapshots(output, []meta.Snapshot{record})
			})
		})
	}
	return command
}

func newSnapshotListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the snapshots, oldest first", Args: cobra.NoArgs}
	volume, isJSON := addVolumeFlags(command), addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return runWithCurrentStore(command.Context(), volume, func(client *kv.Client) error {
			records, err := snapshot.List(command.Context(), client)
			if err != nil {
				return err
			}
			return printResult(command, *isJSON, records, printSnapshots)
		})
	}
	return command
}

func printSnapshots(output io.Writer, records []meta.Snapshot) error {
	table := newColumnWriter(output)
	fmt.Fprintln(table, "NAME\tCREATED\tINODES\tDATA\tMETADATA")
	for _, record := range records {
		totals := "(being created)"
		if record.IsComplete {
			totals = fmt.Sprintf("%d\t%s\t%s", record.InodeCount, humanize.IBytes(record.ReferencedBytes), humanize.IBytes(record.MetadataBytes))
		}
		fmt.Fprintf(table, "%s\t%s\t%s\n", record.Name, record.CreatedAt.Format(time.RFC3339), totals)
	}
	return table.Flush()
}

func describeSnapshotSpace(snapshotCount int, heldBytes uint64) string {
	return fmt.Sprintf("%d, holding %s that no current file uses", snapshotCount, humanize.IBytes(heldBytes))
}

func newSnapshotDeleteCommand() *cobra.Command {
	command := &cobra.Command{Use: "delete NAME", Short: "Delete a snapshot, and free the space that only it holds", Args: cobra.ExactArgs(1)}
	volume := addVolumeFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return runWithCurrentStore(command.Context(), volume, func(client *kv.Client) error { return snapshot.Delete(command.Context(), client, arguments[0]) })
	}
	return command
}

func newSnapshotPruneCommand() *cobra.Command {
	command := &cobra.Command{Use: "prune PREFIX", Short: "Delete the oldest snapshots whose names start with a prefix", Args: cobra.ExactArgs(1)}
	volume := addVolumeFlags(command)
	keptCount := command.Flags().Uint16("keep", 0, "`number` of those snapshots to keep")
	markFlagsRequired(command, "keep")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return runWithCurrentStore(command.Context(), volume, func(client *kv.Client) error {
			names, err := snapshot.Prune(command.Context(), client, arguments[0], int(*keptCount))
			if len(names) > 0 {
				fmt.Fprintf(command.OutOrStdout(), "Deleted %s.\n", strings.Join(names, ", "))
			}
			return err
		})
	}
	return command
}

func newSnapshotRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore NAME",
		Short: "Return an unmounted volume to a snapshot",
		Long: "Return an unmounted volume to a snapshot, and run fsck.\n\n" +
			"Stop every node first. All later changes are discarded, but all snapshots are kept, so take one first to\n" +
			"be able to undo this. After an interruption, run the command again. It includes 'leasefs recover'.",
		Args: cobra.ExactArgs(1),
	}
	return runAsRecovery(command, func(ctx context.Context, config membership.Config, device *disk.Device, options fsck.Options) (fsck.Report, error) {
		return admin.RestoreSnapshot(ctx, config, device, command.Flags().Arg(0), options)
	})
}
