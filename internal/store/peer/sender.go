package peer

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"sync"
	"syscall"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"
)

const (
	senderQueueLength = 1024
	warningInterval   = 30 * time.Second
	redialDelay       = 50 * time.Millisecond
	// userTimeout ends a connection whose data stays unacknowledged. After a partition a new
	// connection recovers at once, while TCP's retransmission backoff may take minutes.
	userTimeout = 2 * time.Second
)

func setUserTimeout(socket syscall.RawConn, timeout time.Duration) (err error) {
	if controlErr := socket.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	}); controlErr != nil {
		return controlErr
	}
	return err
}

// Sender delivers Raft messages to one replica in order, and drops them while it is unreachable.
//
// The goroutine that calls Flush writes to the socket, which never blocks. It does so without mutex,
// and also for those that call Flush meanwhile.
type Sender struct {
	Address string
	// Stop ends delivery.
	Stop context.CancelFunc

	mutex        sync.Mutex
	queue, spare []*raftpb.Message
	connection   *Connection // nil while disconnected
	isFlushing   bool
}

// NewSender returns a Sender and the function that connects it until ctx ends or Stop is called.
// That function calls reportLoss after messages may have been lost. If the receiver answers hello.ReadsResponses, it passes the
// connection and the receiver's Hello to readResponses, whose return ends the connection.
func NewSender(ctx context.Context, address string, tlsConfig *tls.Config, hello Hello, reportLoss func(),
	readResponses func(*Connection, Hello) error,
) (*Sender, func()) {
	ctx, cancel := context.WithCancel(ctx)
	sender := &Sender{Address: address, Stop: cancel}
	return sender, func() {
		warnings := rate.Sometimes{Interval: warningInterval}
		for ctx.Err() == nil {
			connection, err := dialSocket(ctx, address, tlsConfig, hello, newSenderSocket)
			if err == nil {
				err = sender.useConnection(connection, readResponses)
				_ = connection.Close() // err is the cause
			}
			if ctx.Err() != nil {
				return
			}
			if hello.Purpose == PurposeControl {
				warnings.Do(func() { slog.Warn("replica is unreachable", "address", address, "error", err) })
			}
			time.Sleep(redialDelay)
			sender.mutex.Lock()
			sender.queue = nil
			sender.mutex.Unlock()
			reportLoss()
		}
	}
}

// NewResponseSender answers the Hello of an accepted connection, which has ReadsResponses, with own. The result sends on that
// connection, and drops messages once it has ended.
func NewResponseSender(connection *Connection, own Hello) (*Sender, error) {
	own.Version = protocolVersion
	return &Sender{connection: connection}, connection.WriteJSON(own)
}

// useConnection returns when the connection fails.
// Without a pending read, the first vote request to a restarted replica would be lost.
func (sender *Sender) useConnection(connection *Connection, readResponses func(*Connection, Hello) error) error {
	connection.Timeout = 0
	sender.setConnection(connection)
	defer sender.setConnection(nil)
	sender.Flush()
	var receiver Hello
	if err := connection.ReadJSON(&receiver); err != nil {
		return err
	}
	return readResponses(connection, receiver)
}

func (sender *Sender) setConnection(connection *Connection) {
	sender.mutex.Lock()
	defer sender.mutex.Unlock()
	sender.connection = connection
}

// TryQueue queues message for the next Flush and reports whether the queue had room.
func (sender *Sender) TryQueue(message *raftpb.Message) bool {
	sender.mutex.Lock()
	defer sender.mutex.Unlock()
	if len(sender.queue) >= senderQueueLength {
		return false
	}
	sender.queue = append(sender.queue, message)
	return true
}

// Flush sends the queued messages without blocking.
func (sender *Sender) Flush() {
	sender.mutex.Lock()
	defer sender.mutex.Unlock()
	for !sender.isFlushing && sender.connection != nil && len(sender.queue) > 0 {
		connection, messages := sender.connection, sender.queue
		sender.queue, sender.isFlushing = sender.spare, true
		sender.mutex.Unlock()
		var err error
		for _, message := range messages {
			err = cmp.Or(err, connection.WriteMessage(message))
		}
		if cmp.Or(err, connection.Flush()) != nil {
			_ = connection.Close() // ends useConnection
		}
		clear(messages)
		sender.mutex.Lock()
		sender.spare, sender.isFlushing = messages[:0], false
	}
}
