package fusefs

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/sparse"
	"github.com/leasefs/leasefs/internal/fusefs/storetime"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/wait"
)

// A store to a mapping sends no request, so its file would get a later time than an index that is written afterwards. Before each
// change, the node therefore gives the present time to every mapped file with new stores. It finds those in one of two ways:
//
//	Method      Cost                                Waits for
//	Scan        pageScanTime for each cached page   Nothing
//	Writeback   A request for each range of stores  The disk, space and truncations
//
// It scans, unless that would take over 1/scanShare of the time. If the writeback then outlasts a scan, it scans after all.

const (
	scanShare = 20
	// pageScanTime replaces a measurement, which a preemption would distort.
	pageScanTime = 13 * time.Nanosecond
	// minSlowScanTime is about the cost of a writeback without dirty pages.
	minSlowScanTime = 200 * time.Microsecond
	// stalledWritebackTimeout exceeds the time after which IsWaitingForStorage reports a stall.
	stalledWritebackTimeout = 1500 * time.Millisecond
	stallPollInterval       = 100 * time.Millisecond
	lockHolderPollInterval  = 2 * time.Millisecond
	lockedQueueTimeout      = 100 * time.Millisecond
)

// storeTimes has the files that may have a writable mapping.
type storeTimes struct {
	files                        sparse.Map[uint64, *mappedFile]
	scanner, flusher, copyWaiter probeThread
	// isFlushing means that tryWriteBack has a task on flusher.
	isFlushing atomic.Bool
	// writebacks is keyed by request id.
	writebacks sparse.Map[uint64, *mappedFile]
}

type mappedFile struct {
	*storetime.File
	// checking is held during a check. Its holder waits for replies only with a timeout, or for the requests of its own open.
	checking wait.Mutex
	// checkedAt is the monotonic start time of the last successful check. scanEnd and scanTime describe the last scan.
	checkedAt, scanEnd, scanTime time.Duration
	scanCount                    atomic.Uint64
	// lockHolderCount counts the changes that wait for a check, and may hold the kernel's lock of the file.
	lockHolderCount atomic.Int64
}

// trackStores precedes the first store to a mapping of inode, and requires the mutex of connectionHold.
func (s *Server) trackStores(inode uint64) {
	if s.stores.files.Get(inode) == nil {
		s.stores.files.Set(inode, &mappedFile{File: storetime.NewFile(s.device.CopiesPagesForWriteback, func() { s.operations.fs.GetKernelCopies().NoteStores(inode) })})
	}
}

// untrackStores requires the mutex of connectionHold.
func (s *Server) untrackStores(inode uint64) { s.stores.files.Remove(inode, s.stores.files.Get(inode)) }

func countWrittenPages(r transport.Request) uint64 {
	pageBytes := uint64(os.Getpagesize())
	return (uint64(transport.CastPrefix[fuse.WriteIn](r).Size) + pageBytes - 1) / pageBytes
}

// noteWritebackArrival must see the requests in the order of the device.
func (s *Server) noteWritebackArrival(r transport.Request) {
	header := r.GetHeader()
	if file := s.stores.files.Get(header.NodeId); file != nil {
		s.stores.writebacks.Set(header.Unique, file)
		file.NoteArrival(countWrittenPages(r))
	} else {
		s.operations.fs.GetKernelCopies().NoteStores(s.operations.getInode(header.NodeId))
	}
}

// answerWriteback returns once the kernel has ended the writeback of r.
func (s *Server) answerWriteback(r transport.Request, reply []byte) {
	unique := r.GetHeader().Unique
	if file := s.stores.writebacks.Get(unique); file != nil {
		s.stores.writebacks.Remove(unique, file)
		file.Answer(countWrittenPages(r), func() { s.device.WriteReply(reply) })
	} else {
		s.device.WriteReply(reply)
	}
}

// noteDiscard precedes the reply to a call that can drop dirty pages of inode. The result must follow its return.
func (s *Server) noteDiscard(inode uint64) (finish func()) {
	file := s.stores.files.Get(inode)
	if file == nil {
		return func() {}
	}
	scanCount := file.scanCount.Load()
	file.NoteDiscard()
	return func() {
		if file.scanCount.Load() != scanCount { // That scan may have counted dropped pages.
			file.NoteDiscard()
			go s.checkStores(context.Background(), inode, wait.GetMonotonicTime())
		}
	}
}

