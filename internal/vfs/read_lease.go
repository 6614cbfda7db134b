package vfs

import (
	"context"
	"time"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// leasedEntry is an entry that embeds a file's record, under a read lease. Every change of that
// record rewrites or deletes the entry, so the lease is a shared lock on the file that the store
// ends by itself. It serves the requests that follow a lookup.
type leasedEntry struct {
	view
	key       string
	lease     kv.ReadLease
	expiresAt time.Duration
}

// getLeasedView returns the state of a file if a read lease makes it current at this instant, or nil.
// The view has only the first page.
func (s *session) getLeasedView(n *inode) *view {
	leased := n.leased.Load()
	if leased == nil || (s.Now() >= leased.expiresAt && !hook.IsSet(hook.SkipReadLeaseExpiry)) || s.Client.HasWritten(leased.key, leased.lease) {
		return nil
	}
	return &leased.view
}

// getRememberedView returns the state of an inode under a children lock or a read lease, or nil.
func (s *session) getRememberedView(ctx context.Context, n *inode) *view {
	if v := s.getCoveredView(ctx, n); v != nil {
		return v
	}
	return s.getLeasedView(n)
}

// getView is readView, without a request to the store if getRememberedView suffices.
func (s *session) getView(ctx context.Context, n *inode, firstPage, endPage uint64) (*view, error) {
	if v := s.getRememberedView(ctx, n); v != nil && min(endPage, meta.CountPages(v.record.Size)) <= 1 {
		return v, nil
	}
	return s.fs.readView(ctx, n, firstPage, endPage)
}
