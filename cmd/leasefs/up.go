package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"al.essio.dev/pkg/shellescape"
	"github.com/spf13/cobra"

	"github.com/leasefs/leasefs/internal/localcluster"
)

func init() {
	registerCommand(newUpCommand)
	registerCommand(newDownCommand)
}

func newUpCommand() *cobra.Command {
	var options localcluster.Options
	var detach, stopsAtEndOfInput bool
	var owner localcluster.Owner
	command := &cobra.Command{
		Use:   "up --dir DIR",
		Short: "Run a whole cluster on this machine",
		Long: "Run a key store and several nodes as separate processes over one disk file, with mounts at DIR/mnt/0 and so on.\n" +
			"On an existing DIR, keep the data and settings and start only the missing processes.\n" +
			"Nodes need root, so for any other user it starts them through sudo. That user owns the new volume's root.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if command.Flags().Changed(ownerFlagName) {
				options.Owner = &owner
			}
			if stopsAtEndOfInput {
				command.SetContext(cancelAtEndOfInput(command.Context()))
			}
			return runUp(command, options, detach)
		},
	}
	addDirFlag(command, &options.Directory)
	markFlagsRequired(command, dirFlagName)
	flags, settings := command.Flags(), &options.Settings
	flags.IntVar(&settings.NodeCount, "nodes", 3, "number of nodes, each with its own mount")
	flags.IntVar(&settings.ReplicaCount, "replicas", 3, "number of key store replicas")
	addSizeFlag(flags, &settings.DiskSize, "disk-size", 16<<30, "size of the disk file")
	flags.BoolVar(&settings.Preallocate, "preallocate", false, "write the whole disk file once, which makes synchronous writes faster")
	flags.StringVar(&settings.Store, "store", localcluster.DefaultStore, "key `store`: etcd or builtin")
	flags.IntVar(&settings.MaxTxnRate, "max-txn-rate", 0, "limit of the built-in store in transactions per second; 0 for none")
	flags.BoolVar(&settings.StoreOnly, "store-only", false, "run only the key store, without a disk, a volume or nodes")
	flags.BoolVar(&detach, "detach", false, "return when all mounts serve, and leave the cluster running")
	flags.Var(&owner, ownerFlagName, "user who owns the cluster and runs its replicas")
	flags.BoolVar(&stopsAtEndOfInput, endOfInputFlagName, false, "treat the end of the standard input as Ctrl-C")
	flags.Lookup(ownerFlagName).Hidden, flags.Lookup(endOfInputFlagName).Hidden = true, true
	return command
}

func runUp(command *cobra.Command, options localcluster.Options, detach bool) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	options.Executable = findInvokedPath(executable)
	// The processes inherit the environment, and read the configuration file only if one was named.
	flags := command.Flags()
	configPath := os.Getenv("LEASEFS_CONFIG")
	if flags.Changed(configFlagName) {
		configPath = flags.Lookup(configFlagName).Value.String()
	}
	options.CommonArguments = []string{"--config=" + configPath}
	for _, name := range []string{"log-level", "log-format"} {
		options.CommonArguments = append(options.CommonArguments, "--"+name+"="+flags.Lookup(name).Value.String())
	}

	ctx := command.Context()
	if !signal.Ignored(syscall.SIGHUP) {
		var stop context.CancelFunc
		ctx, stop = signal.NotifyContext(ctx, syscall.SIGHUP)
		defer stop()
	}
	if needsSudo(options.Directory, options.Settings.NodeCount > 0 && !options.Settings.StoreOnly) {
		if err := os.MkdirAll(options.Directory, 0o755); err != nil {
			return err
		}
		return repeatWithSudo(ctx, fmt.Sprintf("--%s=%d:%d", ownerFlagName, os.Geteuid(), os.Getegid()), "--"+endOfInputFlagName)
	}
	state, err := localcluster.Up(ctx, options)
	if err != nil {
		return err
	}
	warnOfIgnoredSettings(command, options.Settings, state.Settings)
	printCluster(command.OutOrStdout(), state, detach)
	if detach {
		return nil
	}
	for {
		select {
		case <-ctx.Done():
			return localcluster.Down(context.WithoutCancel(ctx), options.Directory, localcluster.DefaultShutdownTimeout)
		case <-time.After(250 * time.Millisecond):
			state, err := localcluster.ReadState(options.Directory)
			if errors.Is(err, localcluster.ErrNoCluster) || err == nil && !state.IsRunning() {
				return nil
			}
		}
	}
}

func warnOfIgnoredSettings(command *cobra.Command, requested, actual localcluster.Settings) {
	for name, differs := range map[string]bool{
		"nodes":        requested.NodeCount != actual.NodeCount,
		"replicas":     requested.ReplicaCount != actual.ReplicaCount,
		"disk-size":    requested.DiskSize != actual.DiskSize,
		"preallocate":  requested.Preallocate != actual.Preallocate,
		"store":        requested.Store != actual.Store,
		"store-only":   requested.StoreOnly != actual.StoreOnly,
		"max-txn-rate": requested.MaxTxnRate != actual.MaxTxnRate,
	} {
		if differs && command.Flags().Changed(name) {
			slog.Warn("an existing cluster keeps its settings", "ignored_flag", "--"+name)
		}
	}
}

func printCluster(output io.Writer, state *localcluster.State, detached bool) {
	fmt.Fprintf(output, "Key store: %s, %d replicas\n", state.Settings.Store, len(state.Replicas))
	if mounts := state.ListMounts(); len(mounts) > 0 {
		fmt.Fprintln(output, "Mounts:")
		for _, mount := range mounts {
			fmt.Fprintf(output, "  %s\n", shellescape.Quote(mount))
		}
		fmt.Fprintf(output, "Try:\n  echo hello > %s\n  cat %s\n",
			shellescape.Quote(filepath.Join(mounts[0], "hello")), shellescape.Quote(filepath.Join(mounts[1%len(mounts)], "hello")))
	}
	if detached {
		fmt.Fprintf(output, "To stop the cluster: leasefs down --dir %s\n", shellescape.Quote(filepath.Dir(state.Disk)))
	} else {
		fmt.Fprintln(output, "Press Ctrl-C to stop the cluster. The data stays.")
	}
}

func newDownCommand() *cobra.Command {
	var directory string
	var shutdownTimeout time.Duration
	command := &cobra.Command{
		Use:   "down --dir DIR",
		Short: "Stop a local cluster and keep its data",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if needsSudo(directory, false) {
				return repeatWithSudo(command.Context())
			}
			return localcluster.Down(command.Context(), directory, shutdownTimeout)
		},
	}
	addDirFlag(command, &directory)
	markFlagsRequired(command, dirFlagName)
	command.Flags().DurationVar(&shutdownTimeout, "shutdown-timeout", localcluster.DefaultShutdownTimeout, "time from SIGTERM to SIGKILL")
	return command
}
