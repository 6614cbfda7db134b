package namespace

import (
	"context"
	"syscall"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
)

const maxLinks = 65000

// Link gives n, whose buffer the caller has published, the name key. isLinkable reports whether n was created without a name and has not had one since.
func (ns *Namespace) Link(ctx context.Context, n *metacache.Inode, key metacache.NameKey, isLinkable func() bool) error {
	return ns.run(ctx, func(t *call) error {
		if _, err := t.RequireDirectory(key.Parent); err != nil {
			return err
		}
		if err := t.RequireAbsent(key); err != nil {
			return err
		}
		if err := t.getPublication().WaitForWriters(n, false); err != nil {
			return err
		}
		if !t.HasAnyTicket() {
			if err := t.getPublication().WaitForSubscribers(n); err != nil {
				return err
			}
		}
		t.KeepContent()
		records, err := t.Edit(n)
		if err != nil {
			return err
		}
		record := records[0]
		switch {
		case record.IsDirectory():
			return syscall.EPERM
		case record.Links == 0 && isLinkable():
			t.Unorphan(key, record)
		case record.Links == 0:
			// The name that led here was removed or replaced, so the caller must Resolve it again.
			return metacache.ErrGone
		case record.Links >= maxLinks:
			return syscall.EMLINK
		case key.IsNameOf(record):
			// The name exists. The store would reject the whole batch for writing its entry twice.
			return kv.ErrConflict
		case record.Name != "":
			t.DetachName(record)
		}
		if err := t.getPublication().RequirePublished(record); err != nil {
			return err
		}
		record.Links++
		t.Bind(key, record)
		t.Touch(key.Parent)
		return nil
	})
}
