package vfs

import (
	"syscall"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// binding is a name and the inode that a transaction takes it to lead to.
type binding struct {
	nameKey
	// inode is nil if the name is absent.
	inode    *inode
	fileType uint32
	// entryRevision is 0 if the binding comes from a hint.
	entryRevision int64
}

func (b binding) getInodeNumber() uint64 {
	if b.inode == nil {
		return 0
	}
	return b.inode.number
}

func (k nameKey) getEntryKey() string { return meta.EntryKey(k.parent, k.name) }

func (t *transaction) buildEntryKey(k nameKey) string {
	return meta.BuildEntryKey(&t.Operation, k.parent, k.name)
}

func (k nameKey) isNameOf(record *meta.Inode) bool {
	return record != nil && record.Parent == k.parent && record.Name == k.name
}

func checkName(name string) error {
	if len(name) > meta.MaxNameLength {
		return syscall.ENAMETOOLONG
	}
	return nil
}

// resolve binds names, in one snapshot if the attempt is fresh. Otherwise it takes the result of the
// lookups that precede every change, and assumes that a name without one is absent.
func (t *transaction) resolve(keys ...nameKey) ([]binding, error) {
	bindings := t.bindingBuffer[:len(keys)]
	for index, key := range keys {
		if err := checkName(key.name); err != nil {
			return nil, err
		}
		bindings[index] = binding{nameKey: key}
	}
	if !t.isFresh {
		for index, key := range keys {
			// A hint can change at any time, and two bindings of one name would write its entry twice.
			if index > 0 && key == keys[0] {
				bindings[index] = bindings[0]
			} else if n := t.session.fs.table.acquireByName(key); n != nil {
				t.referenced = append(t.referenced, n)
				record := n.record.Load()
				if !key.isNameOf(record) {
					return nil, kv.ErrConflict
				}
				bindings[index].inode, bindings[index].fileType = n, record.GetType()
			}
		}
		return bindings, nil
	}
	queries := make([]kv.Query, len(keys))
	for index, key := range keys {
		queries[index] = kv.Get(key.getEntryKey())
	}
	snapshot, err := t.session.Client.Read(t.ctx, queries...)
	if err != nil {
		return nil, err
	}
	for index, result := range snapshot.Results {
		if pair := result.GetFirst(); pair.Exists() {
			entry, err := meta.DecodeEntry(pair)
			if err != nil {
				return nil, err
			}
			bindings[index] = binding{keys[index], t.acquire(entry.Number), entry.Type, entry.Revision}
		}
	}
	t.resolved = bindings
	return bindings, nil
}

// confirmErrno returns planErr, unless that is an errno and a resolved name has been rebound. The errno
// may rest on a later read, and there need be no instant at which both results were true.
func (t *transaction) confirmErrno(planErr error) error {
	if _, isErrno := planErr.(syscall.Errno); !isErrno || len(t.resolved) == 0 { //nolint:errorlint // A wrapped errno is an I/O failure.
		return planErr
	} else if t.resolved[0].inode == nil {
		return planErr // A plan reads no further without its first name.
	}
	queries := make([]kv.Query, len(t.resolved))
	for index, b := range t.resolved {
		queries[index] = kv.Query{Span: kv.Key(b.getEntryKey()), KeysOnly: true}
	}
	snapshot, err := t.session.Client.Read(t.ctx, queries...)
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

// editBound is edit for the inodes of bindings, with the condition that all bindings still hold.
// The record of an absent name is nil.
func (t *transaction) editBound(bindings ...binding) ([]*meta.Inode, error) {
	inodes := make([]*inode, 0, maxEdits)
	for _, b := range bindings {
		if b.inode != nil {
			inodes = append(inodes, b.inode)
		}
	}
	edited, err := t.edit(inodes...)
	if isGone(err) {
		return nil, kv.ErrConflict
	} else if err != nil {
		return nil, err
	}
	records := t.boundBuffer[:len(bindings)]
	clear(records)
	for index, b := range bindings {
		if b.inode != nil {
			records[index], edited = edited[0], edited[1:]
		}
		// A record that carries its name is rewritten whenever that entry changes.
		if !b.isNameOf(records[index]) {
			if b.inode != nil && b.entryRevision == 0 {
				return nil, kv.ErrConflict
			}
			t.RequireRevision(t.buildEntryKey(b.nameKey), b.entryRevision)
		}
	}
	return records, nil
}

// requireAbsent adds the condition that a name does not exist.
func (t *transaction) requireAbsent(key nameKey) error {
	if err := checkName(key.name); err != nil {
		return err
	}
	if t.isFresh {
		if pair, err := t.session.Client.ReadKey(t.ctx, key.getEntryKey()); err != nil {
			return err
		} else if pair.Exists() {
			return syscall.EEXIST
		}
	}
	t.RequireRevision(t.buildEntryKey(key), 0)
	return nil
}

// requireEmpty adds the condition that a directory has no entries.
func (t *transaction) requireEmpty(directory *inode) error {
	entries := kv.Prefix(meta.ClassEntry.Key(directory.number))
	if t.isFresh {
		snapshot, err := t.session.Client.Read(t.ctx, kv.Query{Span: entries, Limit: 1, KeysOnly: true})
		if err != nil {
			return err
		} else if len(snapshot.Results[0].Pairs) > 0 {
			return syscall.ENOTEMPTY
		}
	}
	t.RequireEmpty(entries)
	return nil
}

// bind makes a name lead to an edited inode, in place of the name that the record carries.
func (t *transaction) bind(key nameKey, record *meta.Inode) {
	t.addedNames = append(t.addedNames, key)
	if record.ChangeTime = t.now; record.Name == "" {
		meta.PutLink(&t.Operation, key.parent, key.name, record)
	} else {
		record.Parent, record.Name = key.parent, key.name
	}
}

// dropLink accounts for the loss of one name of an edited inode. The caller removes the entry.
func (t *transaction) dropLink(record *meta.Inode) {
	record.ChangeTime, record.Parent, record.Name = t.now, 0, ""
	if record.Links--; record.Links == 0 && !record.IsDirectory() {
		t.orphaned = record
	}
}
