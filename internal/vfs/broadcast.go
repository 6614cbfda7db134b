package vfs

import (
	"context"
	"slices"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/subscription"
)

// WaitForRenameBroadcast follows a rename of directory, and returns once the kernels of all other members have its new path. Those
// can need the locks of a rename that waits for this node, so the caller must not keep the kernel's locks without a limit.
func (fs *FileSystem) WaitForRenameBroadcast(directory uint64) error {
	if s := fs.session.Load(); s.subscriptions.WaitForBroadcast(s.Lifetime, directory, meta.RenameBroadcast) != nil {
		return kv.ErrFenced
	}
	return nil
}

// HasPendingRenameBroadcast reports whether the kernel of some member may lack a committed rename of one of directories.
func (fs *FileSystem) HasPendingRenameBroadcast(ctx context.Context, directories []uint64) (bool, error) {
	for pair, err := range fs.session.Load().Client.Scan(ctx, meta.ClassRecall.GetSpan()) {
		if err != nil {
			return false, err
		} else if broadcast, isBroadcast := meta.ParseBroadcast(pair.Key); isBroadcast && broadcast.Kind == meta.RenameBroadcast &&
			broadcast.Recipient == broadcast.Sender && slices.Contains(directories, broadcast.Inode) {
			return true, nil
		}
	}
	return false, nil
}

func (f fileHooks) GetKernel() subscription.Kernel { return f.session.fs.config.Kernel }
