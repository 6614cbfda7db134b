package vfs

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

const (
	orphansPerOperation = 32
	reclaimConcurrency  = 8
	// reclaimIntervalPerMember spaces a node's passes, each of which lists all horizons, so that all nodes
	// together make at most 200 a second.
	reclaimIntervalPerMember = 5 * time.Millisecond
)

// orphan is an inode with space to reclaim: it has no name, or a truncation was interrupted.
type orphan struct {
	number uint64
	// revision is that of the orphan key.
	revision int64
	// record is the version at the unlink, or nil.
	record *meta.Inode
}

// orphanQueue holds the orphans that this incarnation reclaims. Their keys outlive a crash.
type orphanQueue struct {
	// nextPassAt is a boot time. Only reclaimOrphans uses it.
	nextPassAt time.Duration

	mutex   sync.Mutex
	orphans []orphan
}

func (q *orphanQueue) add(orphans ...orphan) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.orphans = append(q.orphans, orphans...)
}

func (q *orphanQueue) takeAll() []orphan {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	orphans := q.orphans
	q.orphans = nil
	return orphans
}

func (s *session) adoptOrphans(ctx context.Context) error {
	return s.adoptFromVoid(ctx, meta.ClassOrphan, func(pair kv.Pair) {
		s.orphans.add(orphan{number: meta.GetKeyNumber(pair.Key, 0), revision: pair.ModRevision})
	})
}

// adoptFromVoid calls adopt for each key of class whose value is a departed incarnation.
func (s *session) adoptFromVoid(ctx context.Context, class meta.Class, adopt func(kv.Pair)) error {
	isVoid := map[uint64]bool{}
	for pair, err := range s.Client.Scan(ctx, kv.Prefix(class.Key())) {
		if err != nil {
			return err
		}
		owner, err := meta.DecodeNumber(pair.Value)
		if _, isKnown := isVoid[owner]; err == nil && !isKnown {
			isVoid[owner], err = s.IsVoid(ctx, owner)
		}
		if err != nil {
			return err
		} else if isVoid[owner] {
			adopt(pair)
		}
	}
	return nil
}

// reclaimOrphans frees the orphans that every horizon has passed and that have no pin. Each node
// that has one open has then either a hold from before the unlink, or a pin.
func (s *session) reclaimOrphans(ctx context.Context) error {
	if s.Now() < s.orphans.nextPassAt {
		return nil
	}
	orphans := s.orphans.takeAll()
	if len(orphans) == 0 {
		return nil
	}
	safeRevision, memberCount, err := alloc.ReadSafeRevision(ctx, s.Client)
	s.orphans.nextPassAt = s.Now() + time.Duration(memberCount)*reclaimIntervalPerMember
	var simple, waiting []orphan
	var group errgroup.Group
	group.SetLimit(reclaimConcurrency)
	for _, o := range orphans {
		switch {
		case o.revision > safeRevision:
			waiting = append(waiting, o)
		case o.record != nil && o.record.PageLimit <= 1 && !o.record.SharedAppend:
			simple = append(simple, o)
		default:
			group.Go(func() error { return s.reclaimOrRequeue(ctx, o, safeRevision) })
		}
	}
	s.orphans.add(waiting...)
	for batch := range slices.Chunk(simple, orphansPerOperation) {
		group.Go(func() error {
			s.reclaimUnchanged(batch)
			return nil
		})
	}
	return errors.Join(err, group.Wait())
}

// reclaimUnchanged deletes orphans that have no pages, without reading them. If any has changed or
// has a pin, all are queued again to be read one by one.
func (s *session) reclaimUnchanged(orphans []orphan) {
	var operation kv.Operation
	var freed []meta.Chunk
	for _, o := range orphans {
		requireReclaimable(&operation, o.record)
		deleteOrphan(&operation, o.number)
		freed = append(freed, o.record.FirstPage...)
	}
	s.allocator.LogFreed(&operation, freed)
	if _, err := s.Committer.Commit(&operation); err != nil {
		for _, o := range orphans {
			s.orphans.add(orphan{number: o.number, revision: o.revision})
		}
	}
}

func requireReclaimable(operation *kv.Operation, record *meta.Inode) {
	meta.RequireUnchanged(operation, record)
	operation.RequireEmpty(kv.Prefix(meta.ClassPin.Key(record.Number)))
}

func deleteOrphan(operation *kv.Operation, number uint64) {
	operation.Delete(meta.ClassInode.Key(number))
	operation.Delete(meta.ClassOrphan.Key(number))
}

func (s *session) reclaimOrRequeue(ctx context.Context, o orphan, safeRevision int64) error {
	for {
		if isDone, err := s.takeReclaimStep(ctx, o.number, safeRevision); err != nil {
			s.orphans.add(orphan{number: o.number, revision: o.revision})
			return err
		} else if isDone {
			return nil
		}
	}
}

// takeReclaimStep returns kv.ErrConflict if the orphan cannot be reclaimed yet.
func (s *session) takeReclaimStep(ctx context.Context, number uint64, safeRevision int64) (isDone bool, err error) {
	snapshot, err := s.Client.Read(ctx, kv.Get(meta.ClassInode.Key(number)), kv.Get(meta.ClassOrphan.Key(number)),
		kv.Query{Span: kv.Prefix(meta.ClassPin.Key(number)), Limit: 1}, kv.Get(meta.ClassAppendGate.Key(number)),
		kv.List(meta.ClassAppend.Key(number)))
	if err != nil {
		return false, err
	}
	record, err := meta.DecodeInode(snapshot.Results[0].GetFirst())
	marker := snapshot.Results[1].GetFirst()
	switch {
	case err != nil || record == nil || !marker.Exists():
		return true, err
	case record.Links > 0:
		return false, s.finishTruncation(ctx, record)
	case marker.ModRevision > safeRevision || len(snapshot.Results[2].Pairs) > 0:
		return false, kv.ErrConflict
	}
	var operation kv.Operation
	requireReclaimable(&operation, record)
	var v view
	if err := v.decodeRelatedKeys(snapshot.Results[3:]); err != nil {
		return false, err
	}
	// A step that leaves the inode in place clears its type, so that it cannot be opened again.
	record.Mode, record.Size = 0, 0
	switch {
	case v.isGateOpen:
		operation.Delete(meta.ClassAppendGate.Key(number))
	case len(v.appends) > 0:
		_, chunks := planAppendRemoval(&operation, v.appends)
		s.allocator.LogFreed(&operation, chunks)
	case record.HasExcessPages():
		err = s.planTrim(ctx, &operation, record)
	default:
		isDone = true
		deleteOrphan(&operation, number)
		operation.Delete(meta.ClassFolder.Key(number))
		s.allocator.LogFreed(&operation, record.FirstPage)
	}
	if !isDone {
		meta.PutInode(&operation, record)
	}
	if err == nil {
		_, err = s.Committer.Commit(&operation)
	}
	return isDone, err
}

// finishTruncation frees the excess pages of a file whose truncating node has departed.
func (s *session) finishTruncation(ctx context.Context, record *meta.Inode) error {
	if !record.HasExcessPages() {
		var operation kv.Operation
		meta.RequireUnchanged(&operation, record)
		operation.Delete(meta.ClassOrphan.Key(record.Number))
		_, err := s.Committer.Commit(&operation)
		return err
	}
	n := s.fs.table.acquire(record.Number)
	defer s.fs.table.release(n)
	err := s.lockExclusive(ctx, n, false)
	if err == nil {
		n.mutex.Unlock()
	}
	return err
}
