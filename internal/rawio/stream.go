package rawio

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/eventloop"
)

// maxUnsentKernelBytes bounds the data in the kernel that a later message has to wait behind.
const maxUnsentKernelBytes = 128 << 10

// Receiver consumes the input of a Stream. Its methods must not block.
type Receiver interface {
	// Receive runs on the event loop, and returns how much of input it has consumed. It gets the rest
	// again once more has arrived. An error closes the stream.
	Receive(input []byte) (int, error)
	// HandleClose is called once. Receive may still be running.
	HandleClose(cause error)
}

// Stream is a TCP or TLS connection without a goroutine. An event loop reads it, and any goroutine writes
// it without blocking. Of concurrent calls of Flush, the first one writes for all, without mutex.
type Stream struct {
	descriptor *Descriptor
	// session is nil for plaintext.
	session  *tls.Conn
	receiver Receiver

	// These belong to the event loop. isReadable allows one read for each event.
	input      []byte
	isReadable bool

	mutex   sync.Mutex
	drained sync.Cond
	source  *eventloop.Source
	// Output moves from plaintext, which only TLS uses, to output. The active Flush owns encrypting and sending.
	plaintext, encrypting, output, sending []byte
	sentLength                             int
	isFlushing, isFull                     bool
	err                                    error
}

// NewStream takes over a result of WrapSocket, or a TLS connection on one that has no buffered input. A Receiver
// gets up to inputBytes at a time.
func NewStream(connection net.Conn, inputBytes int) (*Stream, error) {
	s := &Stream{input: make([]byte, 0, inputBytes)}
	s.drained.L = &s.mutex
	if s.session, _ = connection.(*tls.Conn); s.session != nil {
		connection = s.session.NetConn()
	}
	wrapped, isWrapped := connection.(*socket)
	if !isWrapped {
		return nil, fmt.Errorf("connection has type %T, expected a result of WrapSocket", connection)
	}
	descriptor, err := detachSocket(wrapped.TCPConn)
	if err != nil {
		return nil, err
	}
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentKernelBytes) // It only lowers latency.
	s.descriptor = NewDescriptor(descriptor)
	wrapped.stream.Store(s)
	return s, nil
}

// Start passes the input to receiver on loop. It must precede all other calls. A failure closes the stream.
func (s *Stream) Start(loop eventloop.ID, receiver Receiver) {
	var err error
	s.mutex.Lock()
	s.receiver = receiver
	s.source, err = loop.Watch(s.descriptor.number, unix.EPOLLIN, s.handleEvents)
	if s.mutex.Unlock(); err != nil {
		s.Close(err)
	}
}

func (s *Stream) handleEvents(events uint32) {
	if events&unix.EPOLLOUT != 0 {
		s.mutex.Lock()
		s.isFull = false
		s.source.SetEvents(unix.EPOLLIN)
		s.mutex.Unlock()
		s.Flush()
	}
	if s.isReadable = events != unix.EPOLLOUT; s.isReadable {
		if err := s.deliverInput(); err != nil && !errors.Is(err, syscall.EAGAIN) {
			s.Close(err)
		}
	}
}

func (s *Stream) deliverInput() (err error) {
	// TLS returns one record at a time. It resumes a partial one after EAGAIN, which is a temporary net.Error.
	for err == nil && (s.isReadable || s.session != nil) {
		var length int
		free := s.input[len(s.input):cap(s.input)]
		switch {
		case len(free) == 0:
			return io.ErrShortBuffer
		case s.session == nil:
			length, err = s.readSocket(free)
		default:
			length, err = s.session.Read(free)
		}
		if input := s.input[:len(s.input)+length]; length > 0 {
			consumed, receiveErr := s.receiver.Receive(input)
			if receiveErr != nil {
				return receiveErr
			} else if s.input = input; consumed > 0 {
				s.input = append(input[:0], input[consumed:]...)
			}
		}
	}
	return err
}

func (s *Stream) readSocket(buffer []byte) (int, error) {
	if !s.isReadable {
		return 0, syscall.EAGAIN
	}
	s.isReadable = false
	length, err := transferSocket(s.descriptor, syscall.SYS_RECVFROM, "read", buffer)
	if err == nil && length == 0 {
		return 0, io.EOF
	}
	return length, err
}

func (s *Stream) queueCiphertext(data []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.output = append(s.output, data...)
}

// Queue appends header and body to the output, and returns the number of unsent bytes before them.
func (s *Stream) Queue(header, body []byte) (unsentBytes int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queue := &s.output
	if s.session != nil {
		queue = &s.plaintext
	}
	if unsentBytes = s.countUnsentBytes(); s.err == nil {
		*queue = append(append(*queue, header...), body...)
	}
	return unsentBytes
}

func (s *Stream) countUnsentBytes() int {
	return len(s.plaintext) + len(s.output) + len(s.sending) - s.sentLength
}

// Flush writes the output. The event loop writes what the socket does not take at once.
func (s *Stream) Flush() {
	var err error
	s.mutex.Lock()
	if !s.isFlushing {
		s.isFlushing = true
		for err == nil && !s.isFull && s.countUnsentBytes() > 0 {
			err = s.advanceOutput()
		}
		s.isFlushing = false
		s.drained.Broadcast()
	}
	if s.mutex.Unlock(); err != nil {
		s.Close(err)
	}
}

// advanceOutput encrypts or writes once, and releases mutex for that time.
func (s *Stream) advanceOutput() error {
	if len(s.plaintext) > 0 {
		s.plaintext, s.encrypting = s.encrypting[:0], s.plaintext
		s.mutex.Unlock()
		_, err := s.session.Write(s.encrypting)
		s.mutex.Lock()
		return err
	}
	if s.sentLength == len(s.sending) {
		s.output, s.sending, s.sentLength = s.sending[:0], s.output, 0
	}
	s.mutex.Unlock()
	length, err := transferSocket(s.descriptor, syscall.SYS_SENDTO, "write", s.sending[s.sentLength:])
	s.mutex.Lock()
	if s.sentLength += length; errors.Is(err, syscall.EAGAIN) {
		s.isFull = true
		s.source.SetEvents(unix.EPOLLIN | unix.EPOLLOUT)
		return nil
	}
	return err
}

// Drain is Flush, and then waits until the socket has taken all output. It returns the cause of a close.
func (s *Stream) Drain() error {
	s.Flush()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.err == nil && (s.isFlushing || s.isFull) {
		s.drained.Wait()
	}
	return s.err
}

// Close discards the unsent output and closes the socket. Only the first cause is reported.
func (s *Stream) Close(cause error) {
	s.mutex.Lock()
	isFirst := s.err == nil
	if isFirst {
		s.err = cause
		s.drained.Broadcast()
	}
	if s.mutex.Unlock(); !isFirst {
		return
	}
	if s.source != nil {
		s.source.Remove()
	}
	_ = s.descriptor.Close() // A socket has no delayed errors.
	s.receiver.HandleClose(cause)
}
