package fusefs

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"runtime"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/chunkio"
	"github.com/leasefs/leasefs/internal/rawio"
)

const (
	// copyLimitBytes is the largest request that is copied out of the device buffer.
	copyLimitBytes = 64 << 10
	// takeoverDelay exceeds the time of a commit.
	takeoverDelay = 2 * time.Millisecond
)

// deviceReader reads the requests of a device, and answers those of a serial caller itself.
//
// One goroutine at a time owns the reader. If an answer takes longer than takeoverDelay, ownership passes
// to the goroutine of a timer, so a blocked request delays the others by that much at most.
type deviceReader struct {
	connection syscall.RawConn
	// dispatch reports true if it has left the request to answer, which it does only if mayRunInline.
	dispatch func(r request, mayRunInline bool) bool
	answer   func(request)

	buffer   []byte
	detector serialDetector
	result   chan error
}

// serve returns when the mount is removed or the device is closed.
func (d *deviceReader) serve() error {
	d.buffer, d.result = chunkio.GetBuffer(maxTransferBytes+headerBytes), make(chan error, 1)
	d.detector.hasOneProcessor = runtime.GOMAXPROCS(0) == 1
	go d.runUntilTakeover()
	if err := <-d.result; !errors.Is(err, io.EOF) && !errors.Is(err, syscall.ENODEV) {
		return fmt.Errorf("read from /dev/fuse: %w", err)
	}
	return nil
}

func (d *deviceReader) runUntilTakeover() {
	takeover := time.AfterFunc(time.Hour, d.runUntilTakeover)
	for takeover.Stop() {
		d.detector.noteReply()
		r, err := d.readInlineRequest()
		if err != nil {
			d.result <- err
			return
		}
		takeover.Reset(takeoverDelay)
		d.answer(r)
	}
}

// readInlineRequest dispatches requests until it finds one to answer inline.
func (d *deviceReader) readInlineRequest() (r request, err error) {
	pollErr := d.connection.Read(func(descriptor uintptr) (isDone bool) {
		for {
			readStart := time.Now()
			length, errno := rawio.Transfer(syscall.SYS_READ, descriptor, d.buffer)
			switch errno { //nolint:exhaustive // Any other error ends the connection.
			case 0:
				r = d.takeRequest(length)
				if d.dispatch(r, d.detector.noteRequest(r.getHeader().Pid, readStart) && !mayOverlapNextRequest(r)) {
					return true
				}
			case syscall.EAGAIN:
				if !d.detector.yield() {
					return false
				}
			case syscall.ENOENT:
			default:
				err = errno
				return true
			}
		}
	})
	if pollErr != nil { // The poller reports the error condition of an unmounted device without a read.
		slog.Debug("the FUSE connection ended", "error", pollErr)
		return nil, io.EOF
	}
	return r, err
}

func (d *deviceReader) takeRequest(length int) request {
	message := d.buffer[:length]
	if length <= copyLimitBytes {
		return chunkio.CopyToBuffer(message)
	}
	d.buffer = chunkio.GetBuffer(len(d.buffer))
	return message
}

// mayOverlapNextRequest reports whether the thread's next request can arrive while r runs: with
// asynchronous I/O, or in the kernel's readahead and writeback.
func mayOverlapNextRequest(r request) bool {
	switch r.getHeader().Opcode {
	case opRead:
		in := castPrefix[fuse.ReadIn](r)
		return in.Flags&syscall.O_DIRECT != 0 || in.ReadFlags&fuse.READ_LOCKOWNER == 0
	case opWrite:
		in := castPrefix[fuse.WriteIn](r)
		return in.Flags&syscall.O_DIRECT != 0 || in.WriteFlags&fuse.WRITE_CACHE != 0
	}
	return false
}
