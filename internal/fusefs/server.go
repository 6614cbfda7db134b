package fusefs

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/chunkio"
	"github.com/leasefs/leasefs/internal/fusefs/dcache"
	"github.com/leasefs/leasefs/internal/fusefs/isolation"
	"github.com/leasefs/leasefs/internal/fusefs/kernelcache"
	"github.com/leasefs/leasefs/internal/fusefs/mountstate"
	"github.com/leasefs/leasefs/internal/fusefs/nodeid"
	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/fusefs/retry"
	"github.com/leasefs/leasefs/internal/fusefs/sparse"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/fusefs/watchdog"
	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/metrics"
	"github.com/leasefs/leasefs/internal/pathcall"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/internal/vmpause"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// requestMemoryShare is the inverse of the share of the memory limit that requests in flight may hold.
	requestMemoryShare = 8

	// Programs do not expect EINTR from a disk, so a call continues after a signal: for interruptDelay
	// without a quorum, and otherwise for healthyInterruptDelay, which outlasts another node's fence.
	interruptDelay        = 3 * time.Second
	healthyInterruptDelay = 20 * time.Second
)

// Server answers the requests of a mount.
type Server struct {
	dcache.Cache
	// These two must be set before Mount. Reloader may be nil.
	Volume   watchdog.Volume
	Reloader Reloader

	proc           *procinfo.Reader
	device         *transport.Device
	mountPoint     string
	operations     *operations
	pathCalls      *pathcall.Server
	sizeBarriers   dcache.BarrierSet
	xattrBarriers  dcache.BarrierSet
	knownFiles     kernelcache.Files
	lookups        lastLookups
	abandoned      abandonedRequests
	directories    nodeid.Directories
	closes         pendingCloses
	writeback      pendingWriteback
	connectionHold connectionHold
	state          *mountstate.State
	watchdog       *watchdog.Watchdog
	lostLocks      lostLocks
	laterCalls     laterCalls
	lostUpdates    lostUpdates
	sizeRaises     sizeRaises
	callerMappings callerMappings
	ringProbe      ringProbe
	registry       kernelcache.Registry
	stores         storeTimes
	changes        changeGate
	callers        callerGate
	ready          chan struct{}
	// retryingThreads have got ESTALE since their last open.
	retryingThreads sparse.Map[uint32, *int]
	// localRenames is keyed by the entry that a directory leaves, with the parent's node id.
	localRenames  sparse.Map[nodeid.Entry, *localRename]
	renameSources renameSources
	splitWrites   splitWrites
	// suspensionStep is held by runSuspensionStep.
	suspensionStep wait.Mutex
}

// NewServer returns a server that is not yet mounted, for use as the vfs.Kernel of a file system.
func NewServer() *Server {
	vmpause.Start()
	procinfo.GrowOwnDescriptorTable()
	return &Server{proc: procinfo.Host, callers: callerGate{proc: procinfo.Host}, ready: make(chan struct{})}
}

// Mount attaches fs at mountPoint. Calls block until Serve runs.
func (s *Server) Mount(fs *vfs.FileSystem, source, mountPoint string, options []string) error {
	if err := s.checkCallerAccess(); err != nil {
		return err
	}
	resolvedMountPoint, err := resolvePath(mountPoint)
	if err == nil {
		s.device, err = transport.Mount(source, mountPoint, options, fs.GetMemoryLimit()/requestMemoryShare)
	}
	if err != nil {
		return fmt.Errorf("mount at %q: %w", mountPoint, err)
	}
	if err := s.attachDevice(fs, resolvedMountPoint, options, false); err != nil {
		return errors.Join(err, s.Unmount(), s.Close())
	}
	return nil
}

func (s *Server) checkCallerAccess() error {
	if err := s.proc.CheckRoot(); err != nil {
		return fmt.Errorf("a node must inspect the callers of its mount: %w", err)
	}
	s.callers.mayTraceAllUsers = s.proc.MayTraceAllUsers()
	return nil
}