// noteStoreTimes precedes the handler of each request. It costs one load while the mount has no writable pages.
func (s *Server) noteStoreTimes(ctx context.Context, r transport.Request) {
	if !s.registry.IsRegistered() || !isChange(r) || isLockProbe(r) {
		return
	}
	header, arrivalTime := r.GetHeader(), wait.GetMonotonicTime()
	setsOwnTime := header.Opcode == transport.OpWrite || header.Opcode == transport.OpFallocate || isTruncation(r)
	inodes := slices.DeleteFunc(s.connectionHold.listInodes(), func(inode uint64) bool { return header.NodeId == inode && setsOwnTime })
	if len(inodes) > 1 && hasCachestat() && !s.device.CopiesPagesForWriteback { // One task saves two thread switches for each file.
		s.stores.scanner.runWithDescriptors(s, func(descriptors map[uint64]int, _ error) {
			inodes = slices.DeleteFunc(inodes, func(inode uint64) bool {
				descriptor, isOpen := descriptors[inode]
				return isOpen && s.stores.files.Get(inode).tryCheckQuickly(descriptor, arrivalTime)
			})
		})
	}
	for _, inode := range inodes {
		s.checkStoresForRequest(ctx, r, inode, arrivalTime)
	}
}

// tryCheckQuickly is checkStores on the scanner's thread. It reports false if f is nil, has many pages or has a running check.
func (f *mappedFile) tryCheckQuickly(descriptor int, limit time.Duration) bool {
	if f == nil || !f.checking.TryLock() {
		return false
	}
	defer f.checking.Unlock()
	if f.checkedAt > limit {
		return true
	} else if f.scanTime >= minSlowScanTime {
		return false
	}
	start := wait.GetMonotonicTime()
	_, err := f.countPages(descriptor)
	if err == nil {
		f.checkedAt = start
	}
	return err == nil
}

func (s *Server) checkStoresForRequest(ctx context.Context, r transport.Request, inode uint64, limit time.Duration) {
	if file := s.stores.files.Get(inode); file != nil && mayHoldInodeLock(r, inode) {
		file.lockHolderCount.Add(1)
		defer file.lockHolderCount.Add(-1)
	}
	s.checkStores(ctx, inode, limit)
}

// mayHoldInodeLock reports whether the caller of the change r may hold the kernel's lock of the regular file inode.
func mayHoldInodeLock(r transport.Request, inode uint64) bool {
	switch header := r.GetHeader(); header.Opcode {
	case transport.OpUnlink, transport.OpRename, transport.OpRename2:
		return true
	case transport.OpLink:
		return transport.CastPrefix[fuse.LinkIn](r).Oldnodeid == inode
	default:
		return header.NodeId == inode
	}
}

// checkStores returns once the time of inode covers the stores before the monotonic time limit. Concurrent calls share a check.
func (s *Server) checkStores(ctx context.Context, inode uint64, limit time.Duration) {
	defer s.device.SuspendMemoryLimit()()
	file := s.stores.files.Get(inode)
	if file == nil || file.checking.Lock(ctx) != nil {
		return
	}
	defer file.checking.Unlock()
	start := wait.GetMonotonicTime()
	if file.checkedAt > limit {
		return
	} else if file.scanTime < minSlowScanTime || start-file.scanEnd > scanShare*file.scanTime || !s.tryWriteBack(ctx, inode, file.scanTime) {
		if err := s.scanPages(ctx, inode, file); err != nil {
			slog.Debug("cannot count the dirty pages", "inode", inode, "error", err)
			return
		}
	}
	file.checkedAt = start
}

// hasCachestat is false before Linux 6.5, and under a seccomp filter that does not know the call.
var hasCachestat = sync.OnceValue(func() bool {
	return errors.Is(unix.Cachestat(math.MaxUint32, new(unix.CachestatRange), new(unix.Cachestat_t), 0), unix.EBADF) && !hook.IsSet(hook.HideCachestat)
})

// scanPages requires file.checking.
func (s *Server) scanPages(ctx context.Context, inode uint64, file *mappedFile) error {
	if !hasCachestat() {
		return s.waitForAllWriteback(ctx, inode)
	} else if !s.device.CopiesPagesForWriteback {
		_, err := s.countPages(ctx, inode, file)
		return err
	}
	// The count misses the copies in the kernel's queue, so it is exact only without a writeback around it.
	arrivedCount, wasRunning := file.GetProgress()
	counts, err := s.countPages(ctx, inode, file)
	if err != nil {
		return err
	}
	if !wasRunning && counts.Writeback == 0 && s.tryWaitForCopies(ctx, inode) {
		if laterCount, _ := file.GetProgress(); laterCount == arrivedCount {
			return nil
		}
	}
	return s.waitForAllWriteback(ctx, inode)
}

