package nbd

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"
)

const startupPollInterval = 2 * time.Millisecond

// exportState is the reply to every control request.
type exportState struct {
	Writable bool `json:"writable"`
	// Generation changes on every switch. Enabling writes must quote it.
	Generation uint64 `json:"generation"`
}

var errStaleGeneration = errors.New("the node was switched by another request")

// stripe is this server's part of the disk.
type stripe struct {
	file       *os.File
	exportName string
}

// export serves the disk to one node, through one nbdkit process for its latest connection.
//
// nbdkit's error filter rejects writes while blockPath exists, and its pause filter, which is stacked
// above, drains the writes that passed that check earlier. The connection survives both, so the node
// can rejoin without reopening the disk.
//
// mutex is held across each switch, including its drain, so a reported state is already in effect.
type export struct {
	nodeName    string
	stripe      stripe
	blockPath   string
	controlPath string

	mutex   sync.Mutex
	state   exportState
	process *os.Process
	// exited is closed when process has been reaped.
	exited chan struct{}
}

// newExport returns an export that rejects writes. It keeps its files in directory.
func newExport(nodeName string, served stripe, directory string) (*export, error) {
	e := &export{
		nodeName:    nodeName,
		stripe:      served,
		blockPath:   filepath.Join(directory, "blocked"),
		controlPath: filepath.Join(directory, "control"),
		state:       exportState{Generation: rand.Uint64()},
	}
	if err := os.Mkdir(directory, 0o700); err != nil {
		return nil, err
	}
	return e, os.WriteFile(e.blockPath, nil, 0o600)
}

// serveConnections returns when listener fails or is closed.
func (e *export) serveConnections(listener *net.TCPListener) error {
	defer func() {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.killProcess()
	}()
	for {
		connection, err := listener.AcceptTCP()
		if err != nil {
			return err
		}
		slog.Info("NBD connection", "node", e.nodeName, "address", connection.RemoteAddr().String())
		if err := errors.Join(e.replaceConnection(connection), connection.Close()); err != nil {
			slog.Error("cannot serve the NBD connection", "node", e.nodeName, "error", err)
		}
	}
}

// replaceConnection ends the previous connection first. It could still deliver delayed writes of a
// dead client, which must not be accepted when its successor is switched on.
func (e *export) replaceConnection(connection *net.TCPConn) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.killProcess()
	if err := os.RemoveAll(e.controlPath); err != nil {
		return err
	}
	socket, err := connection.File()
	if err != nil {
		return err
	}
	defer socket.Close()
	command := exec.Command("nbdkit", "--single", "--exit-with-parent", "--log=stderr",
		"--filter=exportname", "--filter=multi-conn", "--filter=pause", "--filter=error", "--filter=fua", "file", "file=/proc/self/fd/3",
		"multi-conn-mode=disable", "pause-control="+e.controlPath, "fuamode=force", "error=EPERM", "error-file="+e.blockPath,
		"error-pwrite-rate=1", "error-zero-rate=1", "error-trim-rate=1", "exportname-strict=true", "exportname="+e.stripe.exportName)
	command.Stdin, command.Stdout, command.Stderr = socket, socket, os.Stderr
	// The child shares the server's lock on the disk, so no new server starts while it can write.
	command.ExtraFiles = []*os.File{e.stripe.file}
	if err := command.Start(); err != nil {
		return err
	}
	exited := make(chan struct{})
	e.process, e.exited = command.Process, exited
	go func() {
		slog.Info("NBD connection ended", "node", e.nodeName, "error", command.Wait())
		close(exited)
	}()
	for e.drainRequests() != nil {
		select {
		case <-exited:
			return nil
		case <-time.After(startupPollInterval):
		}
	}
	return nil
}

func (e *export) killProcess() {
	if e.process != nil {
		// Kill fails only if the process has already exited.
		_ = e.process.Kill()
		<-e.exited
		e.process = nil
	}
}

// drainRequests pauses nbdkit, which waits for its running requests, and resumes it.
func (e *export) drainRequests() error {
	control, err := net.Dial("unix", e.controlPath)
	if err != nil {
		return err
	}
	defer control.Close()
	if _, err := io.WriteString(control, "pr"); err != nil {
		return err
	}
	reply := make([]byte, 2)
	if _, err := io.ReadFull(control, reply); err != nil || string(reply) != "PR" {
		return errors.Join(fmt.Errorf("nbdkit's pause filter replied %q", reply), err)
	}
	return nil
}

func (e *export) getState() (exportState, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.state, nil
}

func (e *export) disableWrites() (exportState, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if err := os.WriteFile(e.blockPath, nil, 0o600); err != nil {
		return e.state, err
	}
	if e.drainRequests() != nil {
		e.killProcess()
	}
	e.state = exportState{Generation: e.state.Generation + 1}
	slog.Info("disabled writes", "node", e.nodeName)
	return e.state, nil
}

// enableWrites compares generation, so that a request delayed in the network cannot undo a later fence.
func (e *export) enableWrites(generation uint64) (exportState, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if generation != e.state.Generation {
		return e.state, errStaleGeneration
	}
	if err := os.RemoveAll(e.blockPath); err != nil {
		return e.state, err
	}
	e.state = exportState{Writable: true, Generation: generation + 1}
	slog.Info("enabled writes", "node", e.nodeName)
	return e.state, nil
}
