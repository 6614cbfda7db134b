package peer

import (
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"log/slog"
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

func setUserTimeout(_, _ string, socket syscall.RawConn) (err error) {
	if controlErr := socket.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(userTimeout.Milliseconds()))
	}); controlErr != nil {
		return controlErr
	}
	return err
}

// Sender delivers Raft messages to one replica in order, and drops them while it is unreachable.
type Sender struct {
	Address string
	// Stop ends delivery.
	Stop context.CancelFunc

	queue chan *raftpb.Message
}

// NewSender returns a Sender and the function that runs it until ctx ends or Stop is called.
// That function calls reportLoss after messages may have been lost.
func NewSender(ctx context.Context, address string, tlsConfig *tls.Config, hello Hello, reportLoss func()) (*Sender, func()) {
	ctx, cancel := context.WithCancel(ctx)
	sender := &Sender{Address: address, Stop: cancel, queue: make(chan *raftpb.Message, senderQueueLength)}
	return sender, func() {
		warnings := rate.Sometimes{Interval: warningInterval}
		for ctx.Err() == nil {
			connection, err := Dial(ctx, address, tlsConfig, hello)
			if err == nil {
				err = sender.writeQueued(ctx, connection)
				_ = connection.Close() // err is the cause
			}
			if ctx.Err() != nil {
				return
			}
			warnings.Do(func() { slog.Warn("replica is unreachable", "address", address, "error", err) })
			time.Sleep(redialDelay)
			for len(sender.queue) > 0 {
				<-sender.queue
			}
			reportLoss()
		}
	}
}

// TrySend queues message and reports whether the queue had room.
func (sender *Sender) TrySend(message *raftpb.Message) bool {
	select {
	case sender.queue <- message:
		return true
	default:
		return false
	}
}

// writeQueued returns when the connection fails. The receiver never writes, so a read returns only
// then; without it, the first vote request to a restarted replica would be lost.
func (sender *Sender) writeQueued(ctx context.Context, connection *Connection) error {
	closed := make(chan error, 1)
	connection.Timeout = 0
	go func() {
		_, err := connection.readFrame()
		closed <- cmp.Or(err, io.ErrNoProgress)
	}()
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case err := <-closed:
			return err
		case message := <-sender.queue:
			err := connection.WriteMessage(message)
			if err == nil && len(sender.queue) == 0 {
				err = connection.Flush()
			}
			if err != nil {
				return err
			}
		}
	}
}
