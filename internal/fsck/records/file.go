package records

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

const extentBlocksPerRead = 1024

// ErrChanged reports that an inode was rewritten between two reads of its extent blocks.
var ErrChanged = errors.New("the file changed while its extent map was read")

// File is the stored pairs of one inode number at one revision. Any of them may be absent.
type File struct {
	Number                                                                uint64
	Inode, DirectoryTime, LateChange, Orphan, AppendGate, CompactionOwner kv.Pair
	// Appends are in file order.
	Appends []kv.Pair
	// FirstSpilledRange is the first pair of meta.ClassSpilledRange.
	FirstSpilledRange kv.Pair

	client       *kv.Client
	extentBlocks kv.Result
}

// ReadFile reads the pairs of an inode number atomically.
func ReadFile(ctx context.Context, client *kv.Client, number uint64) (*File, error) {
	snapshot, err := client.ReadAlone(ctx,
		kv.Get(meta.ClassInode.Key(number)), kv.Get(meta.ClassDirectoryTime.Key(number)), kv.Get(meta.ClassOrphan.Key(number)),
		kv.Get(meta.ClassAppendGate.Key(number)), kv.Get(meta.ClassCompactionOwner.Key(number)), kv.List(meta.ClassAppend.Key(number)),
		kv.Query{Span: kv.Prefix(meta.ClassExtentBlock.Key(number)), Limit: extentBlocksPerRead}, kv.Get(meta.ClassLateChange.Key(number)),
		kv.Query{Span: meta.ClassSpilledRange.GetSpan(number), Limit: 1})
	if err != nil {
		return nil, err
	}
	results := snapshot.Results
	slices.SortStableFunc(results[5].Pairs, func(x, y kv.Pair) int { return cmp.Compare(x.ModRevision, y.ModRevision) })
	return &File{
		Number: number, Inode: results[0].GetFirst(), DirectoryTime: results[1].GetFirst(), Orphan: results[2].GetFirst(),
		AppendGate: results[3].GetFirst(), CompactionOwner: results[4].GetFirst(), Appends: results[5].Pairs,
		LateChange: results[7].GetFirst(), FirstSpilledRange: results[8].GetFirst(), client: client, extentBlocks: results[6],
	}, nil
}

// VisitExtentBlocks passes the file's pairs of meta.ClassExtentBlock to visit in order, or returns ErrChanged.
func (f *File) VisitExtentBlocks(ctx context.Context, visit func(kv.Pair) error) error {
	for extentBlocks := f.extentBlocks; ; {
		for _, pair := range extentBlocks.Pairs {
			if err := visit(pair); err != nil {
				return err
			}
		}
		if !extentBlocks.More {
			return nil
		}
		remaining := kv.Prefix(meta.ClassExtentBlock.Key(f.Number)).After(extentBlocks.Pairs[len(extentBlocks.Pairs)-1].Key)
		snapshot, err := f.client.ReadAlone(ctx, kv.Get(meta.ClassInode.Key(f.Number)), kv.Query{Span: remaining, Limit: extentBlocksPerRead})
		if err != nil {
			return err
		} else if snapshot.Results[0].GetFirst().ModRevision != f.Inode.ModRevision {
			return ErrChanged
		}
		extentBlocks = snapshot.Results[1]
	}
}

// DecodeChunks returns the chunks in an existing pair of meta.ClassInode, meta.ClassExtentBlock or
// meta.ClassAppend. A chunk never moves from one key to another.
func DecodeChunks(pair kv.Pair) ([]meta.Chunk, error) {
	switch GetClass(pair.Key) {
	case meta.ClassExtentBlock:
		return meta.DecodeExtentBlock(pair)
	case meta.ClassAppend:
		record, err := meta.DecodeAppend(pair)
		return record.Chunks, err
	}
	inode, err := meta.DecodeInode(pair)
	if inode == nil {
		return nil, err
	}
	return inode.FirstExtentBlock, nil
}

// GetClass returns the class of a key.
func GetClass(key string) meta.Class { return meta.Class(key[:min(len(key), 1)]) }
