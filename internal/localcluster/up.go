package localcluster

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/monitoring"
	"github.com/leasefs/leasefs/internal/mountpoint"
)

const startTimeout = 2 * time.Minute

// Options are the arguments of Up.
type Options struct {
	Directory string
	// Settings apply only if Directory holds no cluster yet.
	Settings Settings
	// Executable is the leasefs binary that the processes run.
	Executable string
	// CommonArguments are passed to every process.
	CommonArguments []string
	// Owner, if not nil, applies to a cluster that has none yet.
	Owner *Owner
}

// launcher is one run of Up.
type launcher struct {
	Options
	state     *State
	addresses *AddressAllocator
}

// daemon is a process together with the means to start it and to tell when it serves.
type daemon struct {
	*Process
	prepareCommand func() (*exec.Cmd, error)
	probe          func(context.Context) error
	startedHere    bool
	lastProbeError error
}

// Up creates the cluster if necessary, starts its missing processes and returns when all serve, except for
// those that are stopped by a signal. If it fails on a cluster that was down, it leaves the cluster down,
// except for replicas that the recover or snapshot restore command needs.
func Up(ctx context.Context, options Options) (*State, error) {
	if _, err := ReadState(options.Directory); errors.Is(err, ErrNoCluster) {
		if err := options.Settings.validate(); err != nil {
			return nil, err
		}
	}
	if err := os.MkdirAll(options.Directory, 0o755); err != nil {
		return nil, err
	}
	directory, unlock, err := lockDirectory(ctx, options.Directory)
	if err != nil {
		return nil, err
	}
	defer unlock()
	options.Directory = directory
	addresses, err := NewAddressAllocator()
	if err != nil {
		return nil, err
	}
	defer addresses.Close()
	l := &launcher{Options: options, addresses: addresses}
	if err := l.loadState(); err != nil {
		return nil, err
	}
	if err := addresses.claimPorts(ctx, directory, l.state); err != nil {
		return nil, err
	} else if err := checkReplicaAddresses(l.state); err != nil {
		return nil, err
	}
	wasRunning := l.state.IsRunning()
	if err := l.startCluster(ctx); err != nil {
		if !wasRunning && l.needsRecovery(ctx) {
			err = fmt.Errorf("%w\nthe replicas keep running for that command with --dir %q", err, directory)
		} else if !wasRunning {
			err = errors.Join(err, stopCluster(directory, l.state, DefaultShutdownTimeout))
		}
		return nil, err
	}
	return l.state, nil
}

func (l *launcher) loadState() error {
	var err error
	l.state, err = readOwnState(l.Directory)
	// A cluster whose creation failed holds no data, so the current settings replace its own.
	if errors.Is(err, ErrNoCluster) || err == nil && l.state.FormatPending && !l.state.IsRunning() {
		return l.createState()
	} else if err != nil {
		return err
	}
	l.state.Owner = cmp.Or(l.state.Owner, l.Owner)
	return l.addresses.ReserveCluster(l.state)
}

func (l *launcher) createState() error {
	settings := l.Settings
	if err := settings.validate(); err != nil {
		return err
	}
	for _, name := range []string{diskFileName, storeDirectoryName} {
		path := filepath.Join(l.Directory, name)
		if l.state != nil {
			if err := os.RemoveAll(path); err != nil {
				return err
			}
		} else if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("%q exists but %s does not: restore that file, or use another --dir", path, stateFileName)
		}
	}
	if settings.StoreOnly {
		settings.NodeCount = 0
	}
	l.state = &State{
		Endpoints:     make([]string, settings.ReplicaCount),
		Replicas:      make([]Replica, settings.ReplicaCount),
		Nodes:         make([]Node, settings.NodeCount),
		Settings:      settings,
		Owner:         l.Owner,
		FormatPending: !settings.StoreOnly,
	}
	l.state.setPaths(l.Directory)
	for index := range l.state.Replicas {
		for _, address := range []*string{&l.state.Endpoints[index], &l.state.Replicas[index].PeerAddress} {
			var err error
			if *address, err = l.addresses.Allocate(); err != nil {
				return err
			}
		}
	}
	return l.state.write(l.Directory)
}

func (l *launcher) startCluster(ctx context.Context) error {
	if len(l.state.Nodes) > 0 {
		if err := mountpoint.CheckDevice(); err != nil {
			return err
		}
	}
	for name, mode := range map[string]fs.FileMode{storeDirectoryName: 0o700, logDirectoryName: 0o700, mountDirectoryName: 0o755} {
		if err := os.MkdirAll(filepath.Join(l.Directory, name), mode); err != nil {
			return err
		} else if err := l.state.Owner.changeOwnership(filepath.Join(l.Directory, name)); err != nil {
			return err
		}
	}
	if l.state.FormatPending {
		if err := l.createDisk(); err != nil {
			return err
		}
	}
	if err := l.startReplicas(ctx); err != nil {
		return err
	}
	if l.state.FormatPending {
		if err := l.formatVolume(); err != nil {
			return err
		}
	}
	return l.startDaemons(ctx, l.listNodeDaemons())
}

// createDisk also opens the disk, to report a file system without direct I/O before a replica fails on it.
func (l *launcher) createDisk() error {
	if err := os.RemoveAll(l.state.Disk); err != nil {
		return err
	}
	settings := l.state.Settings
	if settings.Preallocate {
		slog.Info("writing the whole disk file", "size", humanize.IBytes(uint64(settings.DiskSize)))
	}
	if err := disk.CreateFile(l.state.Disk, settings.DiskSize-settings.DiskSize%disk.BlockSize, settings.Preallocate); err != nil {
		return err
	} else if err := l.state.Owner.changeOwnership(l.state.Disk); err != nil {
		return err
	}
	device, err := disk.Open(l.state.Disk)
	if err != nil {
		return err
	}
	return device.Close()
}

