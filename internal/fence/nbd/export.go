package nbd

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/leasefs/leasefs/internal/disk/nbdclient"
	"github.com/leasefs/leasefs/internal/disk/nbdserver"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	acceptRetryDelay       = 100 * time.Millisecond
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
	disk       *nbdserver.Disk
	exportName string
	serverID   string
	tlsConfig  *tls.Config
	handshakes *handshakeSet
}

// export serves the disk to one node, over one connection at a time. That survives a switch, so the node can
// rejoin without reopening the disk.
//
// mutex is held across each switch, including its drain, so a reported state is already in effect.
type export struct {
	nodeName    string
	stripe      stripe
	writeSwitch nbdserver.WriteSwitch

	mutex sync.Mutex
	state exportState
	// wasSwitched is set by the first switch in this process.
	wasSwitched bool
	// current is the last admitted connection, or nil. admittedGeneration is the generation of that time.
	current            *client
	admittedGeneration uint64
}

// client is an authenticated connection.
type client struct {
	socket  net.Conn
	session nbdclient.SessionRequest
	// isProvisional means that the session is from an earlier server process, and has never had write access in this one.
	isProvisional bool
	// ended is closed once none of its requests is running or can start. That does not need export.mutex.
	ended chan struct{}
}

// newExport returns an export that rejects writes.
func newExport(nodeName string, served stripe) *export {
	return &export{nodeName: nodeName, stripe: served, state: exportState{Generation: rand.Uint64()}}
}

// serveConnections returns when listener is closed.
func (e *export) serveConnections(listener *net.TCPListener) error {
	ctx, cancel := context.WithCancel(context.Background())
	var handlers sync.WaitGroup
	defer handlers.Wait()
	defer cancel()
	for {
		connection, err := listener.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			return err
		} else if err != nil { // EMFILE and the other errors of accept(2) are temporary.
			slog.Warn("cannot accept an NBD connection", "node", e.nodeName, "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		e.stripe.handshakes.add(connection)
		handlers.Go(func() {
			defer e.stripe.handshakes.remove(connection)
			log := slog.With("node", e.nodeName, "address", connection.RemoteAddr().String())
			log.Info("NBD connection")
			defer connection.Close()
			defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
			if err := e.serveConnection(ctx, connection); err != nil && ctx.Err() == nil && !errors.Is(err, net.ErrClosed) {
				log.Error("cannot serve the NBD connection", "error", err)
			}
			log.Info("NBD connection ended")
		})
	}
}

// serveConnection changes nothing before the client is authenticated.
func (e *export) serveConnection(ctx context.Context, connection *net.TCPConn) error {
	if err := connection.SetKeepAliveConfig(keepAliveConfig); err != nil {
		return err
	}
	socket, err := nbdserver.NewSocket(connection)
	if err != nil {
		return err
	}
	session, clientFlags, err := nbdclient.AcceptTLS(socket, e.stripe.tlsConfig)
	if err != nil {
		return err
	}
	e.stripe.handshakes.remove(connection)
	request, firstOption, err := nbdclient.ReadSessionRequest(session)
	if errors.Is(err, io.EOF) { // The client is nbdclient.CheckServers.
		return nil
	} else if err != nil {
		return err
	}
	c := &client{socket: socket, session: request, ended: make(chan struct{})}
	defer close(c.ended)
	err = e.admitConnection(ctx, c)
	if firstOption == nil {
		err = errors.Join(err, nbdclient.AnswerSessionRequest(session, c.isProvisional, err))
	}
	if err != nil {
		return err
	}
	description := nbdclient.ExportDescription{ServerID: e.stripe.serverID, NodeName: e.nodeName}
	served := nbdserver.Export{Disk: e.stripe.disk, Name: e.stripe.exportName, Description: description.Encode(), WriteSwitch: &e.writeSwitch}
	return nbdserver.NewConnection(served, socket, session, firstOption).Serve(clientFlags)
}

// admitConnection lets no other session take the disk from a node that is switched on.
func (e *export) admitConnection(ctx context.Context, c *client) error {
	ctx, cancel := context.WithTimeout(ctx, disconnectTimeout)
	defer cancel()
	for {
		if err := e.replaceConnection(c); !errors.Is(err, errExportInUse) || wait.Sleep(ctx, disconnectPollInterval) != nil {
			return err
		}
	}
}

// isInUse requires mutex.
func (e *export) isInUse() bool {
	if e.current == nil {
		return false
	}
	select {
	case <-e.current.ended:
		return false
	default:
		return e.writeSwitch.IsOn()
	}
}

// isUnassigned requires mutex. It reports whether no switch and no new session has followed the start of the server.
func (e *export) isUnassigned() bool {
	return !e.wasSwitched && (e.current == nil || e.current.isProvisional)
}

// checkAdmission requires mutex. The client has abandoned each attempt before the last admitted one.
func (e *export) checkAdmission(request nbdclient.SessionRequest) error {
	switch {
	case request.Attempt == 0 && e.isInUse():
		return errExportInUse
	case request.Attempt == 0:
		return nil
	case e.isUnassigned() && (e.current == nil || request.ID != e.current.session.ID):
		return nil
	case e.current == nil || request.ID != e.current.session.ID || request.Attempt <= e.current.session.Attempt:
		return errSessionReplaced
	case !e.state.Writable && e.state.Generation != e.admittedGeneration:
		return errSessionFenced
	}
	return nil
}

// replaceConnection ends the previous connection first, and waits for its running requests. It could still deliver
// delayed writes, which must not land after those of the new connection.
func (e *export) replaceConnection(c *client) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if err := e.checkAdmission(c.session); err != nil {
		return err
	}
	c.isProvisional = c.session.Attempt > 0 && e.isUnassigned()
	e.endConnection()
	if c.isProvisional && c.session.ConfirmedServerID == e.stripe.serverID {
		c.isProvisional = false
		e.setSwitch(true)
	}
	e.current, e.admittedGeneration = c, e.state.Generation
	return nil
}

// endConnection requires mutex.
func (e *export) endConnection() {
	if e.current != nil {
		_ = e.current.socket.Close() // It fails only if it is closed.
		<-e.current.ended
		e.current = nil
	}
}

// setSwitch requires mutex.
func (e *export) setSwitch(isOn bool) {
	e.writeSwitch.Set(isOn)
	e.state, e.wasSwitched = exportState{Writable: isOn, Generation: e.state.Generation + 1}, true
	if isOn {
		slog.Info("enabled writes", "node", e.nodeName)
	} else {
		slog.Info("disabled writes", "node", e.nodeName)
	}
}

func (e *export) getState() (exportState, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.state, nil
}

func (e *export) disableWrites() (exportState, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.setSwitch(false)
	return e.state, nil
}

// enableWrites compares generation, so that a request delayed in the network cannot undo a later fence.
func (e *export) enableWrites(generation uint64) (exportState, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if generation != e.state.Generation {
		return e.state, errStaleGeneration
	}
	if e.current != nil && e.current.isProvisional { // Its node may have been fenced by an earlier server process.
		e.endConnection()
	}
	e.setSwitch(true)
	return e.state, nil
}
