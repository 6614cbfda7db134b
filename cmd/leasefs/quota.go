package main

import (
	"fmt"
	"io"
	"strconv"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/quota"
)

func init() {
	registerCommand(newQuotaCommand)
}

func newQuotaCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "quota", Short: "Show and limit the bytes and inodes of users and groups", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newQuotaSetCommand(), newQuotaListCommand())
	return command
}

func newQuotaSetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set (--user ID | --group ID) [--bytes SIZE] [--inodes COUNT]",
		Short: "Set the limits of a user or group",
		Long: "Set the limits of a user or group.\n\n" +
			"A limit that is not given stays as it is, and 0 removes one. Writes and creates beyond a limit fail with EDQUOT.",
		Args: cobra.NoArgs,
	}
	volume, flags := addVolumeFlags(command), command.Flags()
	userID, groupID := flags.Uint32("user", 0, "numeric `ID` of the user"), flags.Uint32("group", 0, "numeric `ID` of the group")
	var requested meta.Limits
	addSizeFlag(flags, &requested.Bytes, "bytes", 0, "limit on the disk space of its files")
	flags.Int64Var(&requested.Inodes, "inodes", 0, "limit on the `count` of its files, directories and other inodes")
	command.MarkFlagsOneRequired("user", "group")
	command.MarkFlagsMutuallyExclusive("user", "group")
	command.MarkFlagsOneRequired("bytes", "inodes")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if requested.Inodes < 0 {
			return fmt.Errorf("--inodes is %d, expected a positive count, or 0 for no limit", requested.Inodes)
		}
		account := meta.Account{Kind: meta.AccountUser, ID: *userID}
		if flags.Changed("group") {
			account = meta.Account{Kind: meta.AccountGroup, ID: *groupID}
		}
		return runWithStore(command.Context(), volume, func(client *kv.Client) error {
			return quota.SetLimits(command.Context(), client, account, func(limits *meta.Limits) {
				if flags.Changed("bytes") {
					limits.Bytes = requested.Bytes
				}
				if flags.Changed("inodes") {
					limits.Inodes = requested.Inodes
				}
			})
		})
	}
	return command
}

func newQuotaListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the usage and limits of all users and groups, largest first", Args: cobra.NoArgs}
	volume, isJSON := addVolumeFlags(command), addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return runWithStore(command.Context(), volume, func(client *kv.Client) error {
			report, err := quota.ReadReport(command.Context(), client)
			if err != nil {
				return err
			}
			return printResult(command, *isJSON, report, printQuotaReport)
		})
	}
	return command
}

func printQuotaReport(output io.Writer, report quota.Report) error {
	table := newColumnWriter(output)
	fmt.Fprintln(table, "KIND\tID\tBYTES\tBYTE LIMIT\tINODES\tINODE LIMIT\tUNLINKED")
	printAccountRows(table, meta.AccountUser, report.Users)
	printAccountRows(table, meta.AccountGroup, report.Groups)
	if !report.IsComplete {
		fmt.Fprintln(table, "The usage is incomplete. While the volume is mounted, a node counts its existing files.")
	}
	return table.Flush()
}

func printAccountRows(table io.Writer, kind meta.AccountKind, rows []quota.AccountReport) {
	formatBytes := func(count int64) string { return humanize.IBytes(uint64(max(count, 0))) }
	for _, row := range rows {
		byteLimit, inodeLimit := "-", "-"
		if row.ByteLimit != 0 {
			byteLimit = formatBytes(row.ByteLimit)
		}
		if row.InodeLimit != 0 {
			inodeLimit = strconv.FormatInt(row.InodeLimit, 10)
		}
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%d\t%s\t%s\n", kind, row.ID, formatBytes(row.Bytes), byteLimit, row.Inodes, inodeLimit, formatBytes(row.UnlinkedBytes))
	}
}
