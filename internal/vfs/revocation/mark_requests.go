package revocation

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

// ApplyMarkRequestsAtJoin precedes the first call of s. A full store must not prevent the mount through which files are removed.
func ApplyMarkRequestsAtJoin(ctx context.Context, s Session) error {
	err := ApplyMarkRequests(ctx, s)
	if errors.Is(err, kv.ErrStoreFull) {
		slog.Warn("cannot mark the files of a dead node yet", "error", err)
		return nil
	}
	return err
}

// ApplyMarkRequests replaces each meta.ClassMarkRequest key with its mark.
func ApplyMarkRequests(ctx context.Context, s Session) error {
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

func applyMarkRequest(ctx context.Context, s Session, key string) error {
	request := markrequest.Decode(key)
	n := s.Table.Acquire(request.Inode)
	defer s.Table.Release(n)
	return s.Transactions.Run(ctx, func(t *txn.Transaction) error {
		if pair, err := s.Client.ReadKey(ctx, key); err != nil || pair.ModRevision == 0 {
			return err // Another node has applied it, and the file may have been accepted since.
		}
		t.RequirePresent(key)
		t.Delete(key)
		records, err := t.Edit(n)
		if metacache.IsGone(err) || errors.Is(err, meta.ErrCorrupt) {
			return nil
		} else if err == nil && records[0].GetType() == syscall.S_IFREG {
			completeness.MarkFailedCall(records[0], request.Kind, request.Writer)
		}
		return err
	})
}
