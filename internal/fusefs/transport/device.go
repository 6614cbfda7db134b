// Package transport mounts a FUSE file system, reads its requests, and writes its replies and notifications.
// It uses go-fuse's message types but not its server, which costs a thread and an allocation for each request.
//
// Lock order: Device.reading, then Device.closing, syncPage.mutex or workerPool.mutex.
package transport

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/chunkio"
	"github.com/leasefs/leasefs/internal/eventloop"
	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/rawio"
	"github.com/leasefs/leasefs/internal/wait"
)

// Handler serves the requests of a Device.
type Handler interface {
	// Inspect sees every request in the kernel's order, and must not block. It reports whether r needs Answer.
	Inspect(r Request) (needsAnswer bool)
	// Answer runs on a goroutine of its own, and writes the reply if it acquires claim. scratch has ScratchBytes.
	// cancel is closed by Device.Interrupt. All four are reused for a later request.
	Answer(cancel <-chan struct{}, r Request, scratch []byte, claim *ReplyClaim)
}

// Device is the connection of a mount.
type Device struct {
	// CopiesPagesForWriteback means that the kernel counts a page as clean before its WRITE is answered.
	CopiesPagesForWriteback bool
	// RefusesSharedMappings means that the kernel fails each mmap with MAP_SHARED, so that no page is ever dirty.
	RefusesSharedMappings bool
	// LacksNameExpiry means that the kernel can drop a cached name only together with the mounts below it. So no name may get a timeout.
	LacksNameExpiry bool
	// Number is the st_dev of the mount's files.
	Number     uint64
	descriptor *rawio.Descriptor
	attachment Attachment
	syncPage   *syncPage
	memory     requestMemory
	workers    workerPool
	// stopped is closed under closing, after stopError is set.
	stopped   chan struct{}
	stopError error
	// source is nil until Serve, and is guarded by closing.
	source  *eventloop.Source
	closing sync.Mutex

	// hasPollingWorker is set during pollOnWorker.
	hasPollingWorker atomic.Bool
	// reading guards the rest. Only Close waits for it, because the device is level-triggered.
	reading  sync.Mutex
	buffer   []byte
	detector serialDetector
	// shouldDefer is nil except during a handover.
	shouldDefer func(Request) bool
	deferred    []deferredRequest
}

// Mount attaches a file system at mountPoint. Calls on it block until Serve runs. The requests in flight hold
// about memoryLimit bytes at most.
func Mount(source, mountPoint string, options []string, memoryLimit int64) (*Device, error) {
	descriptor, page, err := mountConnection(NodeSubtype, source, mountPoint, options, true)
	if err != nil {
		return nil, err
	}
	d := &Device{descriptor: rawio.NewDescriptor(descriptor), syncPage: page, stopped: make(chan struct{})}
	d.memory.limitBytes, d.memory.changed, d.workers.memory = memoryLimit, make(chan struct{}, 1), &d.memory
	if err = d.answerInit(descriptor); err == nil {
		err = unix.SetNonblock(descriptor, true)
	}
	attachment, identifyErr := IdentifyAttachment(mountPoint)
	d.attachment, d.Number = attachment, attachment.deviceNumber
	if err = errors.Join(err, identifyErr); err != nil {
		return nil, errors.Join(err, d.Unmount(), d.Close())
	}
	return d, nil
}

// Unmount detaches the mount, and must precede Close. Files that are still open keep working until then.
func (d *Device) Unmount() (err error) {
	flags := unix.MNT_DETACH
	if d.closing.Lock(); d.source == nil || d.isStopped() {
		flags |= unix.MNT_FORCE // Nobody would answer the DESTROY of a fuseblk mount.
	}
	d.closing.Unlock()
	d.descriptor.Use(func(number uintptr) { err = d.attachment.detach(int(number), flags) })
	return err
}

// Close ends Serve, after which the device reads no request. Unless another process has the connection, every later call on the mount fails.
func (d *Device) Close() error {
	d.stop(nil)
	d.reading.Lock()
	defer d.reading.Unlock()
	return errors.Join(d.descriptor.Close(), d.syncPage.close())
}

func (d *Device) stop(err error) {
	d.closing.Lock()
	defer d.closing.Unlock()
	if d.source != nil {
		d.source.Remove()
	}
	d.detector.relay.stop()
	if !d.isStopped() {
		d.stopError = err
		close(d.stopped)
	}
}

