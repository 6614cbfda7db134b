package main

import (
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/leasefs/leasefs/internal/embeddedetcd"
)

func init() { registerCommand(newEtcdCommand) }

func newEtcdCommand() *cobra.Command {
	var config embeddedetcd.Config
	command := &cobra.Command{
		Use:    "etcd",
		Short:  "Run one etcd member; 'leasefs up --store etcd' starts it",
		Hidden: true,
		Args:   cobra.NoArgs,
	}
	flags := command.Flags()
	flags.StringVar(&config.Name, "name", "", "`name` of this member")
	flags.StringVar(&config.DataDirectory, "data-dir", "", "`directory` for this member's data")
	flags.StringVar(&config.ClientAddress, "listen-client", "", "`address` for clients")
	flags.StringVar(&config.PeerAddress, "listen-peer", "", "`address` for other members")
	flags.StringSliceVar(&config.InitialCluster, "initial-cluster", nil, "all `members`, as name=address,...")
	addSizeFlag(flags, &config.QuotaBytes, "etcd-quota", 8<<30, "maximum size of the database")
	flags.UintVar(&config.MaxTxnOperations, "etcd-max-txn-ops", 16384, "maximum number of operations in a transaction")
	flags.BoolVar(&config.Join, "etcd-join", false, "start a member that was added to a running cluster")
	addOwnerOnlyFlag(flags, &config.OwnerOnly)
	markFlagsRequired(command, "name", "data-dir", "listen-client", "listen-peer", "initial-cluster")
	tls := addTLSFlags(command)
	command.MarkFlagsMutuallyExclusive(ownerOnlyFlagName, "tls-cert")
	monitoringConfig := addMonitoringFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		config.TLS = tls.info
		config.Monitoring = *monitoringConfig
		return embeddedetcd.Run(command.Context(), config)
	}
	return command
}

const ownerOnlyFlagName = "owner-only"

func addOwnerOnlyFlag(flags *pflag.FlagSet, ownerOnly *bool) {
	flags.BoolVar(ownerOnly, ownerOnlyFlagName, false, "admit only processes of this user and of root on this host, as 'leasefs up' does")
}
