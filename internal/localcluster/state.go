// Package localcluster runs the replicas and nodes of one volume as processes on this machine.
//
// A cluster is a directory. Its cluster.json records the settings and the processes, and is replaced
// atomically after each change. Up and Down serialize on a lock file in the directory.
package localcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// VolumeName is the name of a local cluster's volume in its key store.
const VolumeName = "default"

const stateFileName = "cluster.json"

// ErrNoCluster reports a directory without a cluster.json.
var ErrNoCluster = errors.New("no local cluster")

// State is the content of cluster.json.
type State struct {
	Disk      string    `json:"disk"`
	Endpoints []string  `json:"endpoints"`
	Replicas  []Replica `json:"replicas"`
	Nodes     []Node    `json:"nodes"`
}

// Process identifies a daemon. PID is 0 after Down.
type Process struct {
	PID int `json:"pid"`
}

// Replica is one member of the key store.
type Replica struct {
	Process
	DataDirectory string `json:"data_dir"`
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
	return state, nil
}

// ListMounts returns the mount point of each node.
func (s *State) ListMounts() []string {
	mounts := make([]string, len(s.Nodes))
	for index, node := range s.Nodes {
		mounts[index] = node.Mount
	}
	return mounts
}
