package vfs

import (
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

func (f fileHooks) GetKernel() subscription.Kernel { return f.session.fs.config.Kernel }
