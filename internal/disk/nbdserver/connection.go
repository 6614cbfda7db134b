package nbdserver

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sync/semaphore"
)

// The transmission phase of the NBD protocol. Its error numbers are those of Linux.
const (
	requestMagic       = 0x25609513
	replyMagic         = 0x67446698
	requestHeaderBytes = 28
	replyHeaderBytes   = 16
	maxPayloadBytes    = 32 << 20

	commandRead       = 0
	commandWrite      = 1
	commandDisconnect = 2
	commandFlush      = 3
)

const (
	maxSmallReadBytes = 64 << 10
	// A connection reads no further request while it has maxRequestCount, or while its writes and small reads have maxPayloadBytes.
	maxRequestCount = 1024
	// maxLargeReadBytes bounds the large reads of a connection that are running, or wait for the socket.
	maxLargeReadBytes = 2 << 20
	// maxBatchBytes is the most plaintext in one write to the socket: a stripe unit and its header.
	maxBatchBytes = 256<<10 + replyHeaderBytes
)

var errSwitchedOff = errors.New("the export's writes are switched off")

// Export is what one client sees of a Disk.
type Export struct {
	Disk              *Disk
	Name, Description string
	WriteSwitch       *WriteSwitch
}

// Connection serves one client.
type Connection struct {
	export Export
	socket *Socket
	// session is the TLS session on socket, and input the rest of what the client sends.
	session io.ReadWriter
	input   io.Reader
	size    int64

	running                      sync.WaitGroup
	requestSlots                 slots
	payloadBytes, largeReadBytes *semaphore.Weighted
	// The reply to a large read takes largeReplyLock first, so one of them at most waits for replyLock.
	largeReplyLock, replyLock slots
}

type request struct {
	command uint16
	cookie  uint64
	offset  int64
	length  int
}

// NewConnection returns a Connection for a client that has established session on socket. consumed is the start of its next
// option, which the caller has already read.
func NewConnection(export Export, socket *Socket, session io.ReadWriter, consumed []byte) *Connection {
	return &Connection{
		export: export, socket: socket, session: session, input: io.MultiReader(bytes.NewReader(consumed), session),
		requestSlots: make(slots, maxRequestCount), largeReplyLock: make(slots, 1), replyLock: make(slots, 1),
		payloadBytes: semaphore.NewWeighted(maxPayloadBytes), largeReadBytes: semaphore.NewWeighted(maxLargeReadBytes),
	}
}

// Serve returns after the client's end or the close of the socket, once no request is running. clientFlags is
// the client's answer to the greeting.
func (c *Connection) Serve(clientFlags uint32) (err error) {
	if c.size, err = c.export.Disk.getSize(); err != nil {
		return fmt.Errorf("get the disk size: %w", err)
	}
	if err = c.negotiateExport(clientFlags); err == nil {
		err = c.startRequests()
	}
	if err != nil { // A client that does not read must not delay the return.
		_ = c.socket.Close() // err is the cause.
	}
	if c.running.Wait(); errors.Is(err, io.EOF) || errors.Is(err, errAborted) {
		return nil
	}
	return err
}

// startRequests returns nil after NBD_CMD_DISC.
func (c *Connection) startRequests() error {
	for header := make([]byte, requestHeaderBytes); ; {
		if _, err := io.ReadFull(c.input, header); err != nil {
			return err
		}
		order := binary.BigEndian
		r := request{command: order.Uint16(header[6:]), cookie: order.Uint64(header[8:]), offset: int64(order.Uint64(header[16:]))}
		if magic, length := order.Uint32(header), order.Uint32(header[24:]); magic != requestMagic || length > maxPayloadBytes {
			return fmt.Errorf("a request has magic %#x and length %d, expected %#x and at most %d", magic, length, requestMagic, maxPayloadBytes)
		} else if r.length = int(length); r.command == commandDisconnect {
			return nil
		} else if err := c.startRequest(r); err != nil {
			return err
		}
	}
}

