package vfs

import (
	"context"
	"errors"
	"time"

	"github.com/leasefs/leasefs/internal/atime"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/txn"
	"github.com/leasefs/leasefs/internal/wait"
)

// finalAccessFlushTimeout bounds how long a clean stop stores access times.
const finalAccessFlushTimeout = 5 * time.Second

var errAccessTimeDeferred = errors.New("the inode is locked or has buffered writes")

// NoteRead updates the access time of an inode that a program has just read, as far as policy includes it.
func (fs *FileSystem) NoteRead(number uint64, policy atime.Policy) {
	if n := fs.table.find(number); n != nil {
		fs.noteRead(n, policy)
	}
}

// NoteRead is FileSystem.NoteRead for the handle's file.
func (h *Handle) NoteRead(policy atime.Policy) { h.fs.noteRead(h.inode, policy) }

func (fs *FileSystem) noteRead(n *inode, policy atime.Policy) {
	record := n.GetRecord()
	if record == nil || record.Links == 0 || !policy.Includes(record.IsDirectory()) {
		return
	}
	times, now := getTimesOf(record), fs.clock.GetNext()
	if version := n.GetLatestTimes(); version != nil {
		times.Modify = max(version.ModifyTime, version.ChangeTime)
	}
	if times.Modify = max(times.Modify, n.GetLastTouch()); record.SharedAppend || n.data.HasUnpublishedWrites() {
		times.Modify = now // The record lacks the time of the latest write.
	}
	fs.accessTimes.NoteRead(n.GetNumber(), times, now)
}

// GetAccessTime returns the access time of an inode, including this node's reads that are not yet stored.
func (fs *FileSystem) GetAccessTime(a *Attributes) int64 {
	return fs.accessTimes.GetAccessTime(a.Inode, atime.Times{Access: a.AccessTime, Modify: a.ModifyTime, Change: a.ChangeTime})
}

func getTimesOf(record *meta.Inode) atime.Times {
	return atime.Times{Access: record.AccessTime, Modify: record.ModifyTime, Change: record.ChangeTime}
}

func (fs *FileSystem) flushAccessTimesUntilStopped() {
	wait.Repeat(fs.lifetime, atime.FlushInterval, func() {
		fs.accessTimes.FlushDue(fs.lifetime, fs.clock.GetNext(), fs.planAccessTimes)
	})
}

func (fs *FileSystem) flushAccessTimesAtStop(ctx context.Context) {
	if fs.CheckHealth() != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, finalAccessFlushTimeout)
	defer cancel()
	fs.accessTimes.FlushAll(ctx, fs.clock.GetNext(), fs.planAccessTimes)
}

// planAccessTimes is an atime.PlanFunc. An inode that is removed or has its time costs one query, and does not enter the table.
func (fs *FileSystem) planAccessTimes(ctx context.Context, updates []atime.Update) ([]atime.CommitFunc, error) {
	if _, err := fs.getSession(ctx); err != nil {
		return nil, err
	}
	queries, commits := make([]kv.Query, len(updates)), make([]atime.CommitFunc, len(updates))
	for index, update := range updates {
		queries[index] = kv.Get(meta.ClassInode.Key(update.Inode))
	}
	// The store may have to read each key from its disk, for which no call's read must wait.
	snapshot, err := fs.client.ReadAlone(ctx, queries...)
	if err != nil {
		return nil, err
	}
	for index, update := range updates {
		switch record, err := metacache.DecodeLiveInode(snapshot.Results[index].GetFirst()); {
		case metacache.IsGone(err):
		case err != nil:
			commits[index] = func(context.Context) error { return err }
		case record.Links > 0 && fs.accessTimes.GetAccessTime(update.Inode, getTimesOf(record)) != record.AccessTime:
			commits[index] = func(ctx context.Context) error { return fs.storeAccessTime(ctx, update, record, snapshot.Revision) }
		}
	}
	return commits, nil
}

// storeAccessTime takes the record that the inode had at revision. It changes no other field, and publishes no buffer, which may
// hold a part of a running write.
func (fs *FileSystem) storeAccessTime(ctx context.Context, update atime.Update, record *meta.Inode, revision int64) error {
	s, n, err := fs.acquireInode(ctx, update.Inode)
	if err != nil {
		return err
	}
	defer fs.table.release(n)
	fs.table.UpdateCachedRecord(&n.Inode, record, revision)
	if err = s.transactions.Run(membership.WithoutExpiry(ctx), func(t *txn.Transaction) error { return fs.planAccessTime(t, n, update.MayRecall) }); metacache.IsGone(err) {
		return nil
	}
	return err
}

func (fs *FileSystem) planAccessTime(t *txn.Transaction, n *inode, mayRecall bool) error {
	if err := t.LockInodes(&n.Inode); err != nil {
		return err
	} else if n.data.GetBuffer() != nil {
		return errAccessTimeDeferred
	}
	t.KeepContent()
	t.SetBackground()
	records, err := t.EditLocked(&n.Inode)
	if errors.Is(err, txn.ErrNeedsTicket) && !mayRecall {
		return errAccessTimeDeferred
	} else if err != nil {
		return err
	}
	records[0].AccessTime = fs.accessTimes.GetAccessTime(n.GetNumber(), getTimesOf(records[0]))
	return nil
}
