package vfs

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
)

// The execution lock does not stop a writer during a fence, nor one that had synced its descriptor before the execve. Each write
// makes this node drop its pages, so a page fill then fails instead of mixing two versions of the program.

var errProgramChanged = errors.New("another node has changed a running program")

// runningProgram is the version of a file that this node's processes run.
type runningProgram struct {
	record *meta.Inode
	// verifiedRevision is that of a later record with the same data.
	verifiedRevision atomic.Int64
}

// noteProgram requires the mutex of e. It returns syscall.ETXTBSY if a process still runs an earlier version, with which a new one would share pages.
func (e *executions) noteProgram(ctx context.Context, s *session, n *inode) error {
	// The record must have the stores that have followed a linker's close, and any shared appends. The first fill needs this lock too.
	if n.getMode() == exclusive {
		if err := s.releaseLock(n); err != nil {
			return err
		}
	}
	if err := s.lockShared(ctx, n); err != nil {
		return err
	}
	record := n.record.Load()
	if n.mutex.Unlock(); e.program.CompareAndSwap(nil, &runningProgram{record: record}) {
		return nil
	}
	err := e.program.Load().verify(ctx, s, record)
	if errors.Is(err, errProgramChanged) {
		return syscall.ETXTBSY
	}
	return err
}

// verify returns errProgramChanged if the data has changed up to the record latest, or later. It accepts a nil receiver.
func (p *runningProgram) verify(ctx context.Context, s *session, latest *meta.Inode) error {
	if p == nil || latest != nil && latest.Revision <= max(p.record.Revision, p.verifiedRevision.Load()) {
		return nil
	}
	original := p.record
	extentBlocks := metacache.ListExtentBlocks(original.Number, 1, max(original.ExtentBlockLimit, 2))
	extentBlocks.KeysOnly = true
	snapshot, err := s.Client.Read(ctx, kv.Get(meta.ClassInode.Key(original.Number)), extentBlocks)
	if err != nil {
		return err
	}
	current, err := decodeLiveInode(snapshot.Results[0].GetFirst())
	if err != nil {
		return err
	}
	hasSameData := func(a, b meta.Chunk) bool { return a.Checksum == b.Checksum && a.ValidLength == b.ValidLength }
	isRewritten := func(pair kv.Pair) bool { return pair.ModRevision > original.Revision }
	if current.Size != original.Size || current.Blocks != original.Blocks ||
		!slices.EqualFunc(current.FirstExtentBlock, original.FirstExtentBlock, hasSameData) || slices.ContainsFunc(snapshot.Results[1].Pairs, isRewritten) {
		return errProgramChanged
	}
	raiseTo(&p.verifiedRevision, current.Revision)
	return nil
}
