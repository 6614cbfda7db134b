package execution

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/monotonic"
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

// verify returns errProgramChanged if the data has changed up to the record latest, or later. It accepts a nil receiver.
func (p *runningProgram) verify(ctx context.Context, client *kv.Client, latest *meta.Inode) error {
	if p == nil || latest != nil && latest.Revision <= max(p.record.Revision, p.verifiedRevision.Load()) {
		return nil
	}
	original := p.record
	extentBlocks := metacache.ListExtentBlocks(original.Number, 1, max(original.ExtentBlockLimit, 2))
	extentBlocks.KeysOnly = true
	snapshot, err := client.Read(ctx, kv.Get(meta.ClassInode.Key(original.Number)), extentBlocks)
	if err != nil {
		return err
	}
	current, err := metacache.DecodeLiveInode(snapshot.Results[0].GetFirst())
	if err != nil {
		return err
	}
	hasSameData := func(a, b meta.Chunk) bool { return a.Checksum == b.Checksum && a.ValidLength == b.ValidLength }
	isRewritten := func(pair kv.Pair) bool { return pair.ModRevision > original.Revision }
	if current.Size != original.Size || current.Blocks != original.Blocks ||
		!slices.EqualFunc(current.FirstExtentBlock, original.FirstExtentBlock, hasSameData) || slices.ContainsFunc(snapshot.Results[1].Pairs, isRewritten) {
		return errProgramChanged
	}
	monotonic.RaiseTo(&p.verifiedRevision, current.Revision)
	return nil
}