func (d *Device) isStopped() bool {
	select {
	case <-d.stopped:
		return true
	default:
		return false
	}
}

// HasEnded reports whether no further request can arrive. It does not depend on a read of the device.
func (d *Device) HasEnded() bool { return d.HasConnectionEnded() || d.isStopped() }

// OpenMountReference returns a descriptor that keeps an unmount from ending the connection. If isCloned, it refers to a
// detached copy of the mount, which needs CAP_SYS_ADMIN. Otherwise it makes the mount busy.
func (d *Device) OpenMountReference(isCloned bool) (int, error) {
	return d.attachment.openReference(isCloned)
}

// Stopped is closed once the device reads no more requests.
func (d *Device) Stopped() <-chan struct{} { return d.stopped }

// WaitForStop returns nil if the connection has ended, and otherwise the error that has stopped the device.
func (d *Device) WaitForStop() error {
	<-d.stopped
	return d.stopError
}

// Serve passes requests to handler until the mount is removed or the device is closed.
func (d *Device) Serve(handler Handler) (err error) {
	d.workers.handler, d.buffer = handler, chunkio.GetBuffer(chunkio.MessageBytes)
	if d.workers.poll = d.pollOnWorker; d.workers.log.shared == nil {
		d.workers.log.shared = new(RequestLog)
	}
	d.forwardSyncs(handler)
	d.detector.load = cpuLoad{countRunnable: procinfo.Host.CountRunnableThreads, readIdleTime: procinfo.Host.ReadIdleTime}
	d.closing.Lock()
	if !d.isStopped() {
		d.descriptor.Use(func(number uintptr) {
			if d.source, err = eventloop.Watch(int(number), 0, d.readRequest); err == nil {
				d.source.SpinWhile(func() bool { return eventloop.HasOneProcessor() && d.yield() })
				d.source.SetEvents(unix.EPOLLIN)
			}
		})
	}
	if d.closing.Unlock(); err != nil {
		return err
	} else if !d.isStopped() {
		d.ResumeRequests()
	}
	return d.WaitForStop()
}

// RunRelay speeds up the replies to a serial caller, until Serve ends. It needs a locked thread that ends after it.
func (d *Device) RunRelay() { d.descriptor.Use(d.detector.relay.run) }

// IgnoreThread keeps the requests of one thread of this process from ending the series of a caller.
func (d *Device) IgnoreThread(thread uint32) { d.detector.ignoredThread.Store(thread) }

// HasSerialCaller reports whether one thread has recently made request after request, on a machine with idle CPUs.
func (d *Device) HasSerialCaller() bool { return d.detector.isSerial.Load() }

func (d *Device) yield() bool {
	if !d.detector.isSerial.Load() || !d.reading.TryLock() {
		return d.detector.isSerial.Load()
	}
	defer d.reading.Unlock()
	return d.detector.yield()
}

// pollOnWorker has an idle worker poll in place of the event loop while the process has several processors. It then gets
// the next request of a serial caller itself, whereas each hand-off between goroutines would wake another thread.
func (d *Device) pollOnWorker(w *worker) {
	if eventloop.HasOneProcessor() || !d.detector.isSerial.Load() || !d.hasPollingWorker.CompareAndSwap(false, true) {
		return
	}
	defer d.hasPollingWorker.Store(false)
	shouldPoll := func() bool {
		return len(w.requests) == 0 && d.yield() && !eventloop.HasOneProcessor() && d.workers.isNext(w) && !d.memory.isOverLimit()
	}
	if !shouldPoll() {
		return
	}
	_ = d.source.SetSuspended(true) // It fails only for a descriptor that is not watched.
	start := wait.GetMonotonicTime()
	readStart := start
	for d.readRequest(0); shouldPoll(); d.readRequest(0) {
		readStart = wait.GetMonotonicTime()
	}
	eventloop.AddSpinTime(readStart - start)
	if err := d.source.SetSuspended(false); err != nil {
		d.stop(fmt.Errorf("watch /dev/fuse again: %w", err))
	}
}

