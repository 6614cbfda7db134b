package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/leasefs/leasefs/internal/admin"
)

func init() { registerCommand(newStatusCommand) }

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show replicas, members, fences, space and file counts",
		Long: "Show replicas, members, fences, space and file counts.\n\n" +
			"Without a quorum it shows only the replicas, and the exit status is 1.",
		Args: cobra.NoArgs,
	}
	volume, isJSON := addVolumeFlags(command), addJSONFlag(command)
	countsFiles := command.Flags().Bool("count-files", true, "count files and directories, which scans the key of every directory")

	command.RunE = func(command *cobra.Command, _ []string) error {
		target, err := volume.resolve()
		if err != nil {
			return err
		}
		status, err := admin.ReadStatus(command.Context(), target.getStoreConfig(), *countsFiles)
		return errors.Join(printResult(command, *isJSON, status, printStatus), err)
	}
	return command
}

func newColumnWriter(output io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
}

func quoteIfSet(text string) string {
	if text == "" {
		return "-"
	}
	return strconv.Quote(text)
}

func printRetainers(table, notes io.Writer, retainers []admin.Retainer) {
	if len(retainers) == 0 {
		return
	}
	fmt.Fprintln(table, "\nFENCED NODE\tINCARNATION\tRETAINED SPACE\tOPEN FILES\tDELAYS DELETIONS")
	for _, retainer := range retainers {
		fmt.Fprintf(table, "%q\t%d\t%s\t%d\t%t\n", retainer.NodeName, retainer.Incarnation, humanize.IBytes(retainer.AreaBytes), retainer.PinCount, retainer.HasHorizon)
	}
	fmt.Fprintln(notes, "\nA fenced node keeps its space and open files until its process resumes, or is restarted on its host.\n"+
		"If that host has rebooted or is powered off, run: leasefs fence release NODE")
}

func printStatus(output io.Writer, status admin.Status) error {
	var notes strings.Builder
	table := newColumnWriter(output)
	fmt.Fprintln(table, "REPLICA\tSTATE\tTERM\tAPPLIED\tSIZE\tNAME\tVERSION\tERROR")
	for _, replica := range status.Replicas {
		endpoint := cmp.Or(replica.Endpoint, "-")
		if replica.Warning != "" {
			fmt.Fprintf(&notes, "\n%s %s.\n", endpoint, replica.Warning)
		}
		if replica.State == "waiting" {
			fmt.Fprintf(&notes, "\n%s does not vote: %s\n", endpoint, replica.Error)
			replica.Error = "see below"
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%d\t%s\t%s\t%s\t%s\n", endpoint, replica.State, replica.RaftTerm, replica.AppliedIndex,
			humanize.IBytes(uint64(replica.DatabaseBytes)), quoteIfSet(replica.Name), cmp.Or(replica.LeasefsVersion, "-"), quoteIfSet(replica.Error))
	}
	if volume := status.Volume; volume != nil {
		fmt.Fprintln(table, "\nNODE\tINCARNATION\tSTATE\tLEASE\tVERSION\tFENCE ERROR")
		for _, member := range volume.Members {
			fmt.Fprintf(table, "%q\t%d\t%s\t%x\t%s\t%s\n", member.NodeName, member.Incarnation, member.State, member.Lease,
				cmp.Or(member.LeasefsVersion, "-"), quoteIfSet(member.FenceError))
		}
		printRetainers(table, &notes, volume.Retainers)
		fmt.Fprintf(table, "\nVolume:\t%s, format version %d\n", volume.UUID, volume.FormatVersion)
		fmt.Fprintf(table, "Space:\t%s used of %s\n", humanize.IBytes(volume.UsedBytes), humanize.IBytes(volume.TotalBytes))
		if volume.PreallocatedBytes > 0 {
			fmt.Fprintf(table, "Preallocated:\t%s more\n", humanize.IBytes(volume.PreallocatedBytes))
		}
		if volume.RetainedBytes > 0 {
			fmt.Fprintf(table, "Retained:\t%s of that, for fenced nodes\n", humanize.IBytes(volume.RetainedBytes))
		}
		fmt.Fprintf(table, "Snapshots:\t%s\n", describeSnapshotSpace(volume.SnapshotCount, volume.SnapshotBytes))
		if volume.FileCount != nil {
			fmt.Fprintf(table, "Inodes:\t%d files, %d directories\n", *volume.FileCount, *volume.DirectoryCount)
		}
		fmt.Fprintf(table, "Pending:\t%s\n", describePendingWork(volume.PendingWork))
	}
	fmt.Fprint(table, notes.String())
	return table.Flush()
}
