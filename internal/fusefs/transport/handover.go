package transport

import (
	"errors"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/rawio"
)

// A deferred request has been read, but gets to the Handler only later, or in another process. Device.reading guards them.

type deferredRequest struct {
	request  Request
	logIndex int
}

// ConnectionState is a Device for another process that has its DuplicateDescriptors.
type ConnectionState struct {
	MountPoint                                                      string
	Number, CoveredNumber                                           uint64
	CopiesPagesForWriteback, RefusesSharedMappings, LacksNameExpiry bool
	// Requests have been read, and have no reply.
	Requests []Request
}

// Descriptors has that of a connection, and then the three of its syncPage, if any.
type Descriptors []int

// Close accepts nil.
func (descriptors Descriptors) Close() {
	for _, descriptor := range descriptors {
		_ = unix.Close(descriptor) // The Device has the same open file.
	}
}

// DuplicateDescriptors returns the argument for Import.
func (d *Device) DuplicateDescriptors() (descriptors Descriptors, err error) {
	connection, err := d.DuplicateConnection()
	if err != nil {
		return nil, err
	} else if descriptors = append(descriptors, connection); d.syncPage == nil {
		return descriptors, nil
	}
	for _, file := range []*os.File{d.syncPage.connection, d.syncPage.abortFile, d.syncPage.device} {
		duplicate, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 0)
		if err != nil {
			descriptors.Close()
			return nil, os.NewSyscallError("fcntl", err)
		}
		descriptors = append(descriptors, duplicate)
	}
	return descriptors, nil
}

// stopServing returns once no request is being read or answered. It accepts a nil receiver.
func (p *syncPage) stopServing() {
	if p != nil {
		_ = p.connection.SetReadDeadline(time.Now()) // It fails only if serve has ended.
		<-p.stopped
	}
}

// DeferRequests defers each later request for which shouldDefer reports true. That must not block.
func (d *Device) DeferRequests(shouldDefer func(Request) bool) {
	d.reading.Lock()
	defer d.reading.Unlock()
	d.shouldDefer = shouldDefer
}

// Defer takes the place of the reply to a request that has had no effect. After ResumeRequests, it repeats r at once.
func (d *Device) Defer(r Request) {
	d.reading.Lock()
	defer d.reading.Unlock()
	if d.addDeferred(r); d.shouldDefer == nil {
		d.dispatchDeferred()
	}
}

// CancelLockWaits interrupts the handlers of blocking lock requests, and sets ReplyClaim.MustDefer.
func (d *Device) CancelLockWaits() {
	d.workers.mutex.Lock()
	defer d.workers.mutex.Unlock()
	for _, w := range d.workers.busy {
		for ; w != nil; w = w.nextInBucket {
			if w.opcode == OpSetLockWait && !w.isInterrupted {
				w.claim.mustDefer.Store(true)
				w.interrupt()
			}
		}
	}
}

// MustDefer reports whether the interrupt of the handler stands for no signal, so that its EINTR must not reach the kernel.
func (c *ReplyClaim) MustDefer() bool { return c.mustDefer.Load() }

// addDeferred requires reading.
func (d *Device) addDeferred(r Request) {
	d.workers.mutex.Lock()
	defer d.workers.mutex.Unlock()
	d.deferred = append(d.deferred, deferredRequest{slices.Clone(r), d.workers.log.add(r)})
}

// ResumeRequests passes the deferred requests to the Handler, and ends DeferRequests.
func (d *Device) ResumeRequests() {
	d.reading.Lock()
	defer d.reading.Unlock()
	d.shouldDefer = nil
	d.dispatchDeferred()
}

// dispatchDeferred requires reading.
func (d *Device) dispatchDeferred() {
	for _, deferred := range d.deferred {
		d.dispatch(copy(d.buffer, deferred.request))
		// The kernel repeats the INTERRUPT of a request that has had one.
		_, _ = d.descriptor.Transfer(syscall.SYS_WRITE, EncodeStatus(deferred.request.GetHeader().Unique|interruptBit, fuse.EAGAIN))
		d.workers.mutex.Lock()
		d.workers.log.release(deferred.logIndex)
		d.workers.mutex.Unlock()
	}
	d.deferred = nil
}

// IsIdle reports whether each request is answered or deferred.
func (d *Device) IsIdle() bool {
	d.reading.Lock()
	defer d.reading.Unlock()
	d.workers.mutex.Lock()
	defer d.workers.mutex.Unlock()
	isBusy := slices.ContainsFunc(d.workers.busy[:], func(w *worker) bool { return w != nil })
	return !isBusy && atomic.LoadUint32(&d.detector.relay.slot) == slotEmpty
}

// Export ends Serve, and returns the argument for Import. The device must be idle and defer all requests. It can send notifications until Close.
func (d *Device) Export() ConnectionState {
	d.syncPage.stopServing()
	d.stop(nil)
	d.reading.Lock()
	defer d.reading.Unlock()
	state := ConnectionState{
		MountPoint: d.attachment.mountPoint, Number: d.Number, CoveredNumber: d.attachment.coveredNumber,
		CopiesPagesForWriteback: d.CopiesPagesForWriteback, RefusesSharedMappings: d.RefusesSharedMappings, LacksNameExpiry: d.LacksNameExpiry,
	}
	for _, deferred := range d.deferred {
		state.Requests = append(state.Requests, deferred.request)
	}
	return state
}

// ErrConnectionEnded reports an unmount or an abort.
var ErrConnectionEnded = errors.New("the mount's connection has ended")

// HasConnectionEnded is HasEnded for a device that may have been exported.
func (d *Device) HasConnectionEnded() bool {
	isEnded := true
	d.descriptor.Use(func(number uintptr) { isEnded = hasEnded(int(number)) })
	return isEnded
}

// Import is Mount for an existing connection. It takes ownership of descriptors.
func Import(descriptors Descriptors, state ConnectionState, memoryLimit int64) *Device {
	d := &Device{
		CopiesPagesForWriteback: state.CopiesPagesForWriteback, RefusesSharedMappings: state.RefusesSharedMappings, LacksNameExpiry: state.LacksNameExpiry,
		Number: state.Number, attachment: Attachment{state.MountPoint, state.Number, state.CoveredNumber},
		descriptor: rawio.NewDescriptor(descriptors[0]), stopped: make(chan struct{}),
	}
	if len(descriptors) > 1 {
		open := func(index int) *os.File { return os.NewFile(uintptr(descriptors[index]), "sync page") }
		d.syncPage = &syncPage{connection: open(1), abortFile: open(2), device: open(3)}
	}
	d.memory.limitBytes, d.memory.changed, d.workers.memory = memoryLimit, make(chan struct{}, 1), &d.memory
	return d
}

// ImportRequests follows SetRequestLog. Serve starts with requests.
func (d *Device) ImportRequests(requests []Request) {
	d.DeferRequests(func(Request) bool { return true })
	for _, r := range requests {
		d.Defer(r)
	}
}
