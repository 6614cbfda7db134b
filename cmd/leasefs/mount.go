package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/coreos/go-systemd/v22/daemon"
	"github.com/spf13/cobra"

	"github.com/leasefs/leasefs/internal/fusefs/watchdog"
	"github.com/leasefs/leasefs/internal/handover"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/monitoring"
	"github.com/leasefs/leasefs/internal/mountpoint"
	"github.com/leasefs/leasefs/internal/node"
	"github.com/leasefs/leasefs/internal/top"
)

func init() { registerCommand(newMountCommand) }

func newMountCommand() *cobra.Command {
	config := node.Config{Version: getVersion()}
	var nodeName, logFile string
	var allowOther, detach bool
	var localNodeCount int
	command := &cobra.Command{
		Use:   "mount MOUNTPOINT",
		Short: "Join a volume as a node and serve it at a mount point",
		Long:  "Join a volume as a node and serve it at a mount point, until SIGINT, SIGTERM or an unmount.",
		Args:  cobra.ExactArgs(1),
	}
	volume := addVolumeFlags(command)
	fenceOptions := addFenceFlags(command)
	monitoringConfig := addMonitoringFlags(command)
	applyPriority := addPriorityFlag(command)
	flags := command.Flags()
	flags.StringVar(&nodeName, "node-name", "", "`name` of this node in the status and for the fence agent (default: the host name)")
	addSizeFlag(flags, &config.MemoryLimit, "memory-limit", 512<<20, "memory limit of the node, caches and buffered writes included, except --read-cache")
	addSizeFlag(flags, &config.ReadCacheBytes, "read-cache", 0, "more memory for file data that is read repeatedly (default: up to an eighth of the machine's or cgroup's memory in all; none with --memory-limit)")
	flags.IntVar(&localNodeCount, "local-nodes", 1, "`number` of nodes on this machine, which share the default of --read-cache")
	flags.DurationVar(&config.FenceGrace, "fence-grace", membership.DefaultGrace, "how long a silent node stays a member if no other node needs what it holds")
	flags.StringSliceVarP(&config.MountOptions, "options", "o", nil, "mount `options`, such as ro, noexec, suid or dev (default: nosuid,nodev)")
	flags.BoolVar(&allowOther, "allow-other", os.Geteuid() == 0, "let all users access the mount, subject to file permissions; on by default for root")
	flags.StringVar(&config.Snapshot, "snapshot", "", "serve the snapshot with this `name` read-only, without joining the volume")
	flags.BoolVar(&config.KeepsMount, "keep-mount", false, "mount at once, and stay mounted after a stop or a failed start, so that calls fail while no node serves")
	flags.BoolVar(&detach, detachFlagName, false, "return when the mount serves, and leave the node running")
	flags.StringVar(&logFile, "log-file", "/var/log/leasefs.log", "`file` that receives the log with --detach")

	command.PersistentPreRunE = func(command *cobra.Command, arguments []string) error {
		// A start that fails on its configuration must not expose the directory beneath either.
		var err error
		if config.Predecessor, err = handover.FindPredecessor(); err != nil {
			return err
		}
		err = command.Root().PersistentPreRunE(command, arguments)
		if config.Predecessor.ReportFailure(err); config.KeepsMount && config.Predecessor == nil {
			err = errors.Join(err, node.ReserveMountPoint(arguments[0]))
		}
		return err
	}
	command.PreRunE = func(*cobra.Command, []string) error {
		if flags.Changed("snapshot") && config.Snapshot == "" {
			return errors.New("--snapshot is empty, expected a name from 'leasefs snapshot list'")
		} else if localNodeCount < 1 {
			return fmt.Errorf("--local-nodes is %d, expected at least 1", localNodeCount)
		}
		return config.Validate()
	}
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		defer func() { config.Predecessor.ReportFailure(err) }()
		if !flags.Changed("read-cache") && !flags.Changed("memory-limit") {
			if config.ReadCacheBytes, err = node.GetDefaultReadCacheBytes(localNodeCount, config.MemoryLimit); err != nil {
				slog.Warn("using no read cache; set --read-cache", "error", err)
			}
		}
		target, err := volume.resolveWithDisk()
		if err != nil {
			return err
		}
		if detach && config.Predecessor == nil {
			return runDetached(command, logFile)
		}
		if nodeName == "" {
			if nodeName, err = os.Hostname(); err != nil {
				return fmt.Errorf("get the default of --node-name: %w", err)
			}
		}
		if config.Fence, err = fenceOptions.buildConfig(nodeName); err != nil {
			return err
		}
		if config.MountPoint = arguments[0]; config.Predecessor == nil {
			if config.MountPoint, err = mountpoint.Prepare(arguments[0]); err != nil {
				return err
			}
		}
		if config.Program, err = exec.LookPath(os.Args[0]); err != nil { // Unlike /proc/self/exe, it follows a changed symbolic link.
			config.Program, _ = os.Executable() // A reload reports a missing program.
		}
		if allowOther {
			config.MountOptions = append(config.MountOptions, "allow_other")
		}
		config.Store, config.Disk = target.getStoreConfig(), target.Disk
		if config.StoreTLS, err = volume.tls.getAbsolutePaths(); err != nil {
			return err
		}
		if config.Snapshot != "" {
			*monitoringConfig = monitoring.Config{} // The configured address belongs to this machine's node.
		}
		applyPriority()
		return runNode(handleDaemonSignals(command.Context()), config, *monitoringConfig)
	}
	return command
}

