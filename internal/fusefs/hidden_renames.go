package fusefs

import (
	"context"
	"errors"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/nodeid"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/internal/wait"
)

// This file does the job of lastLookups for callers outside this process's PID namespace, whose requests have no
// thread id. Any lookup of theirs can be the source of a rename. But a rename holds the kernel's exclusive locks of both
// its directories across both lookups. So a later request that holds either lock proves that no such rename remains.
//
// When a file turns up under a new name without that proof, the node tries to take the lock itself, with a
// lookup. Only if that blocks does the file get its second node id, which is right for any call but open. That would
// separate the ends of a FIFO or socket, so their lookup fails with ESTALE, on which the kernel repeats both lookups.

const (
	// lockProbeTimeout only selects between the two node ids. A rename that has lost its race waits that long.
	lockProbeTimeout = 20 * time.Millisecond
	// pairedLockProbeTimeout is longer, because a call that meets it twice fails.
	pairedLockProbeTimeout = 100 * time.Millisecond
	// maxRetryDelay ends a deadlock with a call that checks the directory's permissions under the lock for which the probe waits.
	maxRetryDelay = time.Second
	// victimLockProbeTimeout is shorter, because every removal of one of several names waits that long.
	victimLockProbeTimeout = 2 * time.Millisecond
	// maxSourcesPerFile bounds the store reads of a lookup, for a file with many links.
	maxSourcesPerFile = 4
)

// lockProbeName is too long to exist. So it has no dentry, which the kernel would revalidate without the lock.
var lockProbeName = strings.Repeat("x", meta.MaxNameLength+1)

// hiddenLookup is the last lookup of a file under one name.
type hiddenLookup struct {
	// entry has the parent's node id, because each node id has a lock of its own.
	entry            nodeid.Entry
	nodeID, sequence uint64
}

type hiddenLookups struct {
	mutex    sync.Mutex
	sequence uint64
	// byInode has the lookups of each file, the newest first.
	byInode recentMap[uint64, []hiddenLookup]
	// unlockedAt has, for the node id of a directory, the sequence up to which no lookup belongs to a running
	// rename into or out of it.
	unlockedAt recentMap[uint64, uint64]
	// openedEntries has the names under which an open has found a second node id, and has used up its retry.
	openedEntries recentMap[nodeid.Entry, bool]
}

func (h *hiddenLookups) add(inode uint64, entry nodeid.Entry, nodeID uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.sequence++
	others := slices.DeleteFunc(h.byInode.get(inode), func(l hiddenLookup) bool { return l.entry == entry })
	h.byInode.set(inode, slices.Insert(others[:min(len(others), maxSourcesPerFile-1)], 0, hiddenLookup{entry, nodeID, h.sequence}))
}

// listSources returns the lookups of inode that can be the source of a running rename to target.
func (h *hiddenLookups) listSources(inode uint64, target nodeid.Entry) (sources []hiddenLookup) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, l := range h.byInode.get(inode) {
		if l.entry != target && l.sequence > max(h.unlockedAt.get(l.entry.Parent), h.unlockedAt.get(target.Parent)) {
			sources = append(sources, l)
		}
	}
	return sources
}

// noteLockHolder precedes the reply to a request that holds the lock of directoryNode, and is no lookup of a rename.
func (h *hiddenLookups) noteLockHolder(directoryNode uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.sequence > 0 {
		h.unlockedAt.set(directoryNode, h.sequence)
	}
}

// noteRefusedOpen lets the retry of an open find the usual node id. The kernel binds a name to a new node id only
// under the directory's lock, so any earlier rename has had both its lookups.
func (h *hiddenLookups) noteRefusedOpen(nodeID uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, l := range h.byInode.get(nodeID &^ nodeid.MovedBit) {
		if h.openedEntries.set(l.entry, true); l.nodeID == nodeID {
			h.unlockedAt.set(l.entry.Parent, max(h.unlockedAt.get(l.entry.Parent), l.sequence))
		}
	}
}

func (h *hiddenLookups) hasRefusedOpen(entry nodeid.Entry) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.openedEntries.get(entry)
}

// mayBeHiddenVictim reports whether a lookup that has found an inode that can outlive its name may hold the exclusive lock of directoryNode.
func (o *operations) mayBeHiddenVictim(ctx context.Context, directoryNode uint64, found *vfs.Attributes) bool {
	mayOutliveName := found.Mode&unix.S_IFMT == unix.S_IFDIR || (found.Links > 1 && !isPairedByNode(found.Mode))
	return mayOutliveName && o.probeDirectoryLock(ctx, directoryNode, victimLockProbeTimeout)
}

// chooseHiddenFileNode returns the node id for the file that a hidden caller has found at entry.
func (o *operations) chooseHiddenFileNode(ctx context.Context, entry nodeid.Entry, file *vfs.Attributes, isVictim bool) (uint64, error) {
	nodeID := file.Inode
	mayHaveSource := func() bool { return o.findMovedSource(ctx, file, entry) == file.Inode }
	switch {
	case isPairedByNode(file.Mode):
		if mayHaveSource() && o.probeDirectoryLock(ctx, entry.Parent, pairedLockProbeTimeout) && mayHaveSource() {
			o.delayRetry(file.Inode, entry)
			return 0, unix.ESTALE
		}
	case isVictim && !o.server.lookups.hidden.hasRefusedOpen(entry):
		nodeID |= nodeid.MovedBit
	case mayHaveSource():
		if o.probeDirectoryLock(ctx, entry.Parent, lockProbeTimeout); mayHaveSource() {
			nodeID |= nodeid.MovedBit
		}
	}
	o.server.lookups.hidden.add(file.Inode, entry, nodeID)
	return nodeID, nil
}

// delayRetry blocks the walks through the directory of target until the pending probe has arrived. That can be queued behind
// a writer that has not run yet, and the retry would take the shared lock ahead of both, and block its own probe again.
func (o *operations) delayRetry(inode uint64, target nodeid.Entry) {
	deadline := wait.GetMonotonicTime() + maxRetryDelay
	o.server.BlockWalks(o.getInode(target.Parent), 0).RemoveWhen(func() bool {
		return len(o.server.lookups.hidden.listSources(inode, target)) == 0 || wait.GetMonotonicTime() > deadline
	})
}

// findMovedSource returns the node id that a running rename to target may hold for a former name of file, or 0.
func (o *operations) findMovedSource(ctx context.Context, file *vfs.Attributes, target nodeid.Entry) uint64 {
	getName := func(entry nodeid.Entry) vfs.Name { return vfs.Name{Parent: o.getInode(entry.Parent), Name: entry.Name} }
	for _, source := range o.server.lookups.hidden.listSources(file.Inode, target) {
		if !o.fs.AreLinksOf(ctx, file, getName(source.entry), getName(target)) {
			return source.nodeID
		}
	}
	return 0
}

// probeDirectoryLock has the kernel send a LOOKUP of lockProbeName. Only the arrival of that request proves anything.
func (o *operations) probeDirectoryLock(ctx context.Context, directoryNode uint64, timeout time.Duration) (isBlocked bool) {
	directory, err := o.findDirectoryPath(ctx, o.getInode(directoryNode))
	if err != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
	defer cancel()
	exit, err := runOnIsolatedThread(ctx, func() error {
		_, err := statPath(path.Join(o.server.mountPoint, directory, lockProbeName), unix.AT_STATX_DONT_SYNC)
		return err
	})
	exit()
	return errors.Is(err, context.DeadlineExceeded)
}
