package vfs

import (
	"context"
	"sync/atomic"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/monotonic"
	"github.com/leasefs/leasefs/internal/vfs/txn"
	"github.com/leasefs/leasefs/internal/wait"
)

// This file forwards the short names of this package to packages metacache and txn.

type inodeAliases struct {
	number   uint64
	mutex    *wait.Mutex
	record   recordAlias
	released releaseAlias
}

type (
	recordAlias  struct{ inode *metacache.Inode }
	releaseAlias struct{ inode *metacache.Inode }
)

func (a recordAlias) Load() *meta.Inode     { return a.inode.GetRecord() }
func (a releaseAlias) Load() *chan struct{} { return a.inode.FindRunningRelease() }

const (
	unlocked  = metacache.Unlocked
	shared    = metacache.Shared
	exclusive = metacache.Exclusive
	errGone   = metacache.ErrGone
)

var errLostWrites = txn.ErrLostWrites

func isGone(err error) bool                             { return metacache.IsGone(err) }
func decodeLiveInode(pair kv.Pair) (*meta.Inode, error) { return metacache.DecodeLiveInode(pair) }
func raiseTo(variable *atomic.Int64, minimum int64)     { monotonic.RaiseTo(variable, minimum) }

func (n *inode) getMode() metacache.LockMode                 { return n.GetMode() }
func (s *session) setMode(n *inode, mode metacache.LockMode) { s.metadata.SetMode(&n.Inode, mode) }
func (s *session) isOtherMember(id uint64) bool              { return s.transactions.IsOtherMember(id) }
func (s *session) lockInode(ctx context.Context, n *inode) error {
	return s.metadata.LockInode(ctx, &n.Inode)
}

func (s *session) runInBackground(n *inode, isRunning *atomic.Bool, task func()) {
	s.metadata.RunInBackground(&n.Inode, isRunning, task)
}

func (s *session) commitRecord(n *inode, record *meta.Inode, operation *kv.Operation) error {
	return s.transactions.CommitRecord(&n.Inode, record, operation)
}

func (fs *FileSystem) observe(n *inode, record *meta.Inode, revision int64) *meta.Inode {
	return fs.table.UpdateCachedRecord(&n.Inode, record, revision)
}

func (fs *FileSystem) readView(ctx context.Context, n *inode, firstExtentBlock, endExtentBlock uint64) (*metacache.View, error) {
	return fs.table.ReadView(ctx, &n.Inode, firstExtentBlock, endExtentBlock)
}

func (fs *FileSystem) readPartialView(ctx context.Context, n *inode, firstExtentBlock, endExtentBlock uint64, includesAppends bool) (*metacache.View, error) {
	return fs.table.ReadPartialView(ctx, &n.Inode, firstExtentBlock, endExtentBlock, includesAppends)
}

func (s *session) noteProgress(n *inode) { s.metadata.NoteProgress(&n.Inode) }

type transaction struct{ *txn.Transaction }

func (t *transaction) edit(n *inode) ([]*meta.Inode, error) { return t.Edit(&n.Inode) }

func (s *session) transact(ctx context.Context, plan func(*transaction) error) error {
	return s.transactions.Run(ctx, func(t *txn.Transaction) error { return plan(&transaction{t}) })
}
