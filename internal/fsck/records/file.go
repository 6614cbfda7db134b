package records

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

const pagesPerRead = 1024

// ErrChanged reports that an inode was rewritten between two reads of its pages.
var ErrChanged = errors.New("the file changed while its extent map was read")

// File is the stored pairs of one inode number at one revision. Any of them may be absent.
type File struct {
	Number                                                       uint64
	Inode, DirectoryTime, LateChange, Orphan, AppendGate, Folder kv.Pair
	// Appends are in file order.
	Appends []kv.Pair

	client *kv.Client
	pages  kv.Result
}

// ReadFile reads the pairs of an inode number atomically.
func ReadFile(ctx context.Context, client *kv.Client, number uint64) (*File, error) {
	snapshot, err := client.ReadAlone(ctx,
		kv.Get(meta.ClassInode.Key(number)), kv.Get(meta.ClassDirectoryTime.Key(number)), kv.Get(meta.ClassOrphan.Key(number)),
		kv.Get(meta.ClassAppendGate.Key(number)), kv.Get(meta.ClassFolder.Key(number)), kv.List(meta.ClassAppend.Key(number)),
		kv.Query{Span: kv.Prefix(meta.ClassPage.Key(number)), Limit: pagesPerRead}, kv.Get(meta.ClassLateChange.Key(number)))
	if err != nil {
		return nil, err
	}
	results := snapshot.Results
	slices.SortStableFunc(results[5].Pairs, func(x, y kv.Pair) int { return cmp.Compare(x.ModRevision, y.ModRevision) })
	return &File{
		Number: number, Inode: results[0].GetFirst(), DirectoryTime: results[1].GetFirst(), Orphan: results[2].GetFirst(),
		AppendGate: results[3].GetFirst(), Folder: results[4].GetFirst(), Appends: results[5].Pairs,
		LateChange: results[7].GetFirst(), client: client, pages: results[6],
	}, nil
}

// VisitPages passes the file's pairs of meta.ClassPage to visit in order, or returns ErrChanged.
func (f *File) VisitPages(ctx context.Context, visit func(kv.Pair) error) error {
	for pages := f.pages; ; {
		for _, pair := range pages.Pairs {
			if err := visit(pair); err != nil {
				return err
			}
		}
		if !pages.More {
			return nil
		}
		remaining := kv.Prefix(meta.ClassPage.Key(f.Number)).After(pages.Pairs[len(pages.Pairs)-1].Key)
		snapshot, err := f.client.ReadAlone(ctx, kv.Get(meta.ClassInode.Key(f.Number)), kv.Query{Span: remaining, Limit: pagesPerRead})
		if err != nil {
			return err
		} else if snapshot.Results[0].GetFirst().ModRevision != f.Inode.ModRevision {
			return ErrChanged
		}
		pages = snapshot.Results[1]
	}
}

// DecodeChunks returns the chunks in an existing pair of meta.ClassInode, meta.ClassPage or
// meta.ClassAppend. A chunk never moves from one key to another.
func DecodeChunks(pair kv.Pair) ([]meta.Chunk, error) {
	switch GetClass(pair.Key) {
	case meta.ClassPage:
		return meta.DecodePage(pair)
	case meta.ClassAppend:
		record, err := meta.DecodeAppend(pair)
		return record.Chunks, err
	}
	inode, err := meta.DecodeInode(pair)
	if inode == nil {
		return nil, err
	}
	return inode.FirstPage, nil
}

// GetClass returns the class of a key.
func GetClass(key string) meta.Class { return meta.Class(key[:min(len(key), 1)]) }
