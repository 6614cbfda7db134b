package main

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/leasefs/leasefs/internal/monitoring"
	"github.com/leasefs/leasefs/internal/store"
	"github.com/leasefs/leasefs/internal/store/hugepage"
)

func init() { registerCommand(newStoreCommand) }

func newStoreCommand() *cobra.Command {
	command := &cobra.Command{Use: "store", Short: "Run and administer the bundled key store", Args: cobra.NoArgs}
	command.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
	command.AddCommand(newStoreServeCommand(), newStoreMemberCommand(), newStoreBackupCommand(), newStoreRestoreCommand(), newStoreBenchCommand())
	return command
}

func addInitialClusterFlag(command *cobra.Command) *[]string {
	return command.Flags().StringSlice("initial-cluster", nil, "peer addresses of all `members`, as name=host:port,...")
}

func parseInitialCluster(entries []string) (map[string]string, error) {
	members, addresses := map[string]string{}, map[string]bool{}
	for _, entry := range entries {
		name, address, _ := strings.Cut(strings.TrimSpace(entry), "=")
		if _, _, err := net.SplitHostPort(address); err != nil || name == "" {
			return nil, fmt.Errorf("--initial-cluster has the entry %q, expected name=host:port", entry)
		}
		if members[name] != "" || addresses[address] {
			return nil, fmt.Errorf("--initial-cluster repeats the name or the address of %q", entry)
		}
		members[name], addresses[address] = address, true
	}
	if len(members) == 0 {
		return nil, errors.New("--initial-cluster is empty")
	}
	return members, nil
}

func newStoreServeCommand() *cobra.Command {
	config := store.Config{Version: getVersion()}
	var cacheBytes, historyBytes, retainedLogBytes int64
	command := &cobra.Command{Use: "serve", Short: "Run one replica", Args: cobra.NoArgs}
	flags := command.Flags()
	flags.StringVar(&config.Name, "name", "", "`name` of this replica in --initial-cluster")
	flags.StringVar(&config.State.Directory, "data-dir", "", "`directory` for this replica's data")
	flags.StringVar(&config.ListenClient, "listen-client", "127.0.0.1:2379", "`address` to listen on for clients")
	flags.StringVar(&config.ListenPeer, "listen-peer", "", "`address` to listen on for replicas (default: this replica's entry in --initial-cluster)")
	flags.StringVar(&config.ClientAddress, "advertise-client", "", "`address` at which others reach --listen-client (default: the same)")
	initialCluster := addInitialClusterFlag(command)
	flags.IntVar(&config.MaxTxnRate, "max-txn-rate", 0, "delay write transactions beyond this `count` per second; 0 for no limit")
	flags.BoolVar(&config.AllowInsecure, "allow-insecure", false, "listen beyond loopback without TLS")
	addOwnerOnlyFlag(flags, &config.OwnerOnly)
	flags.BoolVar(&config.DistrustData, "distrust-data", false, "treat the data directory as outdated, and catch up before voting")
	flags.BoolVar(&config.TrustData, "trust-data", false, "after a reboot, do not wait for all other voters; only for a disk that was not rolled back to a snapshot")
	flags.StringVar(&config.RuntimeDirectory, "runtime-dir", fmt.Sprint("/dev/shm/leasefs-store-", os.Geteuid()), "`directory` on tmpfs for the number of the last log write, which reveals a rollback of the disk")
	flags.BoolVar(&config.AcceptDataLoss, "accept-data-loss", false, "recover although most replicas have lost their data")
	flags.DurationVar(&config.CheckpointInterval, "checkpoint-interval", 10*time.Second, "longest `time` between two checkpoints of the state")
	addSizeFlag(flags, &cacheBytes, "store-cache", 768<<20, "memory for cached records (one third) and disk blocks (two thirds)")
	addSizeFlag(flags, &historyBytes, "watch-history", 16<<20, "memory for past events")
	addSizeFlag(flags, &retainedLogBytes, "retained-log", 64<<20, "log kept in memory for a replica that is down, and up to 96 times that on disk; one that needs more gets a snapshot")
	applyPriority := addPriorityFlag(command)
	markFlagsRequired(command, "name", "data-dir", "initial-cluster")
	tls, monitoringConfig := addTLSFlags(command), addMonitoringFlags(command)
	command.PreRunE = func(*cobra.Command, []string) (err error) {
		if !flags.Changed("initial-cluster") || !flags.Changed("name") {
			return nil // Cobra reports the required flags next.
		}
		if config.MaxTxnRate < 0 || config.CheckpointInterval < time.Millisecond {
			return fmt.Errorf("--max-txn-rate is %d and --checkpoint-interval is %s, expected at least 0 and 1ms", config.MaxTxnRate, config.CheckpointInterval)
		}
		if config.InitialCluster, err = parseInitialCluster(*initialCluster); err != nil {
			return err
		}
		return config.Validate()
	}
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		config.ListenPeer = cmp.Or(config.ListenPeer, config.InitialCluster[config.Name])
		config.ClientAddress = cmp.Or(config.ClientAddress, replaceWildcardHost(config.ListenClient, config.InitialCluster[config.Name]))
		config.State.RecordCacheBytes, config.State.BlockCacheBytes = int(cacheBytes/3), cacheBytes*2/3
		config.State.HistoryBytes, config.RetainedLogBytes = int(historyBytes), int(retainedLogBytes)
		if config.ServerTLS, err = tls.buildServerConfig(); err != nil {
			return err
		}
		if config.DialTLS, err = tls.buildClientConfig(); err != nil {
			return err
		}
		applyPriority()
		store.RegisterGauges()
		stopMonitoring, err := monitoring.Start(*monitoringConfig, store.CheckHealth)
		if err != nil {
			return err
		}
		defer stopMonitoring()
		defer runtime.KeepAlive(tuneStoreRuntime(cacheBytes + historyBytes + retainedLogBytes))
		ctx := handleDaemonSignals(command.Context())
		go hugepage.CollapseHeap(ctx)
		return store.Serve(ctx, config)
	}
	return command
}

// replaceWildcardHost returns listenAddress, with the host of peerAddress if its own is a wildcard.
func replaceWildcardHost(listenAddress, peerAddress string) string {
	host, port, err := net.SplitHostPort(listenAddress)
	if err != nil || host != "" && !net.ParseIP(host).IsUnspecified() {
		return listenAddress
	}
	peerHost, _, _ := net.SplitHostPort(peerAddress)
	return net.JoinHostPort(peerHost, port)
}
