package nbdclient

import (
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"sync"
	"syscall"

	"github.com/leasefs/leasefs/internal/eventloop"
	"github.com/leasefs/leasefs/internal/rawio"
)

// The transmission phase of the NBD protocol, with simple replies. A command includes its flags.
const (
	requestMagic        = 0x25609513
	replyMagic          = 0x67446698
	requestHeaderBytes  = 28
	replyHeaderBytes    = 16
	commandRead         = 0
	commandDurableWrite = 1<<16 | 1

	inputBufferBytes = 128 << 10
)

type request struct {
	// unfilled is the part of a read's buffer that has not arrived.
	unfilled []byte
	result   chan error
}

var requestPool = sync.Pool{New: func() any { return &request{result: make(chan error, 1)} }}

func (r *request) waitForReply() error {
	err := <-r.result
	r.unfilled = nil
	requestPool.Put(r)
	return err
}

// connection multiplexes requests to one server. The event loop receives the replies, so a request holds no thread.
type connection struct {
	address string
	stream  *rawio.Stream
	claim   io.Closer
	export  exportInfo

	mutex      sync.Mutex
	pending    map[uint64]*request
	lastCookie uint64
	// receivingCookie identifies the request whose data comes next, or is 0 if a header does.
	receivingCookie uint64
	err             error
}

func startConnection(session *tls.Conn, claim io.Closer, export exportInfo) (c *connection, err error) {
	c = &connection{address: session.RemoteAddr().String(), claim: claim, export: export, pending: map[uint64]*request{}}
	if c.stream, err = rawio.NewStream(session, inputBufferBytes); err != nil {
		return nil, err
	}
	c.stream.Start(eventloop.Main, c)
	return c, nil
}

func (c *connection) sendRequest(command uint32, buffer []byte, offset int64) *request {
	r := requestPool.Get().(*request) //nolint:forcetypeassert // The pool has one type.
	payload := buffer
	if command == commandRead {
		r.unfilled, payload = buffer, nil
	}
	cookie, err := c.registerRequest(r)
	if err != nil {
		r.result <- err
		return r
	}
	var header [requestHeaderBytes]byte
	binary.BigEndian.PutUint32(header[0:], requestMagic)
	binary.BigEndian.PutUint32(header[4:], command)
	binary.BigEndian.PutUint64(header[8:], cookie)
	binary.BigEndian.PutUint64(header[16:], uint64(offset))
	binary.BigEndian.PutUint32(header[24:], uint32(len(buffer)))
	c.stream.Queue(header[:], payload)
	eventloop.ScheduleFlush(c.stream)
	return r
}

func (c *connection) registerRequest(r *request) (cookie uint64, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err == nil {
		c.lastCookie++
		c.pending[c.lastCookie] = r
	}
	return c.lastCookie, c.err
}

func (c *connection) getError() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.err
}

// Receive implements rawio.Receiver.
func (c *connection) Receive(input []byte) (consumed int, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.err == nil {
		var errno syscall.Errno
		if c.receivingCookie == 0 {
			header := input[consumed:]
			if len(header) < replyHeaderBytes {
				break
			}
			errno, c.receivingCookie = syscall.Errno(binary.BigEndian.Uint32(header[4:])), binary.BigEndian.Uint64(header[8:])
			if binary.BigEndian.Uint32(header) != replyMagic || c.pending[c.receivingCookie] == nil {
				return 0, fmt.Errorf("the reply header %x matches no request", header[:replyHeaderBytes])
			}
			consumed += replyHeaderBytes
		}
		r := c.pending[c.receivingCookie]
		if errno == 0 {
			length := copy(r.unfilled, input[consumed:])
			if consumed, r.unfilled = consumed+length, r.unfilled[length:]; len(r.unfilled) > 0 {
				break
			}
		}
		delete(c.pending, c.receivingCookie)
		c.receivingCookie = 0
		r.result <- c.convertErrno(errno)
	}
	return consumed, c.err
}

// convertErrno relies on NBD's error numbers being those of Linux.
func (c *connection) convertErrno(errno syscall.Errno) error {
	switch errno { //nolint:exhaustive // The default covers the rest.
	case 0:
		return nil
	case syscall.EPERM:
		return fmt.Errorf("NBD server %s: %w", c.address, ErrWriteRejected)
	default:
		return fmt.Errorf("NBD server %s: %w", c.address, errno)
	}
}

// HandleClose implements rawio.Receiver.
func (c *connection) HandleClose(cause error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.err = fmt.Errorf("NBD server %s: %w: %s", c.address, ErrConnectionLost, cause.Error())
	for _, r := range c.pending {
		r.result <- c.err
	}
	clear(c.pending)
}
