package localcluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"syscall"
	"time"

	"github.com/leasefs/leasefs/internal/mountpoint"
)

// DefaultShutdownTimeout is the usual time for which Down lets a process exit on SIGTERM.
const DefaultShutdownTimeout = 15 * time.Second

const killTimeout = 30 * time.Second

// Down stops the nodes, then the replicas, and removes the mounts. It keeps the data. A process that has not
// exited shutdownTimeout after SIGTERM is killed.
func Down(ctx context.Context, directory string, shutdownTimeout time.Duration) error {
	if _, err := ReadState(directory); err != nil {
		return err
	}
	directory, unlock, err := lockDirectory(ctx, directory)
	if err != nil {
		return err
	}
	defer unlock()
	state, err := readOwnState(directory)
	if err != nil {
		return err
	}
	return stopCluster(directory, state, shutdownTimeout)
}

func stopCluster(directory string, state *State, shutdownTimeout time.Duration) error {
	nodes, replicas := state.listNodeProcesses(), state.listReplicaProcesses()
	// Stopped replicas must run again for the nodes to publish their buffered writes.
	failures := []error{
		signalProcesses(state.listProcesses(), syscall.SIGCONT),
		terminateProcesses(nodes, shutdownTimeout),
		// A killed node can be blocked in the kernel until its mount is aborted.
		mountpoint.DetachUnder(filepath.Join(directory, mountDirectoryName)),
		terminateProcesses(replicas, shutdownTimeout),
	}
	waitForExit(state.listProcesses(), killTimeout)
	for _, process := range state.listProcesses() {
		if process.IsAlive() {
			failures = append(failures, fmt.Errorf("%s (pid %d) is still alive %s after SIGKILL", process.Name, process.PID, killTimeout))
		} else {
			process.PID, process.StartID = 0, ""
		}
	}
	return errors.Join(append(failures, state.write(directory))...)
}

func terminateProcesses(processes []*Process, shutdownTimeout time.Duration) error {
	if shutdownTimeout <= 0 {
		return signalProcesses(processes, syscall.SIGKILL)
	}
	err := signalProcesses(processes, syscall.SIGTERM)
	alive := waitForExit(processes, shutdownTimeout)
	for _, process := range alive {
		slog.Warn("killing a process that did not exit on SIGTERM", "name", process.Name, "pid", process.PID, "timeout", shutdownTimeout)
	}
	return errors.Join(err, signalProcesses(alive, syscall.SIGKILL))
}
