package transport

import (
	"runtime"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// loggedBytes covers the header and the fixed arguments of a WRITE.
	loggedBytes = 80
	// logLength exceeds the running requests of all but extreme loads.
	logLength    = 4096
	unlogged     = -1
	interruptBit = 1
)

// RequestLog has the start of each request that a Device has read and may not have answered. In shared memory it
// tells another process which requests a dead server has left. Entries are never cleared; see Clone.IsPending.
type RequestLog struct {
	unloggedCount atomic.Int64
	// latest is written by the kernel, so no instant separates the receipt of a request from its entry.
	latest [loggedBytes]byte
	// entries is a ring, so that an entry also outlasts a reply that the relay has yet to write.
	entries [logLength][loggedBytes]byte
}

// List returns copies of the entries. One that was torn by the death of the server is preceded by its intact copy.
func (l *RequestLog) List() (requests []Request) {
	add := func(entry [loggedBytes]byte) {
		if r := Request(entry[:]); r.GetHeader().Unique != 0 {
			requests = append(requests, r)
		}
	}
	add(l.latest)
	for _, entry := range &l.entries {
		add(entry)
	}
	return requests
}

// HasOverflowed reports whether a running request has no entry.
func (l *RequestLog) HasOverflowed() bool { return l.unloggedCount.Load() > 0 }

// SetRequestLog precedes Serve.
func (d *Device) SetRequestLog(log *RequestLog) { d.workers.log.shared = log }

// logWriter assigns the entries of a RequestLog. Its methods require workerPool.mutex.
type logWriter struct {
	shared    *RequestLog
	isUsed    [logLength]bool
	usedCount int
	lastIndex int
}

// add returns the argument for release.
func (w *logWriter) add(r Request) (index int) {
	if w.usedCount == logLength {
		w.shared.unloggedCount.Add(1)
		return unlogged
	}
	for index = (w.lastIndex + 1) % logLength; w.isUsed[index]; index = (index + 1) % logLength {
	}
	copy(w.shared.entries[index][:], r)
	w.isUsed[index], w.usedCount, w.lastIndex = true, w.usedCount+1, index
	return index
}

func (w *logWriter) release(index int) {
	if index == unlogged {
		w.shared.unloggedCount.Add(-1)
	} else {
		w.isUsed[index], w.usedCount = false, w.usedCount-1
	}
}

// readAndLog requires Device.reading. It reads one request into Device.buffer.
func (d *Device) readAndLog() (length int, errno syscall.Errno) {
	latest := d.workers.log.shared.latest[:]
	parts := [2]unix.Iovec{NewPart(latest), NewPart(d.buffer[loggedBytes:])}
	errno = syscall.EBADF
	d.descriptor.Use(func(number uintptr) {
		var result uintptr
		result, _, errno = syscall.RawSyscall(syscall.SYS_READV, number, uintptr(unsafe.Pointer(&parts[0])), uintptr(len(parts)))
		length = int(result)
	})
	if runtime.KeepAlive(&parts); errno == 0 {
		copy(d.buffer, latest)
	}
	return length, errno
}

// DuplicateConnection returns the device's own open file, for NewClone in another process. The requests that the device has
// read stay pending until the last close of that file, and only it can answer them. It must not be read.
func (d *Device) DuplicateConnection() (duplicate int, err error) {
	err = syscall.EBADF
	d.descriptor.Use(func(number uintptr) { duplicate, err = unix.FcntlInt(number, unix.F_DUPFD_CLOEXEC, 0) })
	return duplicate, err
}

// IsPending reports whether the request with the id unique was read through the open file of c, and has no reply yet. A
// successful reply to its INTERRUPT has no effect, and fails for any other request.
func (c *Clone) IsPending(unique uint64) bool {
	_, err := unix.Write(c.descriptor, EncodeStatus(unique|interruptBit, 0))
	return err == nil
}

// WriteReply ignores errors, which mean that the request no longer exists.
func (c *Clone) WriteReply(reply []byte) { _, _ = unix.Write(c.descriptor, reply) }

// Close fails the pending requests of the open file with ECONNABORTED, unless another process has it too.
func (c *Clone) Close() error { return unix.Close(c.descriptor) }
