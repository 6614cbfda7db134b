// Package dirpage has the immutable pages of a directory listing.
//
// A program can keep thousands of directories open. So entries are packed and interned: they have no pointers for the
// garbage collector, and the descriptors of an unchanged directory share them.
package dirpage

import (
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"strings"
	"unique"

	"github.com/cespare/xxhash/v2"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// unknownInode is the number of no inode. It is not 0, which makes readdir(3) skip the entry.
const unknownInode = 1<<32 - 1

// Entry is one result of a listing.
type Entry struct {
	Name  string
	Inode uint64
	Type  uint32
	// NextOffset continues the listing after this entry.
	NextOffset uint64
}

// DecodeEntries returns only the name of a corrupt entry, whose lookup reports the error.
func DecodeEntries(pairs []kv.Pair) []meta.Entry {
	entries := make([]meta.Entry, len(pairs))
	for index, pair := range pairs {
		var err error
		if entries[index], err = meta.DecodeEntry(pair); err != nil {
			slog.Warn("a directory has a corrupt entry; run leasefs fsck", "error", err)
			entries[index] = meta.Entry{Name: meta.GetEntryName(pair.Key), Number: unknownInode}
		}
	}
	return entries
}

// packedHeaderBytes is the inode number, the type and the length of the name, which follows.
const packedHeaderBytes = 8 + 2 + 2

// Page is the result of one read of a directory.
type Page struct {
	packed     unique.Handle[string]
	entryCount uint64
}

// NewPage keeps the name, number and type of each of entries.
func NewPage(entries []meta.Entry) Page {
	var packed []byte
	for _, entry := range entries {
		packed = binary.LittleEndian.AppendUint64(packed, entry.Number)
		packed = binary.LittleEndian.AppendUint16(packed, uint16(entry.Type))
		packed = binary.LittleEndian.AppendUint16(packed, uint16(len(entry.Name)))
		packed = append(packed, entry.Name...)
	}
	return Page{unique.Make(string(packed)), uint64(len(entries))}
}

// CountEntries returns the length of the page.
func (p Page) CountEntries() uint64 { return p.entryCount }

// CountBytes returns the memory of the packed entries.
func (p Page) CountBytes() int64 {
	if p.entryCount == 0 {
		return 0
	}
	return int64(len(p.packed.Value()))
}

// VisitEntries passes the entries from firstIndex on to visit, until it returns false.
func (p Page) VisitEntries(firstIndex uint64, visit func(Entry) bool) {
	packed := p.packed.Value()
	for index := range p.entryCount {
		header := []byte(packed[:packedHeaderBytes])
		end := packedHeaderBytes + int(binary.LittleEndian.Uint16(header[10:]))
		entry := Entry{Name: packed[packedHeaderBytes:end], Inode: binary.LittleEndian.Uint64(header), Type: uint32(binary.LittleEndian.Uint16(header[8:]))}
		if packed = packed[end:]; index >= firstIndex && !visit(entry) {
			return
		}
	}
}

// Range identifies the names of a page that a listing has read, so that they keep their offsets if it reads them again.
type Range struct {
	// EndOffset follows the last entry.
	EndOffset uint64
	LastName  string
	// nameHashes has nameHashBytes for each entry.
	nameHashes unique.Handle[string]
	seed       uint64
}

const nameHashBytes = 8

var nameHashSeed = rand.Uint64()

// hashName has an explicit seed, so that a Range stays valid in another process.
func hashName(seed uint64, name string) uint64 {
	var digest xxhash.Digest
	digest.ResetWithSeed(seed)
	_, _ = digest.WriteString(name) // It cannot fail.
	return digest.Sum64()
}

// NewRange requires at least one entry.
func NewRange(offset uint64, entries []meta.Entry) Range {
	hashes := make([]byte, 0, nameHashBytes*len(entries))
	for _, entry := range entries {
		hashes = binary.LittleEndian.AppendUint64(hashes, hashName(nameHashSeed, entry.Name))
	}
	return Range{offset + uint64(len(entries)), strings.Clone(entries[len(entries)-1].Name), unique.Make(string(hashes)), nameHashSeed}
}

// CountEntries returns the length of the page.
func (r Range) CountEntries() int { return len(r.nameHashes.Value()) / nameHashBytes }

// PlaceEntries stores each of current at its index in page, which has CountEntries elements. It omits new names.
func (r Range) PlaceEntries(page, current []meta.Entry) {
	indexes, hashes := make(map[uint64]int, len(page)), []byte(r.nameHashes.Value())
	for index := range page {
		indexes[binary.LittleEndian.Uint64(hashes[index*nameHashBytes:])] = index
	}
	for _, entry := range current {
		if index, isListed := indexes[hashName(r.seed, entry.Name)]; isListed {
			page[index] = entry
		}
	}
}
