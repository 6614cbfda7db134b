package vfs

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
)

// While this node was silent, others may have skipped it: they have deleted the shared locks that they had recalled, and have not waited
// for their notifications and broadcasts. The resync does for those copies what a rejoin does for all. It runs without validity, so it
// must not wait for a call, or for a request to the mount. What it cannot repair in that state ends the session, as a fence would have.

// resyncMutexTimeout ends the wait for an inode's mutex, whose holder can be waiting for the validity.
const resyncMutexTimeout = 3 * time.Second

var errNoSession = errors.New("the node has not finished its join")

// resync is membership.Config.Resync.
func (fs *FileSystem) resync(incarnation *membership.Incarnation, validRevision int64) error {
	s := fs.session.Load()
	if s == nil || s.Incarnation != incarnation {
		return errNoSession
	}
	isMissed, err := s.listMissedInodes()
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(keyConcurrency)
	for _, n := range fs.table.listAll() {
		if isMissed[n.GetNumber()] {
			group.Go(func() error { return s.resyncMissedInode(n.GetNumber(), validRevision) })
		} else if s.subscriptions.NeedsKey(&n.subscription) && n.GetMode() == metacache.Unlocked {
			group.Go(func() error { return s.resyncUnlockedInode(n.GetNumber()) })
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	fs.config.Kernel.DropACLs()
	s.startMissedBroadcasts()
	return nil
}

// listMissedInodes returns the numbers of the inodes and locks with a recall or a notification of their size.
func (s *session) listMissedInodes() (map[uint64]bool, error) {
	isMissed := map[uint64]bool{}
	for pair, err := range s.Client.Scan(s.Lifetime, meta.ClassRecall.GetSpan(s.ID)) {
		if err != nil {
			return nil, err
		} else if lock.IsAboutContent(pair.Key) {
			isMissed[meta.GetKeyNumber(pair.Key, 1)] = true
		}
	}
	return isMissed, nil
}

// resyncMissedInode leaves the key, which is served as usual once the validity has returned.
func (s *session) resyncMissedInode(number uint64, validRevision int64) error {
	n := s.fs.table.acquire(number)
	defer s.fs.table.release(n)
	if n.GetMode() == metacache.Exclusive { // Nobody skips that lock, nor takes it from a lost shared one.
		return nil
	} else if n.GetMode() == metacache.Shared {
		key, err := s.Client.ReadKey(s.Lifetime, lock.GetSharedKey(number, s.ID))
		if err != nil || (key.Exists() && key.ModRevision <= validRevision) { // A later key can be from a grant in flight.
			return err
		}
	}
	ctx, cancel := context.WithTimeout(s.Lifetime, resyncMutexTimeout)
	defer cancel()
	if err := n.Mutex.Lock(ctx); err != nil {
		return fmt.Errorf("a call is using inode %d, which another node may have changed: %w", number, err)
	}
	defer s.metadata.InvalidateDirectory(&n.Inode)
	defer n.Mutex.Unlock()
	if n.GetMode() == metacache.Exclusive {
		return nil
	} else if n.GetMode() == metacache.Unlocked && !n.lock.HasPageLock() && !n.kernel.HasPages() {
		return s.resyncUnlockedInode(number)
	} else if err := n.checkKernelCopyCanLag(); err != nil {
		return err
	}
	n.kernel.MarkStale()
	s.reader.DropFile(&n.contents) // A read that has outlasted the lock can have cached a later version.
	return s.inodeLocks.DropSkippedLock(&n.lock)
}

// resyncUnlockedInode is for a file with a notification, which a rename sends without a change, or with a deferred subscription, for
// which a writer leaves no key once this node is skipped.
func (s *session) resyncUnlockedInode(number uint64) error {
	n := s.fs.table.acquire(number)
	defer s.fs.table.release(n)
	if err := n.checkKernelCopyCanLag(); err != nil {
		v, readErr := s.fs.table.ReadPartialView(s.Lifetime, &n.Inode, 0, 0, false)
		if readErr != nil || v.Record.SharedAppend || n.kernel.MayLackChange() {
			return errors.Join(err, readErr)
		}
		return nil
	}
	n.kernel.MarkStale()
	return nil
}

// checkKernelCopyCanLag returns an error if a pending call could succeed with the kernel's outdated copy of the file. The kernel has
// computed the position of a queued append from its size, and a drop of pages waits for fills.
func (n *inode) checkKernelCopyCanLag() error {
	if n.kernel.HasPages() || n.open.hasHandle(func(h *Handle) bool { return h.options.IsWritable && h.IsSubscribed() }) {
		return fmt.Errorf("inode %d, which another node may have changed, is mapped or open for writing", n.GetNumber())
	}
	return nil
}