func (c *Connection) startRequest(r request) error {
	var payload *[]byte
	payloadBytes := int64(r.length)
	if r.command == commandRead && r.length > maxSmallReadBytes {
		payloadBytes = 0
	}
	c.requestSlots.acquire()
	_ = c.payloadBytes.Acquire(context.Background(), payloadBytes) // The context does not end.
	if r.command == commandWrite {
		payload = acquireBuffer(r.length)
		if _, err := io.ReadFull(c.input, (*payload)[:r.length]); err != nil {
			return err
		}
	}
	c.running.Go(func() {
		defer c.requestSlots.release()
		defer c.payloadBytes.Release(payloadBytes)
		switch r.command {
		case commandRead:
			c.serveRead(r)
		case commandWrite:
			errno := c.executeWrite(r, (*payload)[:r.length])
			releaseBuffer(payload)
			c.sendReply(r, errno, make([]byte, replyHeaderBytes))
		case commandFlush: // Each answered write is durable.
			c.sendReply(r, 0, make([]byte, replyHeaderBytes))
		default:
			c.sendReply(r, syscall.EINVAL, make([]byte, replyHeaderBytes))
		}
	})
	return nil
}

func (c *Connection) isWithinDisk(r request) bool {
	return r.offset >= 0 && r.offset <= c.size-int64(r.length)
}

func (c *Connection) serveRead(r request) {
	if r.length > maxSmallReadBytes {
		weight := int64(min(r.length, maxLargeReadBytes))
		_ = c.largeReadBytes.Acquire(context.Background(), weight) // The context does not end.
		defer c.largeReadBytes.Release(weight)
	}
	buffer := acquireBuffer(r.length)
	defer releaseBuffer(buffer)
	reply := (*buffer)[:replyHeaderBytes+r.length]
	if !c.isWithinDisk(r) {
		c.sendReply(r, syscall.EINVAL, reply[:replyHeaderBytes])
	} else if err := c.export.Disk.readAt(reply[replyHeaderBytes:], r.offset); err != nil {
		slog.Error("a read of the disk has failed", "offset", r.offset, "length", r.length, "error", err)
		c.sendReply(r, syscall.EIO, reply[:replyHeaderBytes])
	} else {
		c.sendReply(r, 0, reply)
	}
}

// executeWrite returns EPERM only for the switch, because a client takes that for its fence.
func (c *Connection) executeWrite(r request, payload []byte) syscall.Errno {
	if !c.isWithinDisk(r) {
		return syscall.ENOSPC
	}
	err := c.export.Disk.writeAt(c.export.WriteSwitch, payload, r.offset)
	if err == nil {
		return 0
	} else if errors.Is(err, errSwitchedOff) {
		return syscall.EPERM
	}
	slog.Error("a write to the disk has failed", "offset", r.offset, "length", r.length, "error", err)
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EFBIG) {
		return syscall.ENOSPC
	}
	return syscall.EIO
}

// sendReply fills in the header of reply. After a failure it closes the socket, which startRequests then reports.
func (c *Connection) sendReply(r request, errno syscall.Errno, reply []byte) {
	binary.BigEndian.PutUint32(reply, replyMagic)
	binary.BigEndian.PutUint32(reply[4:], uint32(errno))
	binary.BigEndian.PutUint64(reply[8:], r.cookie)
	if len(reply) > replyHeaderBytes+maxSmallReadBytes {
		c.largeReplyLock.acquire()
		defer c.largeReplyLock.release()
	}
	c.replyLock.acquire()
	defer c.replyLock.release()
	ciphertext := acquireBuffer(min(len(reply), maxBatchBytes) - replyHeaderBytes)
	defer releaseBuffer(ciphertext)
	for plaintext := range slices.Chunk(reply, maxBatchBytes) {
		if c.socket.writeBatch(*ciphertext, func() error {
			_, err := c.session.Write(plaintext)
			return err
		}) != nil {
			_ = c.socket.Close()
			return
		}
	}
}
