package calltrace

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// The death of a tracer kills a thread that has not stopped yet, because its call could otherwise succeed too early. A Delegate moves the
// tracer to a process that outlives this one, and that then gives the call EIO.
//
// Each Stop has a connection of its own. The client sends the target. The server sends events, and closes the connection when it has released the thread.

type target struct {
	Thread        uint32
	FirstArgument uint64
	Is32Bit       bool
}

type eventKind int

const (
	// eventCheck is answered with the result of Call.IsWaiting.
	eventCheck eventKind = iota
	// eventAttached has the result of Stop.
	eventAttached
	// eventStopped is answered with an Action.
	eventStopped
)

type event struct {
	Kind  eventKind
	Error string
}

// Delegate is the client of a process that runs Serve. It is safe for concurrent use.
type Delegate struct{ control *net.UnixConn }

// NewDelegate also returns the argument of Serve, which the caller must close once the other process has it.
func NewDelegate() (*Delegate, *os.File, error) {
	control, peer, err := createSocketPair()
	if err != nil {
		return nil, nil, err
	}
	return &Delegate{control}, peer, nil
}

// Close leaves the running stops unchanged.
func (d *Delegate) Close() error { return d.control.Close() }

// Stop is the function Stop, with the other process as the tracer. It waits while that process is paused. This process is the tracer if the
// other has ended, or if the call has SurvivesTracer.
func (d *Delegate) Stop(call Call, decide func(context.Context) Action) error {
	if call.SurvivesTracer {
		return Stop(call, decide)
	}
	connection, err := d.connect()
	if err != nil {
		return Stop(call, decide)
	}
	attached := make(chan error)
	stoppedCount.Add(1)
	go func() {
		defer stoppedCount.Add(-1)
		defer close(attached)
		defer connection.Close()
		answerEvents(connection, call, decide, attached)
	}()
	if err, isAnswered := <-attached; isAnswered {
		return err
	}
	return Stop(call, decide)
}

func (d *Delegate) connect() (*net.UnixConn, error) {
	connection, peer, err := createSocketPair()
	if err != nil {
		return nil, err
	}
	defer peer.Close()
	if _, _, err := d.control.WriteMsgUnix([]byte{0}, unix.UnixRights(int(peer.Fd())), nil); err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return connection, nil
}

// answerEvents returns at the end of connection. It ignores a failed write, because the next read fails too.
func answerEvents(connection net.Conn, call Call, decide func(context.Context) Action, attached chan<- error) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	encoder, decoder := json.NewEncoder(connection), json.NewDecoder(connection)
	_ = encoder.Encode(target{call.Thread, call.FirstArgument, call.Is32Bit})
	for received := (event{}); decoder.Decode(&received) == nil; {
		switch {
		case received.Kind == eventCheck:
			_ = encoder.Encode(call.IsWaiting())
		case received.Kind == eventStopped:
			go func() { _ = encoder.Encode(decide(ctx)) }()
		case received.Error != "":
			attached <- errors.New(received.Error)
		default:
			attached <- nil
		}
	}
}

// Serve traces the calls of a Delegate, and returns once that is closed. clientLifetime must end with the client's process, whose descriptors
// can stay open. Each call whose Stop may have succeeded then gets EIO. This process should exit only if HasStoppedCalls is false after that.
func Serve(clientLifetime context.Context, socket *os.File) error {
	control, err := convertSocket(socket)
	if err != nil {
		return err
	}
	defer control.Close()
	for rights := make([]byte, unix.CmsgSpace(4)); ; {
		_, rightsLength, _, _, err := control.ReadMsgUnix(make([]byte, 1), rights)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		// After an error, the client sees the end of its connection.
		if connection, err := parseConnection(rights[:rightsLength]); err == nil {
			go serveStop(clientLifetime, connection)
		}
	}
}

func serveStop(clientLifetime context.Context, connection net.Conn) {
	defer connection.Close()
	defer context.AfterFunc(clientLifetime, func() { _ = connection.Close() })()
	encoder, decoder := json.NewEncoder(connection), json.NewDecoder(connection)
	tryAsk := func(kind eventKind, answer any) bool {
		return clientLifetime.Err() == nil && encoder.Encode(event{Kind: kind}) == nil && decoder.Decode(answer) == nil
	}
	var received target
	if decoder.Decode(&received) != nil {
		return
	}
	// A client that has ended before its last answer has not replied to the call, which therefore fails.
	isWaiting := func() bool {
		answer := false
		isAnswered := tryAsk(eventCheck, &answer)
		return isAnswered && answer
	}
	decide := func(context.Context) Action {
		if action := Fail; tryAsk(eventStopped, &action) {
			return action
		}
		return Fail
	}
	call := Call{Thread: received.Thread, FirstArgument: received.FirstArgument, Is32Bit: received.Is32Bit, IsWaiting: isWaiting}
	traceCall(call, decide, func(err error) {
		attached := event{Kind: eventAttached}
		if err != nil {
			attached.Error = err.Error()
		}
		_ = encoder.Encode(attached) // The next question fails too.
	})
}

func createSocketPair() (*net.UnixConn, *os.File, error) {
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	peer := os.NewFile(uintptr(sockets[1]), "calltrace")
	connection, err := convertSocket(os.NewFile(uintptr(sockets[0]), "calltrace"))
	if err != nil {
		return nil, nil, errors.Join(err, peer.Close())
	}
	return connection, peer, nil
}

// convertSocket closes socket.
func convertSocket(socket *os.File) (*net.UnixConn, error) {
	defer socket.Close()
	connection, err := net.FileConn(socket)
	if err != nil {
		return nil, err
	}
	return connection.(*net.UnixConn), nil
}

func parseConnection(rights []byte) (*net.UnixConn, error) {
	messages, err := unix.ParseSocketControlMessage(rights)
	if err != nil || len(messages) == 0 {
		return nil, errors.Join(errors.New("the message has no descriptor"), err)
	}
	descriptors, err := unix.ParseUnixRights(&messages[0])
	if err != nil || len(descriptors) == 0 {
		return nil, errors.Join(errors.New("the message has no descriptor"), err)
	}
	return convertSocket(os.NewFile(uintptr(descriptors[0]), "calltrace"))
}
