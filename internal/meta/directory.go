package meta

import (
	"fmt"

	"github.com/leasefs/leasefs/internal/kv"
)

const (
	entryHeaderBytes = 10
	maxEmbeddedBytes = 1024
)

// Entry is a name in a directory.
type Entry struct {
	Name     string
	Revision int64
	Number   uint64
	// Type is the file type bits of the inode's mode.
	Type uint32
	// Inode is a current copy of the inode's record, which saves a lookup its second read. It is
	// nil if the record is large or has no Name.
	Inode *Inode
}

func appendEntryHeader(e encoder, inode *Inode) []byte {
	e.writeUint(inode.Number)
	e.writeUint32(inode.GetType() >> 12)
	return e
}

// PutLink adds the write of an entry for an inode that has no Name.
func PutLink(operation *kv.Operation, parent uint64, name string, inode *Inode) {
	operation.Put(EntryKey(parent, name), appendEntryHeader(make(encoder, 0, entryHeaderBytes), inode))
}

// DecodeEntry decodes a pair of ClassEntry that exists.
func DecodeEntry(pair kv.Pair) (Entry, error) {
	d := decoder{data: pair.Value}
	return d.readEntry(pair)
}

func (d *decoder) readEntry(pair kv.Pair) (Entry, error) {
	entry := Entry{
		Name: GetEntryName(pair.Key), Revision: pair.ModRevision,
		Number: d.readUint(), Type: uint32(d.readBounded(15)) << 12,
	}
	var err error
	if len(d.data) == 0 {
		err = d.finish()
	} else if d.discardsContent {
		err = d.readInode(&Inode{Number: entry.Number})
	} else {
		// PutInode writes both keys in one transaction, so their revisions are equal.
		entry.Inode, err = decodeInode(d.data, entry.Number, pair.ModRevision)
	}
	if err != nil {
		return Entry{}, fmt.Errorf("entry %q in directory %d: %w", entry.Name, GetKeyNumber(pair.Key, 0), err)
	}
	return entry, nil
}