func (s *Server) attachDevice(fs *vfs.FileSystem, resolvedMountPoint string, options []string, isStandby bool) error {
	if err := s.registry.Open(kernelcache.RegistryPath, s.device.Number); err != nil {
		return err
	} else if err := s.Attach(s.proc, s.device, &s.directories, resolvedMountPoint); err != nil {
		return err
	} else if err := s.startWatchdog(resolvedMountPoint, fs.GetIncarnation(), isStandby); err != nil {
		return err
	}
	s.mountPoint, s.operations = resolvedMountPoint, &operations{fs: fs, server: s, parentLinks: parentLinks{proc: s.proc}, accessTimePolicy: getAccessTimePolicy(options), retries: retry.Table{Proc: s.proc, FileSystem: fs, Cache: &s.Cache}}
	s.pathCalls = pathcall.NewServer(pathCallFileSystem{fs, s.operations}, s.device, s.device.Number)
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
func (s *Server) Unmount() error {
	s.holdConnectionBeforeUnmount()
	return s.device.Unmount()
}

// Close ends Serve, fails every later call on the mount, and kills the holders of its advisory locks.
func (s *Server) Close() error {
	err := s.device.Close()
	if s.watchdog != nil {
		s.watchdog.Finish()
	}
	return err
}

// Serve answers requests until the mount is removed or the server is closed.
func (s *Server) Serve() error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	defer s.pathCalls.Close()
	defer s.waitForHeldCloses()
	go s.operations.warnOfLocalLocks(ctx)
	go s.publishValidity(ctx)
	go s.lostLocks.predecessors.Prune(ctx)
	go s.interruptOwnLookups(ctx)
	go s.abandonKilledFlushes(ctx)
	isolation.RunOnDisposableThread(func() {
		if err := s.RunWalker(isolation.DetachDescriptors); err != nil {
			slog.Warn("the kernel will not cache directories", "error", err)
		}
	})
	defer s.StopWalker()
	isolation.RunOnDisposableThread(s.device.RunRelay)
	if s.ringProbe.advancingFlags.Load() != nil { // Import has set it.
		close(s.ready)
		return s.device.Serve(s)
	}
	probeRoot, releaseProbeRoot := s.openProbeRoot() // No program's call has been answered yet.
	go func() {
		s.probeRing(probeRoot)
		releaseProbeRoot()
		close(s.ready)
	}()
	return s.device.Serve(s)
}

// Inspect implements transport.Handler.
func (s *Server) Inspect(r transport.Request) (needsAnswer bool) {
	header := r.GetHeader()
	if s.tryAnswerProbe(r) || s.tryAnswerWritebackProbe(r) {
		return false
	}
	if reply := s.lostLocks.killer.TryAnswer(r); reply != nil {
		s.device.WriteReply(reply)
		return false
	}
	s.closes.noteRequest(r, &s.operations.files)
	if isWriteback(r) {
		s.writeback.noteStart(header)
		s.noteWritebackArrival(r)
	}
	switch header.Opcode {
	case transport.OpNotifyReply:
		return false
	case transport.OpForget, transport.OpBatchForget:
		s.applyForget(r)
		return false
	case transport.OpInterrupt:
		unique := transport.CastPrefix[fuse.InterruptIn](r).Unique
		s.receiveInterrupt(unique)
		if s.operations.fs.CheckHealth() != nil {
			go s.watchForKill(unique)
		}
		return false
	}
	s.noteKilledCreator(r)
	s.laterCalls.noteRequest(header)
	s.lookups.noteRequest(header)
	s.renameSources.noteRequest(header)
	s.WalkBarriers.NoteRequest(header)
	s.sizeBarriers.NoteRequest(header)
	return true
}

// forwardInterrupt cancels a blocking lock request at once, and any other request after a delay.
func (s *Server) forwardInterrupt(unique uint64) {
	s.device.Interrupt(unique, func(opcode uint32) bool { return opcode == transport.OpSetLockWait })
	if _, _, isRunning := s.device.FindCaller(unique); !isRunning {
		return
	}
	s.scheduleInterrupt(unique, healthyInterruptDelay, s.operations.fs.CheckHealth() != nil)
}

// scheduleInterrupt cancels a request after remaining, or once the node has been unhealthy at both ends of an interruptDelay.
// A single check could fall into the short lapse of an election.
func (s *Server) scheduleInterrupt(unique uint64, remaining time.Duration, wasUnhealthy bool) {
	time.AfterFunc(min(interruptDelay, remaining), func() {
		if remaining == healthyInterruptDelay {
			s.watchForKill(unique)
		}
		isUnhealthy := s.operations.fs.CheckHealth() != nil
		isDue := remaining <= interruptDelay || (wasUnhealthy && isUnhealthy)
		if thread, opcode, _ := s.device.FindCaller(unique); isDue && needsFatalSignal(opcode) && !dcache.IsOwnThread(thread) {
			isDue, remaining = s.isEndedBySignal(thread) || (opcode != transport.OpWrite && s.proc.HasPendingFatalSignal(thread)), 2*interruptDelay
		}
		if s.device.Interrupt(unique, func(uint32) bool { return isDue }) && !isDue {
			s.scheduleInterrupt(unique, remaining-interruptDelay, isUnhealthy)
		}
	})
}

