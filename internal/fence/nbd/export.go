package nbd

import (
	"context"
	"crypto/tls"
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
	"syscall"
	"time"

	"github.com/leasefs/leasefs/internal/disk/nbdclient"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	startupPollInterval    = 2 * time.Millisecond
	disconnectPollInterval = 20 * time.Millisecond
	// disconnectTimeout is how long a new connection waits for the end of one that is in use. It includes a
	// keepalive probe, which a client that has rebooted answers with a reset.
	disconnectTimeout = 5 * time.Second
)

var keepAliveConfig = net.KeepAliveConfig{Enable: true, Idle: 2 * time.Second, Interval: 2 * time.Second, Count: 75}

// exportState is the reply to every control request.
type exportState struct {
	Writable bool `json:"writable"`
	// Generation changes on every switch. Enabling writes must quote it.
	Generation uint64 `json:"generation"`
}

var (
	errStaleGeneration = errors.New("the node was switched by another request")
	errExportInUse     = errors.New("another process uses that export: its node is switched on, and its previous connection is open")
	errSessionReplaced = errors.New("another connection has replaced the session, or the server has restarted")
	errSessionFenced   = errors.New("the node was switched off")
)

// stripe is this server's part of the disk.
type stripe struct {
	file       *os.File
	exportName string
	serverID   string
	tlsConfig  *tls.Config
	// processGroupID is the group of all nbdkit processes, which ends with the server.
	processGroupID int
}

// export serves the disk to one node, through one nbdkit process for its connection.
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
	// session is that of the last admitted connection, and admittedGeneration the generation of that time.
	session            nbdclient.SessionRequest
	admittedGeneration uint64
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
	ctx, cancel := context.WithCancel(context.Background())
	var handlers sync.WaitGroup
	defer func() {
		cancel()
		handlers.Wait()
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.killProcess()
	}()
	for {
		connection, err := listener.AcceptTCP()
		if err != nil {
			return err
		}
		handlers.Go(func() {
			log := slog.With("node", e.nodeName, "address", connection.RemoteAddr().String())
			log.Info("NBD connection")
			defer connection.Close()
			defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
			if err := e.serveConnection(ctx, connection); err != nil && ctx.Err() == nil {
				log.Error("cannot serve the NBD connection", "error", err)
			}
		})
	}
}

// serveConnection changes nothing before the client is authenticated.
func (e *export) serveConnection(ctx context.Context, connection *net.TCPConn) error {
	if err := connection.SetKeepAliveConfig(keepAliveConfig); err != nil {
		return err
	}
	session, clientFlags, err := nbdclient.AcceptTLS(connection, e.stripe.tlsConfig)
	if err != nil {
		return err
	}
	request, firstOption, err := nbdclient.ReadSessionRequest(session)
	if err != nil {
		return err
	}
	r, err := newRelay(session, clientFlags, firstOption)
	if err != nil {
		return err
	}
	defer r.close()
	err = e.admitConnection(ctx, r, request)
	// After any other error the client may try again.
	if firstOption == nil && (err == nil || errors.Is(err, errExportInUse) || errors.Is(err, errSessionReplaced) || errors.Is(err, errSessionFenced)) {
		err = errors.Join(err, nbdclient.AnswerSessionRequest(session, err))
	}
	if err != nil {
		return err
	}
	return r.forward()
}

// admitConnection lets no other session take the disk from a node that is switched on.
func (e *export) admitConnection(ctx context.Context, r *relay, request nbdclient.SessionRequest) error {
	ctx, cancel := context.WithTimeout(ctx, disconnectTimeout)
	defer cancel()
	for {
		if err := e.replaceConnection(r, request); !errors.Is(err, errExportInUse) || wait.Sleep(ctx, disconnectPollInterval) != nil {
			return err
		}
	}
}

// isInUse requires mutex.
func (e *export) isInUse() bool {
	select {
	case <-e.exited:
		return false
	default:
		return e.process != nil && e.state.Writable
	}
}

// checkAdmission requires mutex. The client has abandoned each attempt before the last admitted one.
func (e *export) checkAdmission(request nbdclient.SessionRequest) error {
	switch {
	case request.Attempt == 0 && e.isInUse():
		return errExportInUse
	case request.Attempt == 0:
		return nil
	case request.ID != e.session.ID || request.Attempt <= e.session.Attempt:
		return errSessionReplaced
	case !e.state.Writable && e.state.Generation != e.admittedGeneration:
		return errSessionFenced
	}
	return nil
}

// replaceConnection ends the previous connection first, and waits for its running requests. It could still deliver
// delayed writes, which must not land after those of the new connection.
func (e *export) replaceConnection(r *relay, request nbdclient.SessionRequest) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if err := e.checkAdmission(request); err != nil {
		return err
	}
	e.killProcess()
	e.session, e.admittedGeneration = request, e.state.Generation
	if err := os.RemoveAll(e.controlPath); err != nil {
		return err
	}
	// Linux reports a failed writeback once for each open file description, so a second thread could miss the error of its write.
	command := exec.Command("nbdkit", "--single", "--threads=1", "--log=stderr",
		"--filter=exportname", "--filter=multi-conn", "--filter=pause", "--filter=error", "--filter=fua", "file", "file=/proc/self/fd/3",
		"multi-conn-mode=disable", "pause-control="+e.controlPath, "fuamode=force", "error=EPERM", "error-file="+e.blockPath,
		"error-pwrite-rate=1", "error-zero-rate=1", "error-trim-rate=1", "exportname-strict=true", "exportname="+e.stripe.exportName,
		"exportdesc=fixed:"+nbdclient.ExportDescription{ServerID: e.stripe.serverID, NodeName: e.nodeName}.Encode())
	command.Stdin, command.Stdout, command.Stderr = r.childEnd, r.childEnd, os.Stderr
	// The child shares the server's lock on the disk, so no new server starts while it can write.
	command.ExtraFiles = []*os.File{e.stripe.file}
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: e.stripe.processGroupID}
	if err := command.Start(); err != nil {
		return err
	}
	exited := make(chan struct{})
	e.process, e.exited = command.Process, exited
	go func() {
		slog.Info("NBD connection ended", "node", e.nodeName, "error", command.Wait())
		close(exited)
		_ = r.client.NetConn().Close() // The relay may be blocked on a paused client.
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
