package nbdclient

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/leasefs/leasefs/internal/disk/straggler"
	"github.com/leasefs/leasefs/internal/eventloop"
	"github.com/leasefs/leasefs/internal/rawio"
	"github.com/leasefs/leasefs/internal/wait"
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
	command uint32
	buffer  []byte
	offset  int64
	// startTick is connection.tickCount at the start.
	startTick   int
	measurement straggler.Request
	result      chan error
	// record is the zero value for a read.
	record writeRecord
}

func (r *request) finish(err error) {
	r.measurement.Finish()
	r.result <- err
}

var requestPool = sync.Pool{New: func() any { return &request{result: make(chan error, 1)} }}

func (r *request) waitForReply() error {
	err := <-r.result
	r.buffer = nil
	requestPool.Put(r)
	return err
}

func (r *request) encodeHeader(cookie uint64) (header [requestHeaderBytes]byte) {
	binary.BigEndian.PutUint32(header[0:], requestMagic)
	binary.BigEndian.PutUint32(header[4:], r.command)
	binary.BigEndian.PutUint64(header[8:], cookie)
	binary.BigEndian.PutUint64(header[16:], uint64(r.offset))
	binary.BigEndian.PutUint32(header[24:], uint32(len(r.buffer)))
	return header
}

func (r *request) queue(stream *rawio.Stream, cookie uint64) {
	if header := r.encodeHeader(cookie); r.command == commandRead {
		stream.Queue(header[:], nil)
	} else {
		stream.Queue(header[:], r.buffer)
	}
}

// connection multiplexes the requests of one session with one server, over one link at a time. The event loop receives
// the replies, in any order, so a request holds no thread.
type connection struct {
	// address is resolved, so that every link reaches the same server.
	address    string
	exportName string
	tlsConfig  *tls.Config
	claim      io.Closer
	export     exportInfo
	// session belongs to resumeSession after the first link.
	session SessionRequest
	// lifetime ends when err is set.
	lifetime context.Context
	end      context.CancelFunc
	// identity is nil if a restarted server's stripe cannot be checked.
	identity atomic.Pointer[stripeIdentity]
	// confirmedServerID is that of the next SessionRequest, or nil.
	confirmedServerID atomic.Pointer[string]
	// hasServerRestarted means that export describes an earlier server process.
	hasServerRestarted atomic.Bool

	mutex sync.Mutex
	// link is nil while resumeSession runs.
	link       *link
	pending    map[uint64]*request
	lastCookie uint64
	// silentTicks counts the ticks without a link or with pending requests, since the last reply.
	tickCount, silentTicks, replyTimeoutTicks int
	err                                       error
	// owner is nil unless a member writes through the session.
	owner Owner
	// recentWrites is a ring of the latest of writeCount acknowledged writes.
	recentWrites [recentWriteCount]writeRecord
	writeCount   int
}

// link is one TCP connection. connection.mutex guards the fields after isProvisional.
type link struct {
	connection    *connection
	stream        *rawio.Stream
	isProvisional bool

	// receivingCookie identifies the request whose data comes next, or is 0 if a header does. unfilled is the rest of its buffer.
	receivingCookie uint64
	unfilled        []byte
	silentTicks     int
	isClosed        bool
	// cancelConfirmation is nil without a call of confirmAccess.
	cancelConfirmation context.CancelFunc
}

func (c *connection) sendRequest(command uint32, buffer []byte, offset int64) *request {
	return c.sendMeasuredRequest(command, buffer, offset, 0, straggler.Request{})
}

// sendMeasuredRequest sends a request for offset of the stripe, which is diskOffset of the whole disk.
func (c *connection) sendMeasuredRequest(command uint32, buffer []byte, offset, diskOffset int64, measurement straggler.Request) *request {
	r := requestPool.Get().(*request) //nolint:forcetypeassert // The pool has one type.
	r.command, r.buffer, r.offset, r.measurement, r.record = command, buffer, offset, measurement, writeRecord{}
	if command != commandRead {
		r.record = writeRecord{stripeOffset: offset, diskOffset: diskOffset, length: len(buffer), checksum: computeFirstChecksum(buffer), startedAt: wait.GetMonotonicTime()}
	}
	if cookie, l, err := c.registerRequest(r); err != nil {
		r.finish(err)
	} else if l != nil { // Any later link gets the request from startLink.
		r.queue(l.stream, cookie)
		eventloop.ScheduleFlush(l.stream)
	}
	return r
}

func (c *connection) registerRequest(r *request) (cookie uint64, l *link, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err == nil {
		c.lastCookie++
		c.pending[c.lastCookie], r.startTick = r, c.tickCount
	}
	if c.isWithheld(r) {
		return c.lastCookie, nil, c.err
	}
	return c.lastCookie, c.link, c.err
}

func (c *connection) getError() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.err
}

// Receive implements rawio.Receiver.
func (l *link) Receive(input []byte) (consumed int, err error) {
	c := l.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.link != l {
		return 0, ErrConnectionLost
	}
	l.silentTicks, c.silentTicks, c.replyTimeoutTicks = 0, 0, minReplyTimeoutTicks
	for {
		var errno syscall.Errno
		if l.receivingCookie == 0 {
			header := input[consumed:]
			if len(header) < replyHeaderBytes {
				return consumed, nil
			}
			errno, l.receivingCookie = syscall.Errno(binary.BigEndian.Uint32(header[4:])), binary.BigEndian.Uint64(header[8:])
			r := c.pending[l.receivingCookie]
			if binary.BigEndian.Uint32(header) != replyMagic || r == nil {
				return 0, fmt.Errorf("the reply header %x matches no request", header[:replyHeaderBytes])
			}
			if consumed += replyHeaderBytes; r.command == commandRead && errno == 0 {
				l.unfilled = r.buffer
			}
		}
		length := copy(l.unfilled, input[consumed:])
		if consumed, l.unfilled = consumed+length, l.unfilled[length:]; len(l.unfilled) > 0 {
			return consumed, nil
		}
		r := c.pending[l.receivingCookie]
		if r.command != commandRead {
			c.recordWrite(r.record, errno == 0)
		}
		r.finish(c.convertErrno(errno))
		delete(c.pending, l.receivingCookie)
		l.receivingCookie, l.unfilled = 0, nil
	}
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
func (l *link) HandleClose(cause error) {
	c := l.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if l.cancelConfirmation != nil {
		l.cancelConfirmation()
	}
	if l.isClosed = true; c.link == l {
		c.link = nil
		c.failExpiredReads()
		go c.resumeSession(cause)
	}
}

// close ends the session, and fails the pending requests. Only the first cause is reported.
func (c *connection) close(cause error) {
	c.mutex.Lock()
	if c.err == nil {
		c.err = fmt.Errorf("NBD server %s: %w: %s", c.address, ErrConnectionLost, cause.Error())
	}
	for _, r := range c.pending {
		r.finish(c.err)
	}
	clear(c.pending)
	l := c.link
	c.link = nil
	c.mutex.Unlock()
	if c.end(); l != nil {
		l.stream.Close(cause)
	}
}
