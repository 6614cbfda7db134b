// Package localcluster runs the replicas and nodes of one volume as processes on this machine.
//
// A cluster is a directory. Its cluster.json records the settings and the processes, and is replaced
// atomically after each change. Up and Down serialize on an flock of the directory.
package localcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/google/renameio/v2"
)

// VolumeName is the name of a local cluster's volume in its key store.
const VolumeName = "default"

const (
	stateFileName      = "cluster.json"
	diskFileName       = "disk"
	storeDirectoryName = "store"
	mountDirectoryName = "mnt"
	logDirectoryName   = "log"
)

// ErrNoCluster reports a directory without a cluster.json.
var ErrNoCluster = errors.New("no local cluster")

// State is the content of cluster.json.
type State struct {
	Disk      string    `json:"disk"`
	Endpoints []string  `json:"endpoints"`
	Replicas  []Replica `json:"replicas"`
	Nodes     []Node    `json:"nodes"`
	Settings  Settings  `json:"settings"`
	// Owner is nil for a cluster that no user has run through sudo.
	Owner *Owner `json:"owner,omitempty"`
	// FormatPending is true until the first format succeeds. No node has run before that.
	FormatPending bool `json:"format_pending,omitempty"`
}

// Replica is one member of the key store. Its client address is the entry of State.Endpoints with the same index.
type Replica struct {
	Process
	DataDirectory string `json:"data_dir"`
	PeerAddress   string `json:"peer"`
}

// Node is one mount of the volume.
type Node struct {
	Process
	Mount string `json:"mount"`
}

// ReadState reads the cluster.json in directory.
func ReadState(directory string) (*State, error) {
	path := filepath.Join(directory, stateFileName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w in %q: %s does not exist", ErrNoCluster, directory, stateFileName)
	} else if err != nil {
		return nil, err
	}
	state := &State{}
	if err := json.Unmarshal(content, state); err != nil {
		return nil, fmt.Errorf("parse %q: %w", path, err)
	}
	if len(state.Replicas) == 0 || len(state.Replicas) != len(state.Endpoints) {
		return nil, fmt.Errorf("%q lists %d replicas and %d endpoints, expected the same positive count", path, len(state.Replicas), len(state.Endpoints))
	}
	return state, nil
}

// write replaces the cluster.json in directory atomically.
func (s *State) write(directory string) error {
	content, err := json.MarshalIndent(s, "", "  ")
	if err != nil {
		return err
	}
	file, err := renameio.NewPendingFile(filepath.Join(directory, stateFileName), renameio.WithTempDir(directory),
		renameio.WithPermissions(0o600), renameio.WithExistingPermissions())
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }() // It removes the file only after a failure.
	if _, err := file.Write(append(content, '\n')); err != nil {
		return err
	} else if err := s.Owner.changeOwnership(file.Name()); err != nil {
		return err
	}
	return file.CloseAtomicallyReplace()
}

// setPaths derives all paths from directory, so that a stopped cluster can be moved or copied.
func (s *State) setPaths(directory string) {
	s.Disk = filepath.Join(directory, diskFileName)
	for index := range s.Replicas {
		replica := &s.Replicas[index]
		replica.Name = "replica" + strconv.Itoa(index)
		replica.DataDirectory = filepath.Join(directory, storeDirectoryName, strconv.Itoa(index))
	}
	for index := range s.Nodes {
		node := &s.Nodes[index]
		node.Name = "node" + strconv.Itoa(index)
		node.Mount = filepath.Join(directory, mountDirectoryName, strconv.Itoa(index))
	}
	for _, process := range s.listProcesses() {
		process.Log = filepath.Join(directory, logDirectoryName, process.Name+".log")
	}
}

func (s *State) listReplicaProcesses() []*Process {
	processes := make([]*Process, len(s.Replicas))
	for index := range s.Replicas {
		processes[index] = &s.Replicas[index].Process
	}
	return processes
}

func (s *State) listNodeProcesses() []*Process {
	processes := make([]*Process, len(s.Nodes))
	for index := range s.Nodes {
		processes[index] = &s.Nodes[index].Process
	}
	return processes
}

func (s *State) listProcesses() []*Process {
	return append(s.listReplicaProcesses(), s.listNodeProcesses()...)
}

// listAddresses omits the metrics address of a process that has never started.
func (s *State) listAddresses() []string {
	addresses := slices.Clone(s.Endpoints)
	for _, replica := range s.Replicas {
		addresses = append(addresses, replica.PeerAddress)
	}
	for _, process := range s.listProcesses() {
		if process.MetricsAddress != "" {
			addresses = append(addresses, process.MetricsAddress)
		}
	}
	return addresses
}

// IsRunning reports whether any process of the cluster exists.
func (s *State) IsRunning() bool {
	return slices.ContainsFunc(s.listProcesses(), (*Process).IsAlive)
}

// ListMounts returns the mount point of each node.
func (s *State) ListMounts() []string {
	mounts := make([]string, len(s.Nodes))
	for index, node := range s.Nodes {
		mounts[index] = node.Mount
	}
	return mounts
}