// needsFatalSignal reports whether programs would misread EINTR, which a local file system never returns for such a request. stdio drops the
// buffer of a failed write. Shells, R and Python take a failed lookup, listing or read for an absent file or the end.
func needsFatalSignal(opcode uint32) bool {
	switch opcode {
	case transport.OpWrite, transport.OpRead, transport.OpLookup, transport.OpGetAttributes, transport.OpGetXattr, transport.OpListXattr,
		transport.OpReadLink, transport.OpOpen, transport.OpOpenDirectory, transport.OpReadDirectory, transport.OpLseek:
		return true
	}
	return false
}

// Answer implements transport.Handler.
func (s *Server) Answer(cancel <-chan struct{}, r transport.Request, reply []byte, claim *transport.ReplyClaim) {
	if isBackgroundRequest(r) {
		defer s.closes.noteReply(r.GetHeader().Unique)
		if isWriteback(r) {
			defer s.writeback.noteEnd(r.GetHeader().Unique)
		}
	}
	start, header := wait.GetMonotonicTime(), r.GetHeader()
	if length := transport.ReplyHeaderBytes + r.GetPayloadLimit(); length > len(reply) {
		reply = chunkio.GetBuffer(length)
		defer chunkio.PutBuffer(reply)
	}
	e := exchange{request: r, claim: claim, content: reply[transport.ReplyHeaderBytes:transport.ReplyHeaderBytes]}
	status, sizeHandle := s.runRequestBetweenSizeRaises(cancel, &e)
	if sizeHandle != nil {
		defer s.state.FinishSizeReply(*sizeHandle)
	}
	if !claim.TryAcquire() {
		if status.Ok() {
			s.discardReply(header.Opcode, e.content)
		}
		return
	}
	if needsRepetition(status, claim) {
		s.device.Defer(r)
		return
	}
	if s.noteRetry(header, status); !status.Ok() {
		e.content = nil
	} else {
		s.countFileLookup(header.Opcode, e.content)
	}
	reply = reply[:transport.ReplyHeaderBytes+len(e.content)]
	*transport.CastPrefix[fuse.OutHeader](reply) = fuse.OutHeader{Length: uint32(len(reply)), Status: -int32(status), Unique: header.Unique}
	hook.Pause(hook.BeforeReply)
	if isWriteback(r) {
		s.answerWriteback(r, reply)
	} else if sizeHandle != nil {
		s.device.WriteReply(reply)
	} else if header.Unique != answeredEarly {
		s.WriteReply(header.Opcode, reply)
	}
	if status == fuse.EIO {
		metrics.RequestFailures.Inc()
	}
	observeDuration(header.Opcode, wait.GetMonotonicTime()-start)
}

// runRequest contains every wait that precedes the reply.
func (s *Server) runRequest(cancel <-chan struct{}, e *exchange) fuse.Status {
	if status, isAnswered := s.tryAnswerReload(e); isAnswered {
		return status
	} else if status, isAnswered := s.tryAnswerPathCall(e); isAnswered {
		return status
	}
	waitAfterMachinePause()
	s.waitIfHeld(cancel, e.request)
	if header := e.request.GetHeader(); isTruncation(e.request) {
		unique := header.Unique
		interrupt := func() { s.device.Interrupt(unique, func(uint32) bool { return true }) }
		defer s.operations.fs.GetKernelCopies().StartTruncationRequest(s.operations.getInode(header.NodeId), interrupt)()
		s.noteTruncationStart(e.request)
	}
	status := s.checkAndRun(cancel, e)
	if !status.Ok() {
		s.reportFailure(e, status)
	}
	return status
}

func (s *Server) checkAndRun(cancel <-chan struct{}, e *exchange) fuse.Status {
	if err := s.callers.checkRequest(interruption(cancel), e.request, s.directories.HasNode); err != nil {
		return toStatus(err)
	} else if err := s.checkOpen(interruption(cancel), e.request); err != nil {
		return toStatus(err)
	}
	if s.waitForAbandoned(interruption(cancel), e.request, e.claim) != nil {
		return fuse.EINTR
	}
	s.noteStoreTimes(interruption(cancel), e.request)
	return s.runUnlessStopping(cancel, e)
}

func isTruncation(r transport.Request) bool {
	return r.GetHeader().Opcode == transport.OpSetAttributes && transport.CastPrefix[fuse.SetAttrIn](r).Valid&fuse.FATTR_SIZE != 0
}

// answeredEarly replaces the id of a request whose handler has written the reply.
const answeredEarly = 0
