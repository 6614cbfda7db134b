package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/leasefs/leasefs/internal/admin"
	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/fsck"
	"github.com/leasefs/leasefs/internal/kv"
)

func init() {
	registerCommand(newFsckCommand)
	registerCommand(newScrubCommand)
}

func newFsckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "fsck",
		Short: "Check the consistency of a volume, which may be mounted",
		Long: "Check the consistency of a volume, which may be mounted and in use.\n\n" +
			"It checks entries against inodes, link counts, reachability, extent maps, and overlapping and leaked\n" +
			"space. The exit status is 1 if there is any violation.",
		Args: cobra.NoArgs,
	}
	volume, isJSON := addVolumeFlags(command), addJSONFlag(command)
	var progress phaseProgress
	options := addCheckFlags(command, &progress)
	repairs := command.Flags().Bool("repair", false, "repair a volume that has no members; what cannot be put back goes to /lost+found")
	buildFenceConfig := addAttachFlags(command)

	command.RunE = func(command *cobra.Command, _ []string) error {
		return runWithVolume(command.Context(), volume, func(client *kv.Client, device *disk.Device) error {
			var report fsck.Report
			var err error
			if !*repairs {
				report, err = fsck.Check(command.Context(), client, device, *options)
			} else if err = admin.CheckNotRestored(command.Context(), client, device); err == nil {
				report, err = repairVolume(command.Context(), client, device, buildFenceConfig, *options)
			}
			if progress.finish(); err != nil {
				return err
			}
			return errors.Join(printResult(command, *isJSON, report, printFsckReport), report.Err(), admin.CheckNotRestored(command.Context(), client, device))
		})
	}
	return command
}

// repairVolume needs valid fence flags only if the repair writes to the disk.
func repairVolume(ctx context.Context, client *kv.Client, device *disk.Device, buildFenceConfig func() (fence.Config, error), options fsck.Options) (fsck.Report, error) {
	superblock, err := device.ReadSuperblock()
	if err != nil {
		return fsck.Report{}, err
	}
	var methods []fence.Method
	options.GetFence = func() (fence.Method, string, error) {
		config, err := buildFenceConfig()
		if err != nil {
			return nil, "", err
		}
		method, err := fence.New(config, device, superblock.UUID)
		if err == nil {
			methods = append(methods, method)
		}
		return method, config.NodeName, err
	}
	report, err := fsck.Repair(ctx, client, device, options)
	for _, method := range methods {
		err = errors.Join(err, method.Close())
	}
	return report, err
}

func addCheckFlags(command *cobra.Command, progress *phaseProgress) *fsck.Options {
	options := &fsck.Options{Progress: progress.add}
	command.Flags().BoolVar(&options.Checksums, "checksums", false, "also read all file data and verify its checksums")
	return options
}

func printFindings(output io.Writer, findings fsck.Findings) {
	for _, violation := range findings.Violations {
		fmt.Fprintln(output, violation)
	}
	if findings.IsTruncated {
		fmt.Fprintln(output, "Further violations are not listed.")
	}
}

func describePendingWork(work fsck.PendingWork) string {
	return fmt.Sprintf("%d orphans, %d unmerged frees, %d unmerged allocations", work.PendingOrphans, work.UnmergedFrees, work.UnmergedAllocations)
}

func printFsckReport(output io.Writer, report fsck.Report) error {
	for _, violation := range report.Repaired {
		fmt.Fprintln(output, "repaired", violation)
	}
	printFindings(output, report.Findings)
	if report.SnapshotCount > 0 {
		fmt.Fprintf(output, "Snapshots: %s\n", describeSnapshotSpace(report.SnapshotCount, report.SnapshotBlocks*disk.BlockSize))
	}
	if report.UndecidedBlocks > 0 {
		fmt.Fprintf(output, "%d blocks were not checked for leaks, because their areas kept changing.\n", report.UndecidedBlocks)
	}
	_, err := fmt.Fprintf(output, "%d files, %d directories, %s referenced, %s verified\nPending: %s\n%d violations\n",
		report.FileCount, report.DirectoryCount, humanize.IBytes(report.ReferencedBlocks*disk.BlockSize),
		humanize.IBytes(report.VerifiedBytes), describePendingWork(report.PendingWork), len(report.Violations))
	return err
}

func newScrubCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "scrub",
		Short: "Verify all file data at a limited rate, and name each damaged file",
		Args:  cobra.NoArgs,
	}
	volume, isJSON := addVolumeFlags(command), addJSONFlag(command)
	var progress phaseProgress
	options := fsck.ScrubOptions{Progress: progress.add}
	addSizeFlag(command.Flags(), &options.BytesPerSecond, "read-rate", 100<<20, "bytes to read from the disk each second; 0 means no limit")

	command.RunE = func(command *cobra.Command, _ []string) error {
		return runWithVolume(command.Context(), volume, func(client *kv.Client, device *disk.Device) error {
			report, err := fsck.Scrub(command.Context(), client, device, options)
			if progress.finish(); err != nil {
				return err
			}
			return errors.Join(printResult(command, *isJSON, report, printScrubReport), report.Err(), admin.CheckNotRestored(command.Context(), client, device))
		})
	}
	return command
}

func printScrubReport(output io.Writer, report fsck.ScrubReport) error {
	printFindings(output, report.Findings)
	_, err := fmt.Fprintf(output, "%s verified, %d violations\n", humanize.IBytes(report.VerifiedBytes), len(report.Violations))
	return err
}
