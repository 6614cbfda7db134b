package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/leasefs/leasefs/internal/snapshot/storeimage"
	"github.com/leasefs/leasefs/internal/store"
)

const memberChangeTimeout = 15 * time.Second

// runOnStoreLeader makes command call run with a connection to the store's leader.
func runOnStoreLeader(command *cobra.Command, run func(connection *grpc.ClientConn, arguments []string) error) *cobra.Command {
	volume := addVolumeFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		target, err := volume.resolve()
		if err != nil {
			return err
		}
		address, err := store.FindLeader(command.Context(), target.Endpoints, target.TLS)
		if err != nil {
			return err
		}
		connection, err := store.Dial(address, target.TLS)
		if err != nil {
			return err
		}
		return errors.Join(run(connection, arguments), connection.Close())
	}
	return command
}

func newStoreMemberCommand() *cobra.Command {
	command := &cobra.Command{Use: "member", Short: "List, add and remove replicas", Args: cobra.NoArgs}
	command.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
	// Each subcommand prints the member list after its change.
	addSubcommand := func(use, short string, argumentCount int, change func(context.Context, pb.ClusterClient, []string) error) {
		subcommand := &cobra.Command{Use: use, Short: short, Args: cobra.ExactArgs(argumentCount)}
		asJSON := addJSONFlag(subcommand)
		command.AddCommand(runOnStoreLeader(subcommand, func(connection *grpc.ClientConn, arguments []string) error {
			ctx, cancel := context.WithTimeout(subcommand.Context(), memberChangeTimeout)
			defer cancel()
			client := pb.NewClusterClient(connection)
			if err := change(ctx, client, arguments); err != nil {
				return err
			}
			list, err := client.MemberList(ctx, &pb.MemberListRequest{})
			if err != nil {
				return err
			}
			if *asJSON {
				return writeJSON(subcommand.OutOrStdout(), list.Members)
			}
			table := tabwriter.NewWriter(subcommand.OutOrStdout(), 0, 0, 2, ' ', 0)
			fmt.Fprintln(table, "ID\tNAME\tVOTER\tPEER\tCLIENT")
			for _, member := range list.Members {
				fmt.Fprintf(table, "%x\t%q\t%t\t%s\t%s\n", member.ID, member.Name, !member.IsLearner, strings.Join(member.PeerURLs, ","), strings.Join(member.ClientURLs, ","))
			}
			return table.Flush()
		}))
	}
	addSubcommand("list", "List the replicas", 0, func(context.Context, pb.ClusterClient, []string) error { return nil })
	addSubcommand("add PEER_ADDRESS", "Add a replica, which votes once it has been started and has caught up", 1, func(ctx context.Context, client pb.ClusterClient, arguments []string) error {
		_, err := client.MemberAdd(ctx, &pb.MemberAddRequest{PeerURLs: []string{"http://" + arguments[0]}})
		return err
	})
	addSubcommand("remove NAME_OR_ID", "Remove a replica", 1, removeStoreMember)
	return command
}

func removeStoreMember(ctx context.Context, client pb.ClusterClient, arguments []string) error {
	list, err := client.MemberList(ctx, &pb.MemberListRequest{Linearizable: true})
	if err != nil {
		return err
	}
	var ids []uint64
	for _, member := range list.Members {
		if member.Name == arguments[0] || strconv.FormatUint(member.ID, 16) == arguments[0] {
			ids = append(ids, member.ID)
		}
	}
	if len(ids) != 1 {
		return fmt.Errorf("%d members have the name or ID %q, expected 1 (see 'leasefs store member list')", len(ids), arguments[0])
	}
	_, err = client.MemberRemove(ctx, &pb.MemberRemoveRequest{ID: ids[0]})
	return err
}

func newStoreBackupCommand() *cobra.Command {
	command := &cobra.Command{Use: "backup FILE", Short: "Save a consistent backup of a running store", Args: cobra.ExactArgs(1)}
	volume := addVolumeFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		target, err := volume.resolve()
		if err != nil {
			return err
		}
		return store.SaveBackup(command.Context(), target.Endpoints, target.TLS, arguments[0], func(backup *os.File) error {
			return storeimage.CheckReplacement(arguments[0], backup)
		})
	}
	return command
}

func newStoreRestoreCommand() *cobra.Command {
	command := &cobra.Command{Use: "restore FILE", Short: "Fill an empty data directory from a backup, as a replica of a new cluster", Args: cobra.ExactArgs(1)}
	directory := command.Flags().String("data-dir", "", "empty `directory` for the replica's data")
	initialCluster := addInitialClusterFlag(command)
	markFlagsRequired(command, "data-dir", "initial-cluster")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		members, err := parseInitialCluster(*initialCluster)
		if err != nil {
			return err
		}
		revision, err := store.RestoreBackup(arguments[0], *directory, members)
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "Restored revision %d. Start all replicas, then run 'leasefs recover --checksums' before mounting.\n", revision)
		}
		return err
	}
	return command
}
