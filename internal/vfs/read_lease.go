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

// getView is readView, without a request to the store while the file is under a read lease.
func (s *session) getView(ctx context.Context, n *inode, firstPage, endPage uint64) (*view, error) {
	if v := s.getLeasedView(n); v != nil && min(endPage, meta.CountPages(v.record.Size)) <= 1 {
		return v, nil
	}
	return s.fs.readView(ctx, n, firstPage, endPage)
}
