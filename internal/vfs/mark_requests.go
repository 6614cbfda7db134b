package vfs

import (
	"context"
	"errors"
	"log/slog"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/markrequest"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/txn"
)

const markConcurrency = 64

// ObserveExposure precedes the reply to the open of h.
func (h *Handle) ObserveExposure(observer completeness.ExposureObserver) {
	h.inode.completeness.Observe(&h.writer, observer)
}

// ReportFailedChange marks the file for a write or truncation that fails. It does not fail h, because that would discard the
// writeback of its mapped pages.
func (h *Handle) ReportFailedChange() { h.inode.completeness.NoteFailedChange(&h.writer) }

// HasUnstoredLoss reports whether the node has yet to mark the file. Maintenance passes do that until IsStopped.
func (h *Handle) HasUnstoredLoss() bool { return h.inode.completeness.HasLoss() }

// IsStopped reports whether fs is closed, or cannot join the volume again.
func (fs *FileSystem) IsStopped() bool { return fs.lifetime.Err() != nil }

// GetIncarnation returns the id of the latest incarnation that has served.
func (fs *FileSystem) GetIncarnation() uint64 { return fs.session.Load().ID }

// MarkFiles returns once the files of requests have their marks.
func (fs *FileSystem) MarkFiles(ctx context.Context, requests []markrequest.Request) error {
	for _, request := range requests {
		if err := markrequest.Store(ctx, fs.client, fs.config.Volume.UUID, request); err != nil {
			return err
		}
	}
	return applyMarkRequests(ctx, fs.session.Load())
}

// applyMarkRequestsAtJoin precedes the first call of s. A full store must not prevent the mount through which files are removed.
func applyMarkRequestsAtJoin(ctx context.Context, s *session) error {
	err := applyMarkRequests(ctx, s)
	if errors.Is(err, kv.ErrStoreFull) {
		slog.Warn("cannot mark the files of a dead node yet", "error", err)
		return nil
	}
	return err
}

// applyMarkRequests replaces each meta.ClassMarkRequest key with its mark.
func applyMarkRequests(ctx context.Context, s *session) error {
	var group errgroup.Group
	group.SetLimit(markConcurrency)
	for pair, err := range s.Client.Scan(ctx, meta.ClassMarkRequest.GetSpan()) {
		if err != nil {
			return errors.Join(err, group.Wait())
		}
		group.Go(func() error { return applyMarkRequest(ctx, s, pair.Key) })
	}
	return group.Wait()
}

func applyMarkRequest(ctx context.Context, s *session, key string) error {
	request := markrequest.Decode(key)
	n := s.fs.table.acquire(request.Inode)
	defer s.fs.table.release(n)
	return s.transactions.Run(ctx, func(t *txn.Transaction) error {
		if pair, err := s.Client.ReadKey(ctx, key); err != nil || pair.ModRevision == 0 {
			return err // Another node has applied it, and the file may have been accepted since.
		}
		t.RequirePresent(key)
		t.Delete(key)
		records, err := t.Edit(&n.Inode)
		if metacache.IsGone(err) || errors.Is(err, meta.ErrCorrupt) {
			return nil
		} else if err == nil && records[0].GetType() == syscall.S_IFREG {
			completeness.MarkFailedCall(records[0], request.Kind, request.Writer)
		}
		return err
	})
}