// readRequest reads one request. The device is level-triggered, so no second read has to find it empty.
func (d *Device) readRequest(uint32) {
	if !d.reading.TryLock() {
		return
	}
	defer d.reading.Unlock()
	readStart := wait.GetMonotonicTime()
	length, errno := d.readAndLog()
	switch errno { //nolint:exhaustive // Any other error ends the connection.
	case 0:
	case syscall.EAGAIN, syscall.ENOENT, syscall.EINTR:
		return
	case syscall.ENODEV, syscall.EBADF:
		d.stop(nil)
		return
	default:
		d.stop(fmt.Errorf("read from /dev/fuse: %w", errno))
		return
	}
	r := Request(d.buffer[:length])
	r.resolveCaller()
	eventloop.AddTransferBytes(r.getTransferBytes())
	if d.detector.noteRequest(r, readStart); d.shouldDefer != nil && d.shouldDefer(r) {
		d.addDeferred(r)
	} else {
		d.dispatch(length)
	}
}

// dispatch requires reading, and handles the request of length bytes in buffer.
func (d *Device) dispatch(length int) {
	r := Request(d.buffer[:length])
	if !d.workers.handler.Inspect(r) {
		return
	}
	w := d.workers.take(r)
	switch {
	case length <= len(w.message):
		r = append(w.message[:0], r...)
	case length <= copyLimitBytes && d.memory.usedBytes.Load() > 0:
		r = chunkio.CopyToBuffer(r)
	default:
		d.buffer = chunkio.GetBuffer(len(d.buffer))
	}
	isOverLimit := false
	if byteCount := countDataBytes(r); byteCount > 0 {
		isOverLimit = d.memory.add(byteCount)
	}
	if w.requests <- r; isOverLimit {
		d.pauseUntilRoom()
	}
}

func (d *Device) pauseUntilRoom() {
	d.closing.Lock()
	defer d.closing.Unlock()
	d.source.SetEvents(0)
	go func() {
		d.memory.waitForRoom()
		d.source.SetEvents(unix.EPOLLIN)
	}()
}

// SuspendMemoryLimit admits every request until the result is called. It is for a request that waits for later ones.
func (d *Device) SuspendMemoryLimit() (resume func()) { return d.memory.suspendLimit() }

// WriteReply ignores errors, which mean that the request or the connection no longer exists.
func (d *Device) WriteReply(reply []byte) {
	_, _ = d.descriptor.Transfer(syscall.SYS_WRITE, reply)
	d.detector.noteReply(CastPrefix[fuse.OutHeader](reply).Unique)
}

// StartReply is WriteReply, except that a copy of reply may reach the kernel only after the return.
func (d *Device) StartReply(reply []byte) {
	if unique := CastPrefix[fuse.OutHeader](reply).Unique; d.detector.tryRelay(unique, NewPart(reply)) {
		d.detector.noteReply(unique)
	} else {
		d.WriteReply(reply)
	}
}

// StartReplyInParts is StartReply for a reply in several buffers. It reports false if the kernel has refused it.
func (d *Device) StartReplyInParts(parts []unix.Iovec) (isSent bool) {
	unique := (*fuse.OutHeader)(unsafe.Pointer(parts[0].Base)).Unique
	defer d.detector.noteReply(unique)
	if d.detector.tryRelay(unique, parts...) {
		return true
	}
	d.descriptor.Use(func(number uintptr) {
		_, _, errno := unix.RawSyscall(unix.SYS_WRITEV, number, uintptr(unsafe.Pointer(&parts[0])), uintptr(len(parts)))
		isSent = errno == 0
	})
	return isSent
}

// Notify writes a notification for which the kernel takes no lock that a request can hold. It reports false if the
// kernel has forgotten the inode.
func (d *Device) Notify(parts ...unix.Iovec) (isKnown bool) {
	d.descriptor.Use(func(number uintptr) {
		_, _, errno := unix.Syscall(unix.SYS_WRITEV, number, uintptr(unsafe.Pointer(&parts[0])), uintptr(len(parts)))
		isKnown = errno == 0
	})
	return isKnown
}

// NewPart describes data as a part of a message.
func NewPart(data []byte) unix.Iovec {
	return unix.Iovec{Base: unsafe.SliceData(data), Len: uint64(len(data))}
}

// NotifyAndWait is Notify for a notification that can wait for pages or for the lock of a directory.
func (d *Device) NotifyAndWait(parts ...unix.Iovec) (isKnown bool) {
	eventloop.ReserveProcessors()
	defer eventloop.ReleaseProcessors()
	return d.Notify(parts...)
}
