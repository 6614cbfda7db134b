package vfs

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"syscall"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// errGone reports that an inode no longer exists.
const errGone = syscall.ESTALE

func isGone(err error) bool {
	if errno, isErrno := err.(syscall.Errno); isErrno { //nolint:errorlint // This spares the common ENOENT the cost of errors.Is.
		return errno == errGone
	}
	return errors.Is(err, errGone)
}

// view is a consistent state of an inode, read from the store without a lock.
type view struct {
	revision      int64
	record        *meta.Inode
	extentBlocks  map[uint64]meta.ExtentBlock
	appends       []meta.Append
	directoryTime meta.DirectoryTimeVersion
	// isGateOpen means that more appends can commit.
	isGateOpen bool
	// isFromEntry means that record is the copy in an entry, so directoryTime is not set.
	isFromEntry bool
	// lease is offered if the view comes from a children lock.
	lease CacheLease
}

// getSize includes the appends that are not yet compacted.
func (v *view) getSize() uint64 {
	size := v.record.Size
	for _, appended := range v.appends {
		size += appended.CountBytes()
	}
	return size
}

func (v *view) getExtentBlock(index uint64) meta.ExtentBlock {
	if index == 0 {
		return v.record.FirstExtentBlock
	}
	return v.extentBlocks[index]
}

// readView reads an inode and its extent blocks from firstExtentBlock up to endExtentBlock, in one snapshot that begins
// after the call.
func (fs *FileSystem) readView(ctx context.Context, n *inode, firstExtentBlock, endExtentBlock uint64) (*view, error) {
	return fs.readPartialView(ctx, n, firstExtentBlock, endExtentBlock, true)
}

// readPartialView is readView, without the appends and their gate unless includesAppends.
func (fs *FileSystem) readPartialView(ctx context.Context, n *inode, firstExtentBlock, endExtentBlock uint64, includesAppends bool) (*view, error) {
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
			queries = append(queries, listExtentBlocks(n.number, firstExtentBlock, endExtentBlock))
		}
		snapshot, err := fs.client.Read(ctx, queries...)
		if err != nil {
			return nil, err
		}
		v := &view{revision: snapshot.Revision}
		if v.record, err = decodeLiveInode(snapshot.Results[0].GetFirst()); err != nil {
			return nil, err
		}
		fs.observe(n, v.record, snapshot.Revision)
		if hint = v.record; readsAppends || !includesAppends || !v.record.SharedAppend {
			err := v.decodeRelatedKeys(snapshot.Results[1:])
			fs.observeDirectoryTime(n, v.directoryTime)
			return v, err
		}
	}
}

func decodeLiveInode(pair kv.Pair) (*meta.Inode, error) {
	record, err := meta.DecodeInode(pair)
	if err == nil && (record == nil || record.IsReclaimed()) {
		return nil, errGone
	}
	return record, err
}

func (v *view) decodeRelatedKeys(results []kv.Result) (err error) {
	for index, result := range results {
		for _, pair := range result.Pairs {
			switch meta.Class(pair.Key[:1]) {
			case meta.ClassDirectoryTime:
				v.directoryTime, err = meta.DecodeDirectoryTime(pair, results[index+1].GetFirst())
			case meta.ClassLateChange:
			case meta.ClassAppendGate:
				v.isGateOpen = true
			case meta.ClassAppend:
				v.appends = append(v.appends, meta.Append{})
				v.appends[len(v.appends)-1], err = meta.DecodeAppend(pair)
			default:
				if v.extentBlocks == nil {
					v.extentBlocks = map[uint64]meta.ExtentBlock{}
				}
				v.extentBlocks[meta.GetKeyNumber(pair.Key, 1)], err = meta.DecodeExtentBlock(pair)
			}
			if err != nil {
				return err
			}
		}
	}
	// An incarnation has one append in flight for each inode, so revisions are distinct.
	slices.SortFunc(v.appends, func(x, y meta.Append) int { return cmp.Compare(x.Revision, y.Revision) })
	return nil
}

func listExtentBlocks(number, firstExtentBlock, endExtentBlock uint64) kv.Query {
	return kv.Query{Span: kv.Span{Start: meta.ClassExtentBlock.Key(number, firstExtentBlock), End: meta.ClassExtentBlock.Key(number, endExtentBlock)}}
}

// lockIfCached publishes this node's shared appends, unless they are retained. It then reports whether the inode is under a
// valid lock, and if so returns with its mutex held.
func (s *session) lockIfCached(ctx context.Context, n *inode) (bool, error) {
	if err := n.tryPublishAppends(ctx, s); err != nil {
		return false, err
	}
	return s.lockIfCachedWithoutAppends(ctx, n)
}

// lockIfCachedWithoutAppends is lockIfCached without the publication.
func (s *session) lockIfCachedWithoutAppends(ctx context.Context, n *inode) (bool, error) {
	if n.getMode() == unlocked {
		return false, nil
	}
	revision := s.Client.GetRevision()
	if err := s.lockInode(ctx, n); err != nil {
		return false, err
	}
	if n.getMode() == unlocked {
		n.mutex.Unlock()
		return false, nil
	}
	if n.record.Load().Links > 0 {
		raiseTo(&n.linkedRevision, revision)
	}
	return true, nil
}

// getRecord returns the current record of an inode, including changes buffered on this node.
func (s *session) getRecord(ctx context.Context, n *inode) (*meta.Inode, error) {
	if isCached, err := s.lockIfCached(ctx, n); err != nil {
		return nil, err
	} else if isCached {
		defer n.mutex.Unlock()
		return n.getWorkingRecord().Clone(), nil
	}
	v, err := s.getView(ctx, n, 0, 0)
	if err != nil {
		return nil, err
	}
	if !v.lease.IsOffered() {
		s.countFreshRead(n, v.record)
	}
	return v.record, nil
}