func (l *launcher) formatVolume() error {
	// --force replaces the volume record of an earlier, interrupted attempt.
	command := l.buildCommand(append([]string{"format", "--force"}, l.listVolumeArguments()...))
	if output, err := l.state.Owner.setCredentials(command).CombinedOutput(); err != nil {
		return fmt.Errorf("format the volume: %w: %s", err, bytes.TrimSpace(output))
	}
	l.state.FormatPending = false
	return l.state.write(l.Directory)
}

// startDaemons starts each missing daemon once, and waits until all serve. A daemon from an earlier run may
// be dying from a recent SIGKILL, so it counts as present only after it answers a probe.
func (l *launcher) startDaemons(ctx context.Context, pending []*daemon) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	err := pollUntil(ctx, func() (bool, error) {
		if err := l.startMissingDaemons(pending); err != nil {
			return false, err
		}
		for len(pending) > 0 {
			first := pending[0]
			if first.IsStopped() {
				slog.Warn("not waiting for a stopped process", "name", first.Name, "pid", first.PID)
			} else if first.lastProbeError = first.probe(ctx); first.lastProbeError != nil {
				return false, nil
			}
			pending = pending[1:]
		}
		return true, nil
	})
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("%s does not serve after %s: %w; its log is %q", pending[0].Name, startTimeout, pending[0].lastProbeError, pending[0].Log)
	}
	return err
}

func (l *launcher) startMissingDaemons(daemons []*daemon) (err error) {
	changed := false
	defer func() {
		if changed {
			err = errors.Join(err, l.state.write(l.Directory))
		}
	}()
	for _, daemon := range daemons {
		if daemon.IsAlive() {
			continue
		}
		if daemon.startedHere {
			return fmt.Errorf("%s exited during start-up; its log %q ends with:\n%s", daemon.Name, daemon.Log, daemon.ReadLogTail(5))
		}
		changed, daemon.startedHere = true, true
		if checkAddressFree(daemon.MetricsAddress) != nil {
			if daemon.MetricsAddress, err = l.addresses.Allocate(); err != nil {
				return err
			}
		}
		command, err := daemon.prepareCommand()
		if err != nil {
			return err
		}
		command.Args = append(command.Args, "--metrics-listen", daemon.MetricsAddress)
		// The ports of the whole cluster stay reserved while any of its daemons runs.
		command.ExtraFiles = []*os.File{l.addresses.file}
		if err := daemon.Start(command); err != nil {
			return err
		} else if err := l.state.Owner.changeOwnership(daemon.Log); err != nil {
			return err
		}
	}
	return nil
}

func (l *launcher) listReplicaDaemons() []*daemon {
	var members []string
	for _, replica := range l.state.Replicas {
		members = append(members, replica.Name+"="+replica.PeerAddress)
	}
	var daemons []*daemon
	for index := range l.state.Replicas {
		replica, endpoint := &l.state.Replicas[index], l.state.Endpoints[index]
		arguments := []string{"etcd"}
		if l.state.Settings.Store == StoreBuiltin {
			arguments = []string{"store", "serve", "--max-txn-rate", strconv.Itoa(l.state.Settings.MaxTxnRate)}
		}
		arguments = append(arguments, "--owner-only", "--data-dir", replica.DataDirectory, "--name", replica.Name, "--listen-client", endpoint,
			"--listen-peer", replica.PeerAddress, "--initial-cluster", strings.Join(members, ","))
		daemons = append(daemons, &daemon{
			Process:        &replica.Process,
			prepareCommand: func() (*exec.Cmd, error) { return l.state.Owner.setCredentials(l.buildCommand(arguments)), nil },
			probe:          func(ctx context.Context) error { return probeReplica(ctx, endpoint) },
		})
	}
	return daemons
}

func (l *launcher) listNodeDaemons() []*daemon {
	var daemons []*daemon
	for index := range l.state.Nodes {
		node := &l.state.Nodes[index]
		daemons = append(daemons, &daemon{
			Process:        &node.Process,
			prepareCommand: func() (*exec.Cmd, error) { return l.prepareNodeCommand(node) },
			probe: func(ctx context.Context) error {
				_, err := monitoring.Fetch(ctx, node.MetricsAddress, "/health")
				return err
			},
		})
	}
	return daemons
}

// prepareNodeCommand returns the command that mounts a node, in place of the mount that it left when it died.
func (l *launcher) prepareNodeCommand(node *Node) (*exec.Cmd, error) {
	if err := os.Mkdir(node.Mount, 0o755); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	// These nodes share their machine with the replicas, which must not queue behind them.
	arguments := append([]string{"mount", node.Mount, "--node-name", node.Name, "--nice=0", "--detach=false", "--keep-mount"}, l.listVolumeArguments()...)
	return l.buildCommand(append(arguments, fmt.Sprint("--local-nodes=", len(l.state.Nodes)))), nil
}

func (l *launcher) listVolumeArguments() []string {
	return []string{"--endpoints", strings.Join(l.state.Endpoints, ","), "--volume", VolumeName, "--disk", l.state.Disk}
}

func (l *launcher) buildCommand(arguments []string) *exec.Cmd {
	return exec.Command(l.Executable, append(arguments, l.CommonArguments...)...)
}
