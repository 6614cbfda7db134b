// Package resume decides what a node takes back after its fence, before its next incarnation serves.
//
// A file's unfinished handles, buffer and pages continue if the store proves that nobody has changed the file since. Its advisory locks
// continue if nobody was granted a conflicting one. These rules connect the two, because a lock can protect any file:
//
//  1. Locks come first. The holder of a lost one is killed, and none of its writes is taken back, because the next holder may have run.
//  2. A process that loses writes or stores under a lock is killed too. Its lock may be a promise to others that those are intact.
//
// The package does no I/O and has no mutex. Run is the only user of its Files.
package resume

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"
)

// concurrency is the number of files that Run takes back at once.
const concurrency = 64

// Writes describes the unfinished handles, buffered writes and writable pages that a file had at the fence.
type Writes struct {
	// Processes have opened it for writing or written to it. 0 stands for an unknown one.
	Processes []uint32
	// Owners has the lock owners of the processes that have written.
	Owners []uint64
	// HasBuffer and HasPages mean that the file may have unpublished data.
	HasBuffer, HasPages bool
}

// Lock identifies the holders of an advisory lock.
type Lock struct {
	Owner uint64
	// Processes has requested or opened it, unless it belongs to its Owner alone.
	Processes []uint32
}

// File is an inode that had writes or advisory locks at the fence.
type File interface {
	// GetWrites returns the zero value for a file without any.
	GetWrites() Writes
	// HasLostWrites reports whether ReclaimWrites is known to fail, or AbandonWrites has run.
	HasLostWrites() bool
	// HasRunningClose reports whether a writable handle is being closed, as by a lock holder that exits before it can be killed.
	HasRunningClose() bool
	// ReclaimWrites calls AbandonWrites if it fails.
	ReclaimWrites(ctx context.Context)
	AbandonWrites()

	ListLocks() []Lock
	// HasClosedLockHolder reports whether a lock's open file description is closed, so that nothing shows who has shared it.
	HasClosedLockHolder() bool
	ReclaimLocks(ctx context.Context) (isReclaimed bool)
}

// Node ends the holders of lost locks.
type Node[F File] interface {
	// KillHolders kills the holders of the locks of files. Unless isReclaimed, it also forgets those locks and fails their handles.
	KillHolders(files []F, isReclaimed bool)
	// MayHaveLostLock follows KillHolders, and reports false only if process has held none of those locks.
	MayHaveLostLock(process uint32) bool
}

// Run takes back what it can of files, and abandons the rest.
func Run[F File](ctx context.Context, files []F, node Node[F]) {
	locked := selectFiles(files, func(f F) bool { return len(f.ListLocks()) > 0 })
	protectsLoss := findLocksOfLosses(files)
	isReclaimed := make([]bool, len(locked))
	runConcurrently(locked, func(index int, f F) { isReclaimed[index] = !protectsLoss(f) && f.ReclaimLocks(ctx) })
	var lost, kept []F
	for index, f := range locked {
		if isReclaimed[index] {
			kept = append(kept, f)
		} else {
			lost = append(lost, f)
		}
	}
	isHolderUnknown := slices.ContainsFunc(lost, F.HasClosedLockHolder)
	if len(lost) > 0 {
		node.KillHolders(lost, false)
	}
	runConcurrently(files, func(_ int, f F) {
		writes := f.GetWrites()
		isUnattributed := writes.HasPages || (writes.HasBuffer && isHolderUnknown)
		if len(lost) > 0 && (isUnattributed || slices.ContainsFunc(writes.Processes, node.MayHaveLostLock) || f.HasRunningClose()) {
			f.AbandonWrites()
		} else {
			f.ReclaimWrites(ctx)
		}
	})
	if killed := selectFiles(kept, findLocksOfLosses(files)); len(killed) > 0 {
		node.KillHolders(killed, true)
	}
}

// Abandon replaces Run if the node will not join again.
func Abandon[F File](files []F, node Node[F]) {
	for _, f := range files {
		f.AbandonWrites()
	}
	node.KillHolders(files, false)
}

// findLocksOfLosses returns a function that reports whether rule 2 applies to the locks of a file.
func findLocksOfLosses[F File](files []F) func(F) bool {
	var lost Writes
	for _, f := range selectFiles(files, F.HasLostWrites) {
		lost.Owners, lost.Processes = append(lost.Owners, f.GetWrites().Owners...), append(lost.Processes, f.GetWrites().Processes...)
	}
	hasLostWrites := func(held Lock) bool {
		return slices.Contains(lost.Owners, held.Owner) ||
			slices.ContainsFunc(held.Processes, func(process uint32) bool { return slices.Contains(lost.Processes, process) })
	}
	return func(f F) bool {
		return (f.GetWrites().HasPages && f.HasLostWrites()) || slices.ContainsFunc(f.ListLocks(), hasLostWrites)
	}
}

func selectFiles[F File](files []F, isSelected func(F) bool) []F {
	return slices.DeleteFunc(slices.Clone(files), func(f F) bool { return !isSelected(f) })
}

func runConcurrently[F File](files []F, task func(index int, f F)) {
	var group errgroup.Group
	group.SetLimit(concurrency)
	for index, f := range files {
		group.Go(func() error {
			task(index, f)
			return nil
		})
	}
	_ = group.Wait() // No task fails.
}
