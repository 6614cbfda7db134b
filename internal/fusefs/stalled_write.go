package fusefs

import (
	"context"
	"syscall"

	"github.com/leasefs/leasefs/internal/fusefs/nodeid"
	"github.com/leasefs/leasefs/internal/fusefs/retry"
	"github.com/leasefs/leasefs/internal/vfs"
)

// A write that waits for another node holds the kernel's lock of its file, and has no retry. A removal or
// link of that file would wait for that lock with its directory locked, before it sends its request. So
// the lookup of a removal gets the file's second node id from chooseFileNode, and that of a link waits.

// lookUpAfterStalledWrite looks up entry. If that is the source of a link(2), for which the kernel holds
// no lock yet, it first waits for the locks that a stalled change of the file needs.
func (o *operations) lookUpAfterStalledWrite(ctx context.Context, thread uint32, entry nodeid.Entry) (vfs.Attributes, error) {
	file, err := o.fs.Lookup(ctx, entry.Parent, entry.Name)
	if err != nil || file.Mode&syscall.S_IFMT == syscall.S_IFDIR || !o.fs.HasStalledChange(file.Inode, retry.StallTimeout) {
		return file, err
	}
	if call, isKnown := o.server.proc.ReadCall(ctx, thread); !isKnown || !call.IsLink() || o.server.lookups.followsOtherFile(thread, entry) {
		return file, nil
	}
	if err := o.fs.Reserve(ctx, vfs.Scope{Inode: file.Inode}); err != nil && ctx.Err() != nil {
		return vfs.Attributes{}, ctx.Err()
	}
	return o.fs.Lookup(ctx, entry.Parent, entry.Name)
}
