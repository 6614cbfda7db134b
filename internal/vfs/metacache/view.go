package metacache

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"syscall"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// ErrGone reports that an inode no longer exists.
const ErrGone = syscall.ESTALE

// IsGone reports whether err is or wraps ErrGone.
func IsGone(err error) bool {
	if errno, isErrno := err.(syscall.Errno); isErrno { //nolint:errorlint // This spares the common ENOENT the cost of errors.Is.
		return errno == ErrGone
	}
	return errors.Is(err, ErrGone)
}

// View is a consistent state of an inode, read from the store without a lock.
type View struct {
	Revision      int64
	Record        *meta.Inode
	ExtentBlocks  map[uint64]meta.ExtentBlock
	Appends       []meta.Append
	DirectoryTime meta.DirectoryTimeVersion
	// IsGateOpen means that more appends can commit.
	IsGateOpen bool
	// IsFromEntry means that Record is the copy in an entry, so DirectoryTime is not set.
	IsFromEntry bool
	// Lease is offered if the view comes from a children lock.
	Lease CacheLease
}

// GetSize includes the appends that are not yet compacted.
func (v *View) GetSize() uint64 {
	size := v.Record.Size
	for _, appended := range v.Appends {
		size += appended.CountBytes()
	}
	return size
}

// GetExtentBlock returns nil for a hole, and for a block that was not read.
func (v *View) GetExtentBlock(index uint64) meta.ExtentBlock {
	if index == 0 {
		return v.Record.FirstExtentBlock
	}
	return v.ExtentBlocks[index]
}

// ReadView reads an inode and its extent blocks from firstExtentBlock up to endExtentBlock, in one snapshot that begins
// after the call.
func (t *Table) ReadView(ctx context.Context, n *Inode, firstExtentBlock, endExtentBlock uint64) (*View, error) {
	return t.ReadPartialView(ctx, n, firstExtentBlock, endExtentBlock, true)
}

// ReadPartialView is ReadView, without the appends and their gate unless includesAppends.
func (t *Table) ReadPartialView(ctx context.Context, n *Inode, firstExtentBlock, endExtentBlock uint64, includesAppends bool) (*View, error) {
	for hint := n.record.Load(); ; {
		readsTime, readsAppends := hint == nil || hint.IsDirectory(), includesAppends && hint != nil && hint.SharedAppend
		queries := []kv.Query{kv.Get(meta.ClassInode.Key(n.number))}
		if readsTime {
			queries = append(queries, meta.GetDirectoryTimeQueries(n.number)...)
		}
		if readsAppends {
			queries = append(queries, kv.List(meta.ClassAppend.Key(n.number)), kv.Get(meta.ClassAppendGate.Key(n.number)))
		}
		if endExtentBlock > max(firstExtentBlock, 1) {
			queries = append(queries, ListExtentBlocks(n.number, firstExtentBlock, endExtentBlock))
		}
		snapshot, err := t.client.Read(ctx, queries...)
		if err != nil {
			return nil, err
		}
		v := &View{Revision: snapshot.Revision}
		if v.Record, err = DecodeLiveInode(snapshot.Results[0].GetFirst()); err != nil {
			return nil, err
		}
		t.UpdateCachedRecord(n, v.Record, snapshot.Revision)
		if hint = v.Record; readsAppends || !includesAppends || !v.Record.SharedAppend {
			err := v.decodeRelatedKeys(snapshot.Results[1:])
			t.updateCachedTimes(n, v.DirectoryTime)
			return v, err
		}
	}
}

// DecodeLiveInode returns ErrGone if the inode is absent or being reclaimed.
func DecodeLiveInode(pair kv.Pair) (*meta.Inode, error) {
	record, err := meta.DecodeInode(pair)
	if err == nil && (record == nil || record.IsReclaimed()) {
		return nil, ErrGone
	}
	return record, err
}

func (v *View) decodeRelatedKeys(results []kv.Result) (err error) {
	for index, result := range results {
		for _, pair := range result.Pairs {
			switch meta.Class(pair.Key[:1]) {
			case meta.ClassDirectoryTime:
				v.DirectoryTime, err = meta.DecodeDirectoryTime(pair, results[index+1].GetFirst())
			case meta.ClassLateChange:
			case meta.ClassAppendGate:
				v.IsGateOpen = true
			case meta.ClassAppend:
				v.Appends = append(v.Appends, meta.Append{})
				v.Appends[len(v.Appends)-1], err = meta.DecodeAppend(pair)
			default:
				if v.ExtentBlocks == nil {
					v.ExtentBlocks = map[uint64]meta.ExtentBlock{}
				}
				v.ExtentBlocks[meta.GetKeyNumber(pair.Key, 1)], err = meta.DecodeExtentBlock(pair)
			}
			if err != nil {
				return err
			}
		}
	}
	// An incarnation has one append in flight for each inode, so revisions are distinct.
	slices.SortFunc(v.Appends, func(x, y meta.Append) int { return cmp.Compare(x.Revision, y.Revision) })
	return nil
}

// ListExtentBlocks returns the query for the extent blocks from firstExtentBlock up to endExtentBlock.
func ListExtentBlocks(number, firstExtentBlock, endExtentBlock uint64) kv.Query {
	return kv.Query{Span: kv.Span{Start: meta.ClassExtentBlock.Key(number, firstExtentBlock), End: meta.ClassExtentBlock.Key(number, endExtentBlock)}}
}
