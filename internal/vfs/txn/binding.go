package txn

import (
	"fmt"
	"syscall"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
)

// Binding is a name and the inode that a transaction takes it to lead to.
type Binding struct {
	metacache.NameKey
	// Inode is nil if the name is absent.
	Inode    *metacache.Inode
	FileType uint32
	// entryRevision is 0 if the binding comes from a hint.
	entryRevision int64
}

// GetInodeNumber returns 0 if the name is absent.
func (b Binding) GetInodeNumber() uint64 {
	if b.Inode == nil {
		return 0
	}
	return b.Inode.GetNumber()
}

func (t *Transaction) buildEntryKey(k metacache.NameKey) string {
	return meta.BuildEntryKey(&t.Operation, k.Parent, k.Name)
}

// Resolve binds names, in one snapshot if the attempt is fresh. Otherwise it takes the result of the
// lookups that precede every change, and assumes that a name without one is absent.
func (t *Transaction) Resolve(keys ...metacache.NameKey) ([]Binding, error) {
	bindings := t.bindingBuffer[:len(keys)]
	for index, key := range keys {
		if err := metacache.CheckName(key.Name); err != nil {
			return nil, err
		}
		bindings[index] = Binding{NameKey: key}
	}
	if !t.isFresh {
		for index, key := range keys {
			// A hint can change at any time, and two bindings of one name would write its entry twice.
			if index > 0 && key == keys[0] {
				bindings[index] = bindings[0]
			} else if n := t.manager.config.Table.AcquireByName(key); n != nil {
				t.referenced = append(t.referenced, n)
				record := n.GetRecord()
				if !key.IsNameOf(record) {
					return nil, kv.ErrConflict
				}
				bindings[index].Inode, bindings[index].FileType = n, record.GetType()
			}
		}
		return bindings, nil
	}
	queries := make([]kv.Query, len(keys))
	for index, key := range keys {
		queries[index] = kv.Get(key.GetEntryKey())
	}
	snapshot, err := t.manager.incarnation.Client.Read(t.ctx, queries...)
	if err != nil {
		return nil, err
	}
	for index, result := range snapshot.Results {
		if pair := result.GetFirst(); pair.Exists() {
			entry, err := meta.DecodeEntry(pair)
			if err != nil {
				return nil, err
			}
			bindings[index] = Binding{keys[index], t.Acquire(entry.Number), entry.Type, entry.Revision}
		}
	}
	t.resolved = bindings
	return bindings, nil
}

// confirmErrno returns planErr, unless that is an errno and a resolved name has been rebound. The errno
// may rest on a later read, and there need be no instant at which both results were true.
func (t *Transaction) confirmErrno(planErr error) error {
	if _, isErrno := planErr.(syscall.Errno); !isErrno || len(t.resolved) == 0 { //nolint:errorlint // A wrapped errno is an I/O failure.
		return planErr
	} else if t.resolved[0].Inode == nil {
		return planErr // A plan reads no further without its first name.
	}
	queries := make([]kv.Query, len(t.resolved))
	for index, b := range t.resolved {
		queries[index] = kv.Query{Span: kv.Key(b.GetEntryKey()), KeysOnly: true}
	}
	snapshot, err := t.manager.incarnation.Client.Read(t.ctx, queries...)
	if err != nil {
		return err
	}
	for index, b := range t.resolved {
		if snapshot.Results[index].GetFirst().ModRevision != b.entryRevision {
			return kv.ErrConflict
		}
	}
	return planErr
}

// EditBound is Edit for the inodes of bindings, with the condition that all bindings still hold.
// The record of an absent name is nil.
func (t *Transaction) EditBound(bindings ...Binding) ([]*meta.Inode, error) {
	inodes := make([]*metacache.Inode, 0, maxEdits)
	for _, b := range bindings {
		if b.Inode != nil {
			inodes = append(inodes, b.Inode)
		}
	}
	edited, err := t.Edit(inodes...)
	if metacache.IsGone(err) {
		return nil, t.explainAbsentInode(bindings)
	} else if err != nil {
		return nil, err
	}
	records := t.boundBuffer[:len(bindings)]
	clear(records)
	for index, b := range bindings {
		if b.Inode != nil {
			records[index], edited = edited[0], edited[1:]
		}
		// A record that carries its name is rewritten whenever that entry changes.
		if !b.IsNameOf(records[index]) {
			if b.Inode != nil && b.entryRevision == 0 {
				return nil, kv.ErrConflict
			}
			t.RequireRevision(t.buildEntryKey(b.NameKey), b.entryRevision)
		}
	}
	return records, nil
}

