package main

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/leasefs/leasefs/internal/admin"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
)

func init() {
	registerCommand(newLostWritesCommand)
}

func newLostWritesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "lost-writes",
		Short: "List the files that lost buffered writes, or whose writer died",
		Long: "List the files that lost buffered writes, or whose writer died.\n\n" +
			"A rename or link of such a file fails with EIO. Remove the file, write it again with O_TRUNC, or keep it as it is\n" +
			"with 'leasefs lost-writes accept'. The command reads every inode from the key store, and needs no mount.\n" +
			"It first waits for the fences of dead nodes, and exits with 1 if one is missing.",
		Args: cobra.NoArgs,
	}
	volume, isJSON := addVolumeFlags(command), addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return runWithCurrentStore(command.Context(), volume, func(client *kv.Client) error {
			// The list is printed also if it may be incomplete.
			fenceErr := membership.WaitForFences(command.Context(), client)
			files, err := admin.ListIncompleteFiles(command.Context(), client)
			if err != nil {
				return err
			}
			if fenceErr != nil {
				fenceErr = fmt.Errorf("the list may be incomplete: %w", fenceErr)
			}
			return errors.Join(printResult(command, *isJSON, files, printIncompleteFiles), fenceErr)
		})
	}
	command.AddCommand(&cobra.Command{
		Use:   "accept PATH...",
		Short: "Keep files as they are, and allow their rename and link again",
		Long:  "Keep files as they are, and allow their rename and link again.\n\nEach PATH is in a mount of this host, and needs write permission.",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, paths []string) (err error) {
			for _, path := range paths {
				err = errors.Join(err, admin.AcceptIncompleteFile(path))
			}
			return err
		},
	})
	return command
}

func printIncompleteFiles(output io.Writer, files []admin.IncompleteFile) error {
	table := newColumnWriter(output)
	fmt.Fprintln(table, "CAUSE\tINCARNATION\tUID\tSIZE\tMODIFIED\tPATH")
	for _, file := range files {
		for _, path := range file.Paths {
			fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%s\t%q\n", file.Cause, file.Incarnation, file.UID, file.Size, file.ModifyTime.Format(time.RFC3339), path)
		}
	}
	return table.Flush()
}
