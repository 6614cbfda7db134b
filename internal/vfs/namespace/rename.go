package namespace

import (
	"cmp"
	"context"
	"syscall"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/txn"
)

// RenameMode selects what Rename does if the new name exists.
type RenameMode int

// The modes of Rename.
const (
	RenameReplace RenameMode = iota
	RenameNoReplace
	RenameExchange
)

// Rename moves or exchanges names. It publishes the files first, also those below a directory. The removed name of options is the new one.
func (ns *Namespace) Rename(ctx context.Context, oldParent uint64, oldName string, newParent uint64, newName string, mode RenameMode, options RemovalOptions) error {
	return ns.runRemoval(ctx, func(t *call) error {
		bindings, err := t.Resolve(metacache.NameKey{Parent: oldParent, Name: oldName}, metacache.NameKey{Parent: newParent, Name: newName})
		if err != nil {
			return err
		}
		source, target := bindings[0], bindings[1]
		switch {
		case source.Inode == nil, target.Inode == nil && mode == RenameExchange:
			return syscall.ENOENT
		case target.Inode != nil && mode == RenameNoReplace:
			return syscall.EEXIST
		case source.Inode == target.Inode:
			return t.RequireSameFile(source, target)
		}
		if err := t.requireValidMove(source, target, mode); err != nil {
			return err
		} else if options.IsDryRun {
			return errDryRun
		}
		moved := bindings[:1]
		if mode == RenameExchange {
			moved = bindings
		}
		for _, b := range moved {
			if b.FileType == syscall.S_IFDIR {
				err = t.requireCompleteTree(b.Inode.GetNumber())
			} else {
				err = t.getPublication().WaitForWriters(b.Inode, true)
			}
			if err != nil {
				return err
			}
		}
		// Appends may queue behind a ticket. The attempt that led to a ticket has published the earlier ones.
		if !t.HasTicket(source.Inode) {
			t.ReleaseTickets()
			for _, b := range moved {
				if err := t.getPublication().PublishBuffer(b.Inode); err != nil {
					return err
				} else if err := t.getPublication().WaitForSubscribers(b.Inode); err != nil {
					return err
				}
			}
		}
		if mode != RenameExchange {
			t.Victim = target.Inode
		}
		records, err := t.EditBound(source, target)
		if err != nil {
			return err
		} else if err := t.checkVictim(records[1], options); err != nil {
			return err
		} else if err := cmp.Or(t.checkRemoval(target, records[1], options), t.checkRemoval(source, records[0], options)); err != nil {
			return err
		}
		var directories, unmovedDirectories []uint64
		for index, record := range records[:len(moved)] {
			if err := t.getPublication().RequirePublished(record); err != nil {
				return err
			} else if record.IsDirectory() {
				if directories = append(directories, record.Number); moved[index].Inode.HasNeverMoved(record.Revision) {
					unmovedDirectories = append(unmovedDirectories, record.Number)
				}
			}
		}
		if len(directories) > 0 && options.IsBroadcastExclusive != nil && options.IsBroadcastExclusive(t.Context()) {
			if err := t.MakeBroadcastExclusive(); err != nil {
				return err
			}
		}
		if options.CheckMoves != nil {
			if err := options.CheckMoves(t.Context(), directories, unmovedDirectories); err != nil {
				return err
			}
		}
		if t.Bind(target.NameKey, records[0]); mode == RenameExchange {
			t.Bind(source.NameKey, records[1])
		} else if t.Unbind(source.NameKey); records[1] != nil {
			t.DropLink(records[1])
		}
		if options.NoteBindings != nil {
			options.NoteBindings(source.GetInodeNumber(), target.GetInodeNumber(), directories)
		}
		t.Touch(oldParent)
		t.Touch(newParent)
		return nil
	})
}

func (t *call) requireValidMove(source, target txn.Binding, mode RenameMode) error {
	if _, err := t.RequireDirectory(source.Parent); err != nil {
		return err
	}
	if source.Parent != target.Parent {
		if _, err := t.RequireDirectory(target.Parent); err != nil {
			return err
		}
		var moves []txn.DirectoryMove
		if source.FileType == syscall.S_IFDIR {
			moves = append(moves, txn.DirectoryMove{Directory: source, NewParent: target.Parent})
		}
		if target.FileType == syscall.S_IFDIR && mode == RenameExchange {
			moves = append(moves, txn.DirectoryMove{Directory: target, NewParent: source.Parent})
		}
		if err := t.RequireNoCycle(moves); err != nil {
			return err
		}
	}
	if target.Inode == nil || mode == RenameExchange {
		return nil
	}
	err := t.requireRemovable(target, source.FileType == syscall.S_IFDIR)
	if err == nil && target.Inode.GetNumber() == source.Parent {
		// The target holds the source. The store would reject a batch that touches and deletes it.
		return kv.ErrConflict
	}
	return err
}
