package namespace

import (
	"cmp"
	"context"
	"errors"
	"syscall"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/txn"
)

// ErrRebound reports that a name no longer leads to the inode that the caller looked up, or that the
// caller may not know of the inode's other links.
var ErrRebound = errors.New("the name leads to another inode")

// RemovalOptions adapt an unlink, rmdir or rename to the kernel. The zero value changes nothing.
type RemovalOptions struct {
	// Victim, if not 0, makes the call fail with ErrRebound unless the removed name leads to this inode.
	Victim uint64
	// RejectsLinkedFile makes the call fail with ErrRebound if the removed name is not the inode's only one.
	RejectsLinkedFile bool
	// UID is checked against the owners of a sticky directory and its entry, unless IsPrivileged is nil or
	// reports true.
	UID          uint32
	IsPrivileged func(ownerUID, ownerGID uint32) bool
	// IsDryRun makes the call return without an effect once it has checked the names, before it needs a lock.
	IsDryRun bool
	// CheckMoves, if not nil, can refuse a rename. It gets the moved directories after the read of their records, which the commit validates.
	// unmovedDirectories has those that are known to have had no earlier rename.
	CheckMoves func(ctx context.Context, directories, unmovedDirectories []uint64) error
	// IsBroadcastExclusive, if not nil, precedes CheckMoves for a rename that moves a directory. See txn.Transaction.MakeBroadcastExclusive.
	IsBroadcastExclusive func(ctx context.Context) bool
	// NoteBindings, if not nil, gets the inodes under the old and new name, or 0, before each commit of a rename.
	NoteBindings func(source, target uint64, movedDirectories []uint64)
}

var errDryRun = errors.New("the dry run has passed")

// runRemoval is run for a plan that may end with errDryRun.
func (ns *Namespace) runRemoval(ctx context.Context, plan func(*call) error) error {
	err := ns.run(ctx, func(t *call) error {
		err := plan(t)
		if t.IsFresh() || !errors.Is(err, errDryRun) {
			return err
		}
		return kv.ErrConflict
	})
	if errors.Is(err, errDryRun) {
		return nil
	}
	return err
}

// Remove removes a name: of an empty directory if isDirectory, and of any other inode otherwise.
func (ns *Namespace) Remove(ctx context.Context, parent uint64, name string, isDirectory bool, options RemovalOptions) error {
	if !options.IsDryRun {
		defer ns.config.Cache.StartRemoval(metacache.NameKey{Parent: parent, Name: name}).Finish()
	}
	return ns.runRemoval(ctx, func(t *call) error {
		bindings, err := t.Resolve(metacache.NameKey{Parent: parent, Name: name})
		if err != nil {
			return err
		} else if bindings[0].Inode == nil {
			return syscall.ENOENT
		} else if err := t.requireRemovable(bindings[0], isDirectory); err != nil {
			return err
		} else if options.IsDryRun {
			return errDryRun
		}
		t.Victim = bindings[0].Inode
		if known := t.Victim.GetRecord(); known != nil && known.Links > 1 {
			t.KeepContent()
		}
		records, err := t.EditBound(bindings...)
		if err != nil {
			return err
		} else if err := cmp.Or(t.checkVictim(records[0], options), t.checkRemoval(bindings[0], records[0], options)); err != nil {
			return err
		}
		if _, err := t.RequireDirectory(parent); err != nil {
			return err
		}
		t.Unbind(bindings[0].NameKey)
		t.DropLink(records[0])
		t.Touch(parent)
		return nil
	})
}

// checkVictim applies Victim and RejectsLinkedFile to the record that loses a link, which is nil if the name
// is absent. It follows the edit, so that ErrStalled takes precedence: the caller can repeat a call only once.
func (t *call) checkVictim(record *meta.Inode, options RemovalOptions) error {
	isOtherInode := options.Victim != 0 && (record == nil || record.Number != options.Victim)
	isLinked := options.RejectsLinkedFile && record != nil && record.Links > 1
	switch {
	case !isOtherInode && !isLinked:
		return nil
	case t.IsFresh():
		return ErrRebound
	}
	return kv.ErrConflict
}

// checkRemoval repeats the checks that the caller made before another node could change the name.
// record is nil if the name is absent.
func (t *call) checkRemoval(b txn.Binding, record *meta.Inode, options RemovalOptions) error {
	if record == nil {
		return nil
	}
	if options.IsPrivileged == nil || options.UID == record.UID {
		return nil
	}
	parent := t.Acquire(b.Parent).GetRecord()
	if parent != nil && parent.Mode&syscall.S_ISVTX != 0 && options.UID != parent.UID && !options.IsPrivileged(record.UID, record.GID) {
		return syscall.EPERM
	}
	return nil
}

func (t *call) requireRemovable(b txn.Binding, expectsDirectory bool) error {
	switch isDirectory := b.FileType == syscall.S_IFDIR; {
	case isDirectory && expectsDirectory:
		return t.RequireNoEntries(b.Inode)
	case isDirectory:
		return syscall.EISDIR
	case expectsDirectory:
		return syscall.ENOTDIR
	}
	return nil
}
