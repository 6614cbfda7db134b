package vfs

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/quota"
	"github.com/leasefs/leasefs/internal/vfs/admission"
	"github.com/leasefs/leasefs/internal/vfs/filedata"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
)

// ReadCounters returns the usage of the whole volume, as of about a second ago.
func (fs *FileSystem) ReadCounters(ctx context.Context) (meta.AccountUsage, error) {
	return quota.ReadVolumeCounters(ctx, fs.client)
}

func (s *session) startPublishingAll() {
	var numbers []uint64
	for _, n := range s.fs.table.listAll() {
		numbers = append(numbers, n.GetNumber())
	}
	s.tasks.Go(func() { s.publishInodes(s.Lifetime, numbers) })
}

func (s *session) publishInodes(ctx context.Context, numbers []uint64) {
	var group errgroup.Group
	group.SetLimit(leaveConcurrency)
	for _, number := range numbers {
		if n := s.fs.table.find(number); n != nil && (n.data.HasUnpublishedWrites() || n.appends.IsPreferred()) {
			group.Go(func() error {
				n := s.fs.table.acquire(number)
				defer s.fs.table.release(n)
				return errors.Join(s.data.SyncInBackground(ctx, &n.data, filedata.KeepLock), s.appendLog.CompactCommitted(ctx, &n.Inode, n.appends.IsPreferred))
			})
		}
	}
	_ = group.Wait() // A failure is reported to the file's writers.
}

func (n *inode) describeForAdmission(offset uint64, length int, options WriteOptions) admission.Write {
	if !n.split.IsPending(options.Call) {
		length = max(length, int(options.Call.Length)) // The refusal of a later piece would cut the append.
	}
	return admission.Write{Offset: offset, Length: length, IsAppend: options.IsAppend, PrefersSharedAppend: n.appends.IsPreferred()}
}

func (f fileHooks) LockContent(ctx context.Context, cached *metacache.Inode) (admission.Content, error) {
	s, n := f.session, getInode(cached)
	if err := s.appender.WaitForPublication(ctx, &n.appends); err != nil {
		return admission.Content{}, err
	} else if err := s.inodeLocks.LockExclusive(ctx, &n.lock, false); err != nil {
		return admission.Content{}, err
	}
	return admission.Content{File: &n.contents, Buffer: n.data.GetBuffer(), Size: n.data.GetWorkingRecord().Size}, nil
}
