// Package execution keeps other nodes from writing to a program that this node runs.
//
// The kernel refuses writers of a running program only on its own node. So a node that runs one holds a shared execution
// lock, for which writers on other nodes check.
//
// File.mutex is taken before all locks of the inode, and is held across the commits that take and release the execution lock.
package execution

import (
	"context"
	"errors"
	"sync/atomic"
	"syscall"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

// ELFMagic starts the files that stay mapped while they run. A script is closed before its interpreter starts.
const ELFMagic = "\x7fELF"

// Node is the advisory locks of one incarnation.
type Node struct {
	Incarnation *membership.Incarnation
	Advisories  *lock.AdvisoryTable
}

// File has one execution lock for all of a node's processes that run a file. The zero value is ready.
type File struct {
	mutex wait.Mutex
	count int
	// holder has the lock, unless its incarnation has ended.
	holder Node
	// program is nil while no process runs the file.
	program atomic.Pointer[runningProgram]
}

// Start makes CheckNotRunning fail on other nodes until End, except while this node is fenced. readRecord returns the version
// that the process will run. If another process still runs an earlier one, with which it would share pages, Start returns syscall.ETXTBSY.
func (f *File) Start(ctx context.Context, node Node, readRecord func() (*meta.Inode, error)) error {
	if err := f.mutex.Lock(ctx); err != nil {
		return err
	}
	defer f.mutex.Unlock()
	record, err := readRecord()
	if err == nil && !f.program.CompareAndSwap(nil, &runningProgram{record: record}) {
		err = f.Verify(ctx, node.Incarnation.Client, record)
	}
	if errors.Is(err, errProgramChanged) {
		return syscall.ETXTBSY
	} else if err != nil {
		return err
	} else if f.holder != node {
		if err := node.Advisories.GetAdvisory(record.Number).TryLock(ctx, meta.NewExecutionLock(false)); err != nil {
			if f.count == 0 {
				f.program.Store(nil)
			}
			return err
		}
	}
	f.holder, f.count = node, f.count+1
	return nil
}

// End follows each successful Start for the inode number.
func (f *File) End(number uint64) {
	f.mutex.MustLock()
	defer f.mutex.Unlock()
	if f.count--; f.count == 0 {
		f.program.Store(nil)
		// Nobody is left to report a failure to.
		_ = f.holder.Advisories.GetAdvisory(number).Unlock(f.holder.Incarnation.Lifetime, meta.AdvisoryLocks{meta.NewExecutionLock(false)}, func(bool) {})
		f.holder = Node{}
	}
}

// Verify follows a page fill. It fails if the data of a running program has changed up to the record latest, or later.
func (f *File) Verify(ctx context.Context, client *kv.Client, latest *meta.Inode) error {
	return f.program.Load().verify(ctx, client, latest)
}

// IsRunning reports whether a process of this node may run the file.
func (f *File) IsRunning() bool { return f.program.Load() != nil }

// NoteNotRunning follows the proof that the kernel has no execution left, although its End may still be to come.
func (f *File) NoteNotRunning() { f.program.Store(nil) }

// Reclaim takes the lock of a lost incarnation again.
func (f *File) Reclaim(next Node, number uint64) (err error) {
	f.mutex.MustLock()
	defer f.mutex.Unlock()
	if f.count > 0 {
		if err = next.Advisories.GetAdvisory(number).TryLock(next.Incarnation.Lifetime, meta.NewExecutionLock(false)); err == nil {
			f.holder = next
		}
	}
	return err
}

// CheckNotRunning returns syscall.ETXTBSY if another node runs the file of record.
func (node Node) CheckNotRunning(ctx context.Context, record *meta.Inode) error {
	if !record.MayBeRunning() {
		return nil
	}
	conflict, err := node.Advisories.GetAdvisory(record.Number).FindConflict(ctx, meta.NewExecutionLock(true))
	if err == nil && conflict != nil {
		return syscall.ETXTBSY
	}
	return err
}