func (f *tlsFlags) getAbsolutePaths() (paths watchdog.TLSPaths, err error) {
	paths = watchdog.TLSPaths{Authority: f.info.TrustedCAFile, Certificate: f.info.CertFile, Key: f.info.KeyFile}
	for _, path := range []*string{&paths.Authority, &paths.Certificate, &paths.Key} {
		if *path != "" && err == nil {
			*path, err = filepath.Abs(*path)
		}
	}
	return paths, err
}

func runNode(ctx context.Context, config node.Config, monitoringConfig monitoring.Config) error {
	var servingNode atomic.Pointer[node.Node]
	monitoringConfig.Handlers = map[string]http.Handler{"GET " + top.HotInodesPath: http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		// File names are left out, because the endpoint has no authentication.
		hotInodes := []top.HotInode{}
		if current := servingNode.Load(); current != nil {
			for _, hot := range current.ListHotInodes() {
				hotInodes = append(hotInodes, top.HotInode{Inode: hot.Inode, Count: hot.RequestCount})
			}
		}
		response.Header().Set("Content-Type", "application/json")
		_ = writeJSON(response, hotInodes) // It fails only if the client has disconnected.
	})}
	stopMonitoring := func() {}
	startMonitoring := sync.OnceValue(func() error {
		stop, err := monitoring.Start(monitoringConfig, func() error {
			if current := servingNode.Load(); current != nil {
				return current.CheckHealth()
			}
			return errors.New("not mounted yet")
		})
		if err == nil {
			stopMonitoring = stop
		}
		return err
	})
	defer func() { stopMonitoring() }()
	if config.Predecessor == nil { // A predecessor has the address until it hands the mount over.
		if err := startMonitoring(); err != nil {
			return err
		}
	}
	config.Ready = func(current *node.Node) {
		isFirst := servingNode.Swap(current) == nil
		if err := startMonitoring(); err != nil {
			slog.Error("cannot serve metrics", "error", err)
		} else if isFirst && config.Predecessor == nil {
			if _, err := daemon.SdNotify(false, daemon.SdNotifyReady); err != nil {
				slog.Warn("cannot report readiness to NOTIFY_SOCKET", "error", err)
			}
		}
	}
	config.HandOver = func(successor int) {
		stopMonitoring()
		if _, err := daemon.SdNotify(false, fmt.Sprint("MAINPID=", successor)); err != nil && !errors.Is(err, os.ErrNotExist) { // That of --detach is gone.
			slog.Warn("cannot report the new process to NOTIFY_SOCKET", "error", err)
		}
	}
	if err := node.Run(ctx, config); err != nil {
		return fmt.Errorf("volume %q at %q: %w", config.Store.Volume, config.MountPoint, err)
	}
	return nil
}