// explainAbsentInode returns kv.ErrConflict, unless an entry of bindings is unchanged and has no inode. No retry would end then.
func (t *Transaction) explainAbsentInode(bindings []Binding) error {
	for _, b := range bindings {
		if b.entryRevision == 0 {
			continue
		}
		inodeKey := meta.ClassInode.Key(b.GetInodeNumber())
		snapshot, err := t.manager.incarnation.Client.Read(t.ctx, kv.Query{Span: kv.Key(b.GetEntryKey()), KeysOnly: true}, kv.Query{Span: kv.Key(inodeKey), KeysOnly: true})
		if err != nil {
			return err
		} else if snapshot.Results[0].GetFirst().ModRevision == b.entryRevision && !snapshot.Results[1].GetFirst().Exists() {
			return fmt.Errorf("%w: entry %q of directory %d leads to the absent inode %d; run 'leasefs fsck'", meta.ErrCorrupt, b.Name, b.Parent, b.GetInodeNumber())
		}
	}
	return kv.ErrConflict
}

// RequireAbsent adds the condition that a name does not exist.
func (t *Transaction) RequireAbsent(key metacache.NameKey) error {
	if err := metacache.CheckName(key.Name); err != nil {
		return err
	}
	if t.isFresh {
		if pair, err := t.manager.incarnation.Client.ReadKey(t.ctx, key.GetEntryKey()); err != nil {
			return err
		} else if pair.Exists() {
			return syscall.EEXIST
		}
	}
	t.RequireRevision(t.buildEntryKey(key), 0)
	return nil
}

// RequireNoEntries adds the condition that a directory has no entries.
func (t *Transaction) RequireNoEntries(directory *metacache.Inode) error {
	entries := kv.Prefix(meta.ClassEntry.Key(directory.GetNumber()))
	if t.isFresh {
		snapshot, err := t.manager.incarnation.Client.Read(t.ctx, kv.Query{Span: entries, Limit: 1, KeysOnly: true})
		if err != nil {
			return err
		} else if len(snapshot.Results[0].Pairs) > 0 {
			return syscall.ENOTEMPTY
		}
	}
	t.RequireEmpty(entries)
	return nil
}

// Bind makes a name lead to an edited inode, in place of the name that the record carries.
func (t *Transaction) Bind(key metacache.NameKey, record *meta.Inode) {
	t.addedNames = append(t.addedNames, key)
	if record.ChangeTime = t.now; record.Name == "" {
		meta.PutLink(&t.Operation, key.Parent, key.Name, record)
	} else {
		record.Parent, record.Name = key.Parent, key.Name
	}
}

// DropLink accounts for the loss of one name of an edited inode. The caller unbinds or rebinds the name.
func (t *Transaction) DropLink(record *meta.Inode) {
	record.ChangeTime, record.Parent, record.Name = t.now, 0, ""
	if record.Links--; record.Links == 0 && !record.IsDirectory() {
		t.orphaned = record
	}
}

// RequireSameFile makes a rename between two names of one file, which changes nothing, conditional.
func (t *Transaction) RequireSameFile(source, target Binding) error {
	if !t.isFresh {
		return kv.ErrConflict
	}
	t.RequireRevision(source.GetEntryKey(), source.entryRevision)
	t.RequireRevision(target.GetEntryKey(), target.entryRevision)
	return nil
}

// Unbind removes the entry of key.
func (t *Transaction) Unbind(key metacache.NameKey) { t.Delete(t.buildEntryKey(key)) }

// BindNew adds the entry of an inserted inode, on the condition that key is absent.
func (t *Transaction) BindNew(key metacache.NameKey) error {
	t.addedNames = append(t.addedNames, key)
	return t.RequireAbsent(key)
}

// DetachName precedes a second name of an edited inode. The entry of the first loses its copy of the record, and the record its name.
func (t *Transaction) DetachName(record *meta.Inode) {
	meta.PutLink(&t.Operation, record.Parent, record.Name, record)
	record.Parent, record.Name = 0, ""
}

// Unorphan gives an edited inode without links the name key. Bind follows.
func (t *Transaction) Unorphan(key metacache.NameKey, record *meta.Inode) {
	if record.Parent, record.Name = key.Parent, key.Name; !record.HasExcessExtentBlocks() {
		t.Delete(meta.ClassOrphan.Key(record.Number))
	}
}
