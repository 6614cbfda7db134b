package vfs

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/dirpage"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/txn"
	"github.com/leasefs/leasefs/internal/wait"
)

// adoptionConcurrency bounds the stall of a handover, in which the commits for different files share batches.
const adoptionConcurrency = 1024

// HandleState is a Handle for another process, which may run a later release. The zero value of a new field must be safe.
type HandleState struct {
	Inode   uint64
	Options OpenOptions
	Writer  completeness.WriterState
	Locks   meta.AdvisoryLocks
	// Record is the version whose size and permissions the kernel has, unless IsKernelStale. Program is the one that processes run.
	Record, Program metacache.RecordState
	// Failure is "" unless every call fails.
	Failure      string
	FailureErrno syscall.Errno
	// WriterProcesses has the process of each WriteOptions.Owner that has written since its last Flush.
	WriterProcesses map[uint64]uint32
	// ReportedSize is from completeness.ReportedEnd.
	ReportedSize uint64

	HasChangedFile, HasReadUnfinishedFile, ReportsFailure, IsSubscribed, IsLinkable, IsKernelStale bool
}

// ImportHandle returns a handle of the membership.Config.Predecessor of fs. It does no I/O, and AdoptHandles must precede its first use.
// With isExecuting, the caller must call EndExecution.
func (fs *FileSystem) ImportHandle(state HandleState, isExecuting bool) *Handle {
	s, n := fs.session.Load(), fs.table.acquire(state.Inode)
	defer fs.table.release(n)
	h := &Handle{fs: fs, inode: n, options: state.Options}
	h.hasChangedFile.Store(state.HasChangedFile)
	h.hasReadUnfinishedFile.Store(state.HasReadUnfinishedFile)
	h.reportedEnd.NoteSize(state.ReportedSize)
	h.reportsFailure.Store(state.ReportsFailure)
	h.locks.NoteFlush() // That only costs other nodes a recall.
	if state.FailureErrno == syscall.ENOSPC || state.FailureErrno == syscall.EFBIG {
		h.fail(state.FailureErrno)
	} else if state.Failure != "" {
		h.fail(errors.New(state.Failure))
	}
	if record := state.Record.Decode(n.GetNumber()); record != nil {
		fs.table.UpdateCachedRecord(&n.Inode, record, record.Revision) // Later reads show what the kernel lacks.
	}
	if n.open.isLinkable.Store(state.IsLinkable); state.IsKernelStale || n.GetRecord() == nil {
		n.kernel.MarkStale()
	}
	if isExecuting {
		n.open.executions.Import(s.executions, state.Program.Decode(n.GetNumber()))
	}
	for owner, process := range state.WriterProcesses {
		h.IdentifyWriter(owner, func() uint32 { return process })
		s.writeOwners.Add(h, owner)
	}
	n.open.mutex.Lock()
	defer n.open.mutex.Unlock()
	s.registerHandle(h)
	for _, held := range state.Locks {
		if n.open.locks.Add(context.Background(), &h.locks, held); !held.IsFlock {
			s.processLocks.SetHolder(held.Owner, n.GetNumber(), true)
		}
	}
	fs.imported = append(fs.imported, importedHandle{h, state.Writer, state.IsSubscribed})
	return h
}

// importedHandle has what only AdoptHandles applies, because a maintenance pass would store it. The same holds for the pin.
type importedHandle struct {
	handle       *Handle
	writer       completeness.WriterState
	isSubscribed bool
}

// AdoptHandles takes the advisory locks and entries of the imported handles from the predecessor, which must still be a member. Its result
// takes the pins, while those of the predecessor and its read horizon still protect the files. If either fails, the session ends as at a fence.
//
// The result returns nil once the kernel has the changes that other nodes have made meanwhile. It leaves the sizes that a watchdog has raised
// to the maintenance passes, as after any lapse. The leave of the predecessor ends other nodes' waits for it, and so must not come earlier.
// The result outlasts sessions, but not fs.
func (fs *FileSystem) AdoptHandles(ctx context.Context) (refreshKernel func(context.Context) error, err error) {
	adopter, inodes := fs.session.Load(), make(map[*inode]bool, len(fs.imported))
	for _, imported := range fs.imported {
		h := imported.handle
		adopter.pins.OpenUnprotected(&h.inode.pin)
		h.inode.completeness.SetPredecessor(adopter.Predecessor, adopter.ID)
		h.inode.completeness.Import(&h.writer, imported.writer)
		if imported.isSubscribed {
			h.subscribe()
		}
		inodes[h.inode] = true
	}
	fs.imported = nil
	var lockedInodes, unfinishedInodes []*inode
	for n := range inodes {
		fs.table.retain(n) // A request can release a handle before refreshKernel has run.
		if len(listAdvisoryLocks(n)) > 0 {
			lockedInodes = append(lockedInodes, n)
		}
		if n.needsEntryAdoption(adopter, adopter.Predecessor) {
			unfinishedInodes = append(unfinishedInodes, n)
		} else {
			n.completeness.SetPredecessor(0, 0)
		}
	}
	// Only an entry can wait for another node, so those come last.
	err = fs.adoptEach(slices.Values(lockedInodes), func(n *inode) error {
		return lock.AdoptAdvisoryLocks(adopter.Incarnation, n.GetNumber(), listAdvisoryLocks(n))
	})
	if err == nil && len(unfinishedInodes) > 0 {
		err = fs.adoptEntries(ctx, adopter, unfinishedInodes)
	}
	if err != nil {
		adopter.End()
	}
	initialStepCount := fs.adoptionStepCount.Load()
	refreshInSession := func(ctx context.Context, s *session) error {
		fs.adoptionStepCount.Store(initialStepCount)
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		// The refresh can wait for a call on this node, and that for a node that waits for the predecessor.
		go s.locks.FollowPredecessorNotifications(ctx, s.serveRecall)
		err := s.applyBroadcastsForPredecessor(ctx)
		// A later session pins in the background too, but only the predecessor's pins protect older orphans until then.
		if err := fs.adoptEach(maps.Keys(inodes), func(n *inode) error { return s.pins.PinIfUnpinned(ctx, &n.pin) }); err != nil {
			if s == adopter {
				s.End() // The next session pins the open files.
			}
			return err
		}
		return errors.Join(err, fs.adoptEach(maps.Keys(inodes), func(n *inode) error {
			if !n.subscription.HasReader() {
				return nil
			}
			return s.subscriptions.SubscribeAndRefresh(ctx, &n.subscription, n.kernel.MayLackChange, s.queues.adoptions)
		}))
	}
	return func(ctx context.Context) error {
		defer func() {
			for n := range inodes {
				fs.table.release(n)
			}
		}()
		for {
			s, err := fs.getSession(ctx)
			if err == nil {
				err = refreshInSession(ctx, s)
			}
			if err == nil || ctx.Err() != nil || wait.Sleep(fs.lifetime, failurePeriod) != nil {
				return err
			}
		}
	}, err
}

