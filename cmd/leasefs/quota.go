package main

import (
	"fmt"
	"io"
	"os/user"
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
	flags.String("user", "", "numeric `ID` of the user, or its name on this host")
	flags.String("group", "", "numeric `ID` of the group, or its name on this host")
	var requested meta.Limits
	addSizeFlag(flags, &requested.Bytes, "bytes", 0, "limit on the disk space of its files")
	// Int64Var would read a leading 0 as the prefix of an octal number.
	flags.Func("inodes", "limit on the `count` of its files, directories and other inodes", func(text string) (err error) {
		requested.Inodes, err = strconv.ParseInt(text, 10, 64)
		return err
	})
	command.MarkFlagsOneRequired("user", "group")
	command.MarkFlagsMutuallyExclusive("user", "group")
	command.MarkFlagsOneRequired("bytes", "inodes")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if requested.Inodes < 0 {
			return fmt.Errorf("--inodes is %d, expected a positive count, or 0 for no limit", requested.Inodes)
		}
		kind := meta.AccountUser
		if flags.Changed("group") {
			kind = meta.AccountGroup
		}
		account, err := parseAccount(kind, flags.Lookup(kind.String()).Value.String())
		if err != nil {
			return err
		}
		return runWithCurrentStore(command.Context(), volume, func(client *kv.Client) error {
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

func parseAccount(kind meta.AccountKind, name string) (meta.Account, error) {
	id, err := strconv.ParseUint(name, 10, 32)
	if err != nil {
		if id, err = strconv.ParseUint(lookUpAccountID(kind, name), 10, 32); err != nil {
			return meta.Account{}, fmt.Errorf("--%s is %q, expected a numeric ID or the name of a %s of this host", kind, name, kind)
		}
	}
	return meta.Account{Kind: kind, ID: uint32(id)}, nil
}

// lookUpAccountID returns "" for an unknown name.
func lookUpAccountID(kind meta.AccountKind, name string) string {
	if kind == meta.AccountGroup {
		if group, err := user.LookupGroup(name); err == nil {
			return group.Gid
		}
	} else if found, err := user.Lookup(name); err == nil {
		return found.Uid
	}
	return ""
}

func newQuotaListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the usage and limits of all users and groups, largest first", Args: cobra.NoArgs}
	volume, isJSON := addVolumeFlags(command), addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return runWithCurrentStore(command.Context(), volume, func(client *kv.Client) error {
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
