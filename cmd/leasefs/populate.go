package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"github.com/leasefs/leasefs/internal/admin/headless"
	"github.com/leasefs/leasefs/internal/admin/populate"
	"github.com/leasefs/leasefs/internal/disk"
)

const maxPopulatedFileSize = 1 << 20

type populateResult struct {
	FileCount int64   `json:"file_count"`
	Seconds   float64 `json:"seconds"`
}

func newBenchPopulateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "populate",
		Short: "Fill a volume with empty or tiny files, 1,000 in each directory",
		Long: "Fill a volume with empty or tiny files, 1,000 in each directory.\n\n" +
			"This process joins the volume as several members and calls the file system without FUSE. With a\n" +
			"fence that identifies a whole host, use --incarnations 1 on a host without a mount.",
		Args: cobra.NoArgs,
	}
	volume, fenceSettings, isJSON := addVolumeFlags(command), addFenceFlags(command), addJSONFlag(command)
	var progress phaseProgress
	options := populate.Options{Progress: func(fileCount int) { progress.add("files", fileCount) }}
	flags := command.Flags()
	flags.StringVar(&options.Name, "directory-name", "populated", "`name` of the directory to create in the root of the volume")
	flags.Int64Var(&options.FileCount, "files", 1_000_000, "number of files")
	flags.Int64Var(&options.DataInterval, "data-interval", 0, "give one file in this many content; 0 leaves all files empty")
	addSizeFlag(flags, &options.FileSize, "file-size", 1<<10, "size of a file with content")
	flags.IntVar(&options.WorkersPerNode, "workers", 400, "concurrent creates in each incarnation")
	nodeCount := flags.Int("incarnations", 8, "number of members to join as")
	hostName, _ := os.Hostname() // Only a fence agent needs the name, and it rejects an empty one.
	nodeName := flags.String("node-name", hostName, "`name` of this node")

	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if min(options.FileCount, int64(options.WorkersPerNode), int64(*nodeCount)) < 1 || options.DataInterval < 0 || options.FileSize > maxPopulatedFileSize {
			return errors.New("expected positive --files, --workers and --incarnations, a --data-interval of at least 0, and a --file-size of at most 1MiB")
		}
		target, err := volume.resolveWithDisk()
		if err != nil {
			return err
		}
		fenceConfig, err := fenceSettings.buildConfig(*nodeName)
		if err != nil {
			return err
		}
		device, err := disk.Open(target.Disk)
		if err != nil {
			return err
		}
		defer device.Close()
		debug.SetGCPercent(400)
		nodes := make([]*headless.Node, *nodeCount)
		for index := range nodes {
			if nodes[index], err = headless.Join(command.Context(), target.getStoreConfig(), device, fenceConfig); err != nil {
				return err
			}
			defer func() { err = errors.Join(err, nodes[index].Leave()) }()
		}
		start := time.Now()
		err = populate.Run(command.Context(), nodes, options)
		if progress.finish(); err != nil {
			return err
		}
		return printResult(command, *isJSON, populateResult{options.FileCount, time.Since(start).Seconds()}, printPopulateResult)
	}
	return command
}

func printPopulateResult(output io.Writer, result populateResult) error {
	_, err := fmt.Fprintf(output, "Created %d files in %.1f s, %.0f files/s.\n", result.FileCount, result.Seconds, float64(result.FileCount)/result.Seconds)
	return err
}
