// Package fusefs serves a vfs.FileSystem to the Linux kernel, and controls what the kernel caches.
//
// Regular files use direct I/O, so every read and write reaches this process. The kernel caches only
// locked directories, for a time that ends within the node's validity.
// FUSE node ids are inode numbers, which are never reused, except as directoryNodes describes.
package fusefs

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/chunkio"
	"github.com/leasefs/leasefs/internal/fusefs/dcache"
	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/metrics"
	"github.com/leasefs/leasefs/internal/rawio"
	"github.com/leasefs/leasefs/internal/vfs"
)

const (
	maxTransferBytes = 1 << 20
	// headerBytes holds the fixed part of any request or reply.
	headerBytes = 4096

	// Programs do not expect EINTR from a disk, so a call continues after a signal: for interruptDelay if
	// the node has no quorum then, and otherwise for healthyInterruptDelay, which outlasts another node's fence.
	interruptDelay        = 3 * time.Second
	healthyInterruptDelay = 20 * time.Second

	capabilities = fuse.CAP_ATOMIC_O_TRUNC | fuse.CAP_DONT_MASK | fuse.CAP_HANDLE_KILLPRIV_V2 |
		fuse.CAP_SETXATTR_EXT | fuse.CAP_DIRECT_IO_ALLOW_MMAP
)

// Server reads requests from a FUSE device and answers them.
//
// go-fuse decodes and encodes the messages, but this type does the device I/O: replies that allow
// caching need a deadline around the write, and one reader on the runtime's poller costs much less
// CPU than a blocked thread for each request.
type Server struct {
	device           *os.File
	connection       syscall.RawConn
	mountPoint       string
	deviceNumber     uint64
	protocol         *fuse.ProtocolServer
	operations       *operations
	grants           grantTracker
	walkBarriers     barrierSet
	sizeBarriers     barrierSet
	xattrBarriers    barrierSet
	lookups          lastLookups
	directories      directoryNodes
	memory           *requestMemory
	closes           pendingCloses
	writeback        pendingWriteback
	workers          workerPool
	hasDeclinedPolls atomic.Bool
	ringProbe        ringProbe
	// lockWaits has the ids of the blocking lock requests in flight.
	lockWaits sync.Map
	ready     chan struct{}
	// initRequest is read by Mount and answered by Serve.
	initRequest request
}

// request is a message in a buffer from chunkio.GetBuffer.
type request []byte

func (r request) getHeader() *fuse.InHeader { return castPrefix[fuse.InHeader](r) }

// castPrefix interprets the start of an aligned message as a protocol structure.
func castPrefix[Message any](data []byte) *Message {
	var message Message
	return (*Message)(unsafe.Pointer(unsafe.SliceData(data[:unsafe.Sizeof(message)])))
}

// NewServer returns a server that is not yet mounted, for use as the vfs.Kernel of a file system.
func NewServer() *Server {
	s := &Server{ready: make(chan struct{}), memory: &requestMemory{changed: make(chan struct{}, 1)}}
	s.workers.answer, s.grants.names = s.answer, map[*grant]struct{}{}
	return s
}

// Mount attaches fs at mountPoint. Calls block until Serve runs.
func (s *Server) Mount(fs *vfs.FileSystem, source, mountPoint string, options []string) error {
	if err := installDeadlineHandler(); err != nil {
		return fmt.Errorf("install the reply deadline handler: %w", err)
	}
	resolvedMountPoint, err := resolvePath(mountPoint)
	if err == nil {
		s.grants.walker, err = dcache.NewWalker()
	}
	if err != nil {
		return fmt.Errorf("mount at %q: %w", mountPoint, err)
	}
	descriptor, err := mount(source, mountPoint, options)
	if err != nil {
		return fmt.Errorf("mount at %q: %w", mountPoint, err)
	}
	s.mountPoint = resolvedMountPoint
	s.deviceNumber = readKernelCopy(mountPoint).device
	s.memory.limitBytes = fs.GetMemoryLimit() / requestMemoryShare
	s.operations = newOperations(fs, s)
	s.protocol = fuse.NewProtocolServer(s.operations, &fuse.MountOptions{
		MaxWrite: maxTransferBytes, MaxBackground: 1024, EnableLocks: true, EnableAcl: true,
		// Attributes in a listing would have zero timeouts, so the kernel could not use them.
		DisableReadDirPlus: true, ExplicitDataCacheControl: true,
		ExtraCapabilities: capabilities, DisabledCapabilities: fuse.CAP_PASSTHROUGH,
		Logger: slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
		// After a panic, locks and buffers are in an unknown state. A crash is safe.
		PanicHandler: func(cause any) fuse.Status { panic(cause) },
	})
	if s.initRequest, err = readInitRequest(descriptor); err != nil {
		return errors.Join(fmt.Errorf("mount at %q: %w", mountPoint, err), unix.Close(descriptor), s.Unmount())
	}
	if err = syscall.SetNonblock(descriptor, true); err == nil {
		s.device = os.NewFile(uintptr(descriptor), "/dev/fuse")
		s.connection, err = s.device.SyscallConn()
	}
	if err != nil {
		return errors.Join(err, s.Unmount())
	}
	return nil
}

// resolvePath returns an absolute path without symbolic links. It also works for the mount point of a dead node.
func resolvePath(path string) (string, error) {
	descriptor, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return "", err
	}
	defer unix.Close(descriptor)
	return os.Readlink(procinfo.Host.GetDescriptorPath(uint32(os.Getpid()), descriptor))
}

// Ready is closed once the kernel's handshake is answered, and its io_uring is probed.
func (s *Server) Ready() <-chan struct{} { return s.ready }

