package fusefs

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/sparse"
	"github.com/leasefs/leasefs/internal/fusefs/storetime"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/vfs/pageset"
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
	minSlowScanTime         = 200 * time.Microsecond
	stalledWritebackTimeout = time.Second
)

// storeTimes has the files that may have a writable mapping.
type storeTimes struct {
	files            sparse.Map[uint64, *mappedFile]
	scanner, flusher probeThread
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
}

// trackStores precedes the first store to a mapping of inode, and requires the mutex of connectionHold.
func (s *Server) trackStores(inode uint64) {
	if s.stores.files.Get(inode) == nil {
		s.stores.files.Set(inode, &mappedFile{File: storetime.NewFile(s.device.CopiesPagesForWriteback, func() { s.operations.fs.NoteStores(inode) })})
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
		s.operations.fs.NoteStores(s.operations.getInode(header.NodeId))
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
	if !s.registry.IsRegistered() || !isChange(r) {
		return
	}
	header, arrivalTime := r.GetHeader(), wait.GetMonotonicTime()
	setsOwnTime := header.Opcode == transport.OpWrite || header.Opcode == transport.OpFallocate || isTruncation(r)
	for _, inode := range s.connectionHold.listInodes() {
		if header.NodeId != inode || !setsOwnTime {
			s.checkStores(ctx, inode, arrivalTime)
		}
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

// scanPages requires file.checking.
func (s *Server) scanPages(ctx context.Context, inode uint64, file *mappedFile) error {
	if !s.device.CopiesPagesForWriteback {
		_, err := s.countPages(ctx, inode, file)
		return err
	}
	// The count misses the copies in the kernel's queue, so it is exact only without a writeback around it.
	arrivedCount, wasRunning := file.GetProgress()
	counts, err := s.countPages(ctx, inode, file)
	if err != nil {
		return err
	}
	mayHaveBacklog, err := s.waitForMarker(ctx, inode)
	if laterCount, _ := file.GetProgress(); err != nil || (!wasRunning && !mayHaveBacklog && counts.Writeback == 0 && laterCount == arrivedCount) {
		return err
	}
	return s.waitForAllWriteback(ctx, inode)
}

// waitForAllWriteback fails if no writeback of the mount ends within stalledWritebackTimeout. Those may be waiting for the caller's change.
func (s *Server) waitForAllWriteback(ctx context.Context, inode uint64) error {
	result := make(chan error, 1)
	go func() { result <- s.writeBack(inode) }()
	for {
		_, finishedCount := s.writeback.getState()
		select {
		case err := <-result:
			return err
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(stalledWritebackTimeout):
		}
		if _, laterCount := s.writeback.getState(); laterCount == finishedCount {
			return errors.New("the writeback has stalled")
		}
	}
}

// writeBack returns once all earlier stores to inode have arrived.
func (s *Server) writeBack(inode uint64) error {
	return s.stores.flusher.run(context.Background(), s, inode, func(descriptor int) error {
		err := unix.SyncFileRange(descriptor, 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
		if err != nil || !s.device.CopiesPagesForWriteback {
			return err
		}
		var status unix.Statx_t
		if err := unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &status); err != nil {
			return err
		}
		var regions []uint64
		for offset := uint64(0); offset < status.Size; offset += pageset.RegionBytes {
			regions = append(regions, offset)
		}
		return waitForCopies(context.Background(), descriptor, regions)
	})
}

func (s *Server) countPages(ctx context.Context, inode uint64, file *mappedFile) (counts unix.Cachestat_t, _ error) {
	defer file.scanCount.Add(1)
	err := s.stores.scanner.run(ctx, s, inode, func(descriptor int) error {
		return file.Scan(func() (storetime.Counts, error) {
			err := unix.Cachestat(uint(descriptor), new(unix.CachestatRange), &counts, 0)
			file.scanEnd, file.scanTime = wait.GetMonotonicTime(), time.Duration(counts.Cache+counts.Evicted)*pageScanTime
			return storetime.Counts{Dirty: counts.Dirty, Writeback: counts.Writeback}, err
		})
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
		err := s.writeBack(inode)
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