// adoptEach ignores the errors of inodes that are gone or corrupt.
func (fs *FileSystem) adoptEach(inodes iter.Seq[*inode], adopt func(*inode) error) error {
	var group errgroup.Group
	group.SetLimit(adoptionConcurrency)
	for n := range inodes {
		group.Go(func() error {
			defer fs.adoptionStepCount.Add(1)
			if err := adopt(n); !metacache.IsGone(err) && !errors.Is(err, meta.ErrCorrupt) {
				return err
			}
			return nil
		})
	}
	return group.Wait()
}

func listAdvisoryLocks(n *inode) (locks meta.AdvisoryLocks) {
	for _, held := range n.open.appendLockingHandles(nil) {
		for _, lockedRange := range held.Ranges {
			locks = lock.AddRange(locks, lockedRange)
		}
	}
	if n.open.executions.HasLock() {
		locks = lock.AddRange(locks, meta.NewExecutionLock(false))
	}
	return locks
}

func (n *inode) needsEntryAdoption(s *session, writer uint64) bool {
	record := n.GetRecord()
	return record != nil && (completeness.GetEntry(record, writer) != meta.Finished || n.isCompletenessDue(s))
}

// adoptEntries fails if the predecessor is revoked before its end. Those files then count as lost, and a retry may have rewritten them.
func (fs *FileSystem) adoptEntries(ctx context.Context, s *session, inodes []*inode) error {
	checkPredecessor := func() error {
		isRevoked, err := s.IsRevoked(ctx, s.Predecessor)
		if isRevoked {
			return fmt.Errorf("another node has fenced incarnation %d during the reload", s.Predecessor)
		}
		return err
	}
	if err := checkPredecessor(); err != nil {
		return err
	} else if err := fs.adoptEach(slices.Values(inodes), func(n *inode) error { return adoptEntry(ctx, s, n) }); err != nil {
		return err
	}
	return checkPredecessor()
}

// WaitForAdoptableEntries precedes a suspension. It waits for each dead member for which AdoptHandles would wait, but calls continue meanwhile.
func (fs *FileSystem) WaitForAdoptableEntries() error {
	s := fs.session.Load()
	members, err := membership.ListMembers(s.Lifetime, s.Client)
	if err != nil || !slices.ContainsFunc(members, func(member membership.Member) bool { return !member.IsAlive }) {
		return err
	}
	isUnfinished := func(n *inode) bool { return n.open.countHandles() > 0 && n.needsEntryAdoption(s, s.ID) }
	return s.runOnMatchingInodes(isUnfinished, func(n *inode) error {
		if err := adoptEntry(s.Lifetime, s, n); !metacache.IsGone(err) && !errors.Is(err, meta.ErrCorrupt) {
			return err
		}
		return nil
	})
}

func adoptEntry(ctx context.Context, s *session, n *inode) error {
	defer n.completeness.SetPredecessor(0, 0)
	if err := s.transactions.Run(ctx, func(t *txn.Transaction) error {
		_, err := t.Edit(&n.Inode)
		return err
	}); err != nil {
		return fmt.Errorf("take over the unfinished writers of inode %d: %w", n.GetNumber(), err)
	}
	return nil
}

// ListingState is a Listing for another process.
type ListingState struct {
	Directory uint64
	Ranges    []dirpage.RangeState
}

// Export returns the argument for ImportListing. No Read may be running.
func (l *Listing) Export() ListingState {
	return ListingState{l.directory.GetNumber(), l.entries.Export()}
}

// ImportListing returns a listing in which the names that have been read keep their offsets.
func (fs *FileSystem) ImportListing(state ListingState) *Listing {
	l := fs.OpenListing(state.Directory)
	l.entries.Import(state.Ranges)
	return l
}