// waitForAllWriteback fails if the writeback waits for something other than the disk or the store, which may be the caller's change.
func (s *Server) waitForAllWriteback(ctx context.Context, inode uint64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- s.writeBack(ctx, inode) }()
	_, lastFinishedCount := s.writeback.getState()
	return waitWhileAdvancing(ctx, result, func() bool {
		isRunning, finishedCount := s.writeback.getState()
		hasFinished := finishedCount != lastFinishedCount
		lastFinishedCount = finishedCount
		return hasFinished || (isRunning && s.operations.fs.IsWaitingForStorage())
	})
}

var errStalledWriteback = errors.New("the writeback has stalled")

// waitWhileAdvancing returns the result, or errStalledWriteback once isAdvancing has been false for stalledWritebackTimeout.
func waitWhileAdvancing(ctx context.Context, result <-chan error, isAdvancing func() bool) error {
	for stallTime := time.Duration(0); stallTime < stalledWritebackTimeout; {
		select {
		case err := <-result:
			return err
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(stallPollInterval):
		}
		if stallTime += stallPollInterval; isAdvancing() {
			stallTime = 0
		}
	}
	return errStalledWriteback
}

// writeBack returns once all earlier stores to inode have arrived.
func (s *Server) writeBack(ctx context.Context, inode uint64) error {
	err := s.stores.flusher.run(context.Background(), s, inode, func(descriptor int) error {
		return unix.SyncFileRange(descriptor, 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	})
	if err != nil || !s.device.CopiesPagesForWriteback {
		return err
	} else if err := s.WaitForWriteback(ctx, inode); err != nil || s.tryWaitForCopies(ctx, inode) {
		return err
	}
	return s.WaitForWriteback(ctx, inode)
}

// tryWaitForCopies also waits for a queue that an fsync or close has suspended. The kernel takes the inode's lock for that wait.
// So it reports false if a possible holder of that waits for a check, or after lockedQueueTimeout, since a holder can also wait inside the kernel.
func (s *Server) tryWaitForCopies(ctx context.Context, inode uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, lockedQueueTimeout)
	defer cancel()
	result := make(chan error, 1)
	go func() {
		result <- s.stores.copyWaiter.run(context.Background(), s, inode, func(descriptor int) error {
			return waitForCopies(ctx, descriptor, s.operations.fs.GetKernelCopies().ListFilledRegions(inode))
		})
	}()
	for {
		select {
		case err := <-result:
			return err == nil
		case <-ctx.Done():
			return false
		case <-time.After(lockHolderPollInterval):
		}
		if file := s.stores.files.Get(inode); file == nil || file.lockHolderCount.Load() > 0 {
			return false
		}
	}
}

func (s *Server) countPages(ctx context.Context, inode uint64, file *mappedFile) (counts unix.Cachestat_t, _ error) {
	err := s.stores.scanner.run(ctx, s, inode, func(descriptor int) (err error) {
		counts, err = file.countPages(descriptor)
		return err
	})
	return counts, err
}

// countPages requires f.checking.
func (f *mappedFile) countPages(descriptor int) (counts unix.Cachestat_t, _ error) {
	defer f.scanCount.Add(1)
	err := f.Scan(func() (storetime.Counts, error) {
		err := unix.Cachestat(uint(descriptor), new(unix.CachestatRange), &counts, 0)
		f.scanEnd, f.scanTime = wait.GetMonotonicTime(), time.Duration(counts.Cache+counts.Evicted)*pageScanTime
		return storetime.Counts{Dirty: counts.Dirty, Writeback: counts.Writeback}, err
	})
	return counts, err
}

// tryWriteBack reports whether all stores to inode have arrived within timeout.
func (s *Server) tryWriteBack(ctx context.Context, inode uint64, timeout time.Duration) bool {
	if !s.stores.isFlushing.CompareAndSwap(false, true) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	result := make(chan error, 1)
	go func() {
		err := s.writeBack(ctx, inode)
		s.stores.isFlushing.Store(false)
		result <- err
	}()
	select {
	case err := <-result:
		return err == nil
	case <-ctx.Done():
		return false
	}
}
