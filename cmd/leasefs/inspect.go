package main

import (
	"context"
	"fmt"
	"io"
	"math"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/leasefs/leasefs/internal/admin"
	"github.com/leasefs/leasefs/internal/kv"
)

func init() {
	registerCommand(func() *cobra.Command {
		return newInspectCommand("locks", "Show which nodes and processes hold or wait for locks on a file", admin.ReadLocks, printLocks)
	})
	registerCommand(func() *cobra.Command {
		return newInspectCommand("info", "Show the published attributes and the extents of a file", admin.ReadFileInfo, printFileInfo)
	})
}

func newInspectCommand[Result any](
	name, short string, read func(context.Context, *kv.Client, string) (Result, error), printText func(io.Writer, Result) error,
) *cobra.Command {
	command := &cobra.Command{
		Use:   name + " PATH",
		Short: short,
		Long: short + ".\n\n" +
			"PATH is in a mount of this host, or starts at the root of the volume. Symbolic links are not followed.\n" +
			"The command reads only the key store, so it also works while the mount is blocked.",
		Args: cobra.ExactArgs(1),
	}
	volume, isJSON := addVolumeFlags(command), addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		volumePath, err := admin.GetVolumePath(arguments[0])
		if err != nil {
			return err
		}
		return runWithStore(command.Context(), volume, func(client *kv.Client) error {
			result, err := read(command.Context(), client, volumePath)
			if err != nil {
				return err
			}
			return printResult(command, *isJSON, result, printText)
		})
	}
	return command
}

func printLocks(output io.Writer, locks *admin.FileLocks) error {
	fmt.Fprintf(output, "%q, inode %d: %d locks and waiters\n", locks.Path, locks.Inode, len(locks.Locks))
	if locks.IsSharedAppend {
		fmt.Fprintln(output, "The file is in shared append mode, so appenders take no inode lock.")
	}
	table := newColumnWriter(output)
	for index, lock := range locks.Locks {
		if index == 0 {
			fmt.Fprintln(table, "LOCK\tSTATE\tNODE\tINCARNATION\tNODE STATE\tPID\tBYTES")
		}
		state, process, byteRange := "held", "-", "-"
		if lock.IsWaiting {
			state = "waiting"
		} else if lock.IsRecalled {
			state = "recalled"
		}
		if lock.PID != 0 {
			process = strconv.FormatUint(uint64(lock.PID), 10)
		}
		if lock.Kind == "fcntl" && lock.End >= math.MaxInt64 {
			byteRange = fmt.Sprintf("%d-EOF", lock.Start)
		} else if lock.Kind == "fcntl" {
			byteRange = fmt.Sprintf("%d-%d", lock.Start, lock.End)
		}
		fmt.Fprintf(table, "%s %s\t%s\t%q\t%d\t%s\t%s\t%s\n",
			lock.Kind, lock.Mode, state, lock.Holder.NodeName, lock.Holder.Incarnation, lock.Holder.State, process, byteRange)
	}
	return table.Flush()
}

func printFileInfo(output io.Writer, info *admin.FileInfo) error {
	table := newColumnWriter(output)
	fmt.Fprintf(table, "Path:\t%q\nInode:\t%d at revision %d\n", info.Path, info.Inode, info.Revision)
	fmt.Fprintf(table, "Type:\t%s, mode %s, uid %d, gid %d, %d links\n", info.Type, info.Mode, info.UID, info.GID, info.Links)
	fmt.Fprintf(table, "Size:\t%d bytes, %d stored, %d uncompacted appends\n", info.Size, info.StoredBytes, info.UncompactedAppends)
	fmt.Fprintf(table, "Modified:\t%s\n", info.ModifyTime.Format(time.RFC3339Nano))
	if info.Target != "" {
		fmt.Fprintf(table, "Target:\t%q\n", info.Target)
	}
	if len(info.XattrNames) > 0 {
		fmt.Fprintf(table, "Xattrs:\t%q\n", info.XattrNames)
	}
	for index, extent := range info.Extents {
		if index == 0 {
			fmt.Fprintln(table, "\nOFFSET\tLENGTH\tDISK OFFSET")
		}
		fmt.Fprintf(table, "%d\t%d\t%d\n", extent.Offset, extent.Length, extent.DiskOffset)
	}
	return table.Flush()
}
