package vfs

import (
	"encoding/binary"
	"hash/maphash"
	"strings"
	"unique"

	"github.com/leasefs/leasefs/internal/meta"
)

// A program can keep thousands of directories open. So a Listing keeps its entries packed and interned: they have no
// pointers for the garbage collector, and the descriptors of an unchanged directory share them.

// packedHeaderBytes is the inode number, the type and the length of the name, which follows.
const packedHeaderBytes = 8 + 2 + 2

// listingPage is the result of one read of a directory.
type listingPage struct {
	packed     unique.Handle[string]
	entryCount uint64
}

func newListingPage(entries []meta.Entry) listingPage {
	var packed []byte
	for _, entry := range entries {
		packed = binary.LittleEndian.AppendUint64(packed, entry.Number)
		packed = binary.LittleEndian.AppendUint16(packed, uint16(entry.Type))
		packed = binary.LittleEndian.AppendUint16(packed, uint16(len(entry.Name)))
		packed = append(packed, entry.Name...)
	}
	return listingPage{unique.Make(string(packed)), uint64(len(entries))}
}

// visitEntries passes the entries from firstIndex on to visit, until it returns false.
func (p listingPage) visitEntries(firstIndex uint64, visit func(DirectoryEntry) bool) {
	packed := p.packed.Value()
	for index := range p.entryCount {
		header := []byte(packed[:packedHeaderBytes])
		end := packedHeaderBytes + int(binary.LittleEndian.Uint16(header[10:]))
		entry := DirectoryEntry{Name: packed[packedHeaderBytes:end], Inode: binary.LittleEndian.Uint64(header), Type: uint32(binary.LittleEndian.Uint16(header[8:]))}
		if packed = packed[end:]; index >= firstIndex && !visit(entry) {
			return
		}
	}
}

// listedRange identifies the names of a page that a Listing has read, so that they keep their offsets if it reads them again.
type listedRange struct {
	// endOffset follows the last entry.
	endOffset uint64
	lastName  string
	// nameHashes has nameHashBytes for each entry.
	nameHashes unique.Handle[string]
}

const nameHashBytes = 8

var nameHashSeed = maphash.MakeSeed()

// newListedRange requires at least one entry.
func newListedRange(offset uint64, entries []meta.Entry) listedRange {
	hashes := make([]byte, 0, nameHashBytes*len(entries))
	for _, entry := range entries {
		hashes = binary.LittleEndian.AppendUint64(hashes, maphash.String(nameHashSeed, entry.Name))
	}
	return listedRange{offset + uint64(len(entries)), strings.Clone(entries[len(entries)-1].Name), unique.Make(string(hashes))}
}

func (r listedRange) countEntries() int { return len(r.nameHashes.Value()) / nameHashBytes }

// placeEntries stores each of current at its index in page, which has countEntries elements. It omits new names.
func (r listedRange) placeEntries(page, current []meta.Entry) {
	indexes, hashes := make(map[uint64]int, len(page)), []byte(r.nameHashes.Value())
	for index := range page {
		indexes[binary.LittleEndian.Uint64(hashes[index*nameHashBytes:])] = index
	}
	for _, entry := range current {
		if index, isListed := indexes[maphash.String(nameHashSeed, entry.Name)]; isListed {
			page[index] = entry
		}
	}
}