// Unmount detaches the mount. Files that are still open keep working until Close.
func (s *Server) Unmount() error { return unmount(s.mountPoint) }

// Close ends Serve and fails every later call on the mount.
func (s *Server) Close() error { return s.device.Close() }

// Serve answers requests until the mount is removed or the server is closed.
func (s *Server) Serve() error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go s.operations.warnOfLocalLocks(ctx)
	s.startWalker()
	defer s.grants.walker.Close()
	s.dispatch(s.initRequest, false)
	detector := serialDetector{load: cpuLoad{countRunnable: countRunnableThreads}}
	return (&deviceReader{connection: s.connection, dispatch: s.dispatch, answer: s.answer, detector: detector}).serve()
}

func (s *Server) dispatch(r request, mayRunInline bool) bool {
	header := r.getHeader()
	if s.tryAnswerProbe(r) || (header.Opcode == opPoll && s.tryAnswerPoll(castPrefix[pollRequest](r))) {
		chunkio.PutBuffer(r)
		return false
	}
	s.closes.noteRequest(r, &s.operations.files)
	if isWriteback(r) {
		s.writeback.noteStart(header.NodeId)
	}
	switch header.Opcode {
	case opNotifyReply:
		chunkio.PutBuffer(r)
		return false
	case opForget, opBatchForget:
		s.directories.applyForget(r)
		chunkio.PutBuffer(r)
		return false
	case opInterrupt:
		s.forwardInterrupt(r)
		return false
	case opInit: // Every later request reads the settings that this one stores.
		s.answer(r)
		return false
	case opSetLockWait:
		s.lockWaits.Store(header.Unique, nil)
	}
	s.lookups.noteRequest(header)
	s.walkBarriers.noteRequest(header)
	s.sizeBarriers.noteRequest(header)
	byteCount := countDataBytes(r)
	if s.memory.add(byteCount); mayRunInline && s.memory.usedBytes.Load() <= s.memory.limitBytes {
		return true
	}
	s.workers.start(r)
	if byteCount > 0 {
		s.memory.waitForRoom()
	}
	return false
}

// forwardInterrupt cancels a blocking lock request at once, and any other request after a delay.
func (s *Server) forwardInterrupt(r request) {
	target := castPrefix[fuse.InterruptIn](r).Unique
	var forward func()
	forward = func() {
		length, _ := s.protocol.HandleRequest([][]byte{r}, [][]byte{make([]byte, headerBytes)})
		// A reply means that the target is not running, which for a lock request means not yet.
		if _, isWaiting := s.lockWaits.Load(target); isWaiting && length > 0 {
			time.AfterFunc(time.Millisecond, forward)
		}
	}
	if _, isWaiting := s.lockWaits.Load(target); isWaiting {
		forward()
	} else {
		time.AfterFunc(interruptDelay, func() {
			if s.operations.fs.CheckHealth() != nil {
				forward()
			} else {
				time.AfterFunc(healthyInterruptDelay-interruptDelay, forward)
			}
		})
	}
}

func (s *Server) answer(r request) {
	defer s.memory.release(countDataBytes(r))
	if isBackgroundRequest(r) {
		defer s.closes.noteReply(r.getHeader().Unique)
		if isWriteback(r) {
			defer s.writeback.noteEnd(r.getHeader().NodeId)
		}
	}
	bypassReservedName(r)
	start, header := time.Now(), *r.getHeader()
	reply := chunkio.GetBuffer(headerBytes + getPayloadLimit(r))
	defer chunkio.PutBuffer(reply)
	length, status := s.protocol.HandleRequest([][]byte{r}, [][]byte{reply})
	if chunkio.PutBuffer(r); !status.Ok() {
		length = int(unsafe.Sizeof(fuse.OutHeader{}))
		*castPrefix[fuse.OutHeader](reply) = fuse.OutHeader{Length: uint32(length), Status: -int32(status), Unique: header.Unique}
	}
	if header.Opcode == opInit {
		// An unaligned call of maxTransferBytes spans one more page. fs.fuse.max_pages_limit caps this.
		castPrefix[fuse.InitOut](reply[unsafe.Sizeof(fuse.OutHeader{}):]).MaxPages++
	}
	hook.Pause(hook.BeforeReply)
	if timeouts := findTimeouts(header.Opcode, reply[:length]); timeouts != nil {
		s.writeGrant(reply[:length], timeouts)
	} else if length > 0 {
		s.writeReply(reply[:length])
	}
	switch header.Opcode {
	case opInit:
		go func() {
			s.probeRing()
			close(s.ready)
		}()
	case opSetLockWait:
		s.lockWaits.Delete(header.Unique)
	}
	if castPrefix[fuse.OutHeader](reply).Status == -int32(syscall.EIO) {
		metrics.RequestFailures.Inc()
	}
	observeDuration(header.Opcode, time.Since(start))
}

func getPayloadLimit(r request) int {
	switch r.getHeader().Opcode {
	case opReadLink:
		return syscall.PathMax
	case opRead, opReadDirectory:
		return int(castPrefix[fuse.ReadIn](r).Size)
	case opGetXattr, opListXattr:
		return int(castPrefix[fuse.GetXAttrIn](r).Size)
	case opIoctl:
		return int(castPrefix[fuse.IoctlIn](r).OutSize)
	}
	return 0
}

// writeReply ignores errors, which mean that the request or the connection no longer exists.
func (s *Server) writeReply(reply []byte) {
	_ = s.connection.Control(func(descriptor uintptr) { _, _ = rawio.Transfer(syscall.SYS_WRITE, descriptor, reply) })
}
