package vfs

import (
	"encoding/binary"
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
		entry := DirectoryEntry{packed[packedHeaderBytes:end], binary.LittleEndian.Uint64(header), uint32(binary.LittleEndian.Uint16(header[8:]))}
		if packed = packed[end:]; index >= firstIndex && !visit(entry) {
			return
		}
	}
}

// exactNameLimit is how many entries keep their own name. Later ones are counted from the start of their page, so
// a listing of any size takes little memory.
const exactNameLimit = 64 * entriesPerRead

// listedNames has, for some indexes, the name that a Listing last read there.
type listedNames struct {
	// Each of blocks has up to entriesPerRead names, joined by slashes.
	blocks []unique.Handle[string]
	// lastNames has the last name of each page beyond exactNameLimit.
	lastNames map[uint64]string
}

// findName returns "" if the name at index is unknown.
func (l *listedNames) findName(index uint64) string {
	if index/entriesPerRead >= uint64(len(l.blocks)) {
		return l.lastNames[index]
	}
	skipCount := index % entriesPerRead
	for name := range strings.SplitSeq(l.blocks[index/entriesPerRead].Value(), "/") {
		if skipCount == 0 {
			return name
		}
		skipCount--
	}
	return ""
}

// addPage requires that index, which is that of the first entry, is 0 or follows a known name.
func (l *listedNames) addPage(index uint64, entries []meta.Entry) {
	for len(entries) > 0 && index < exactNameLimit {
		blockIndex, start := int(index/entriesPerRead), int(index%entriesPerRead)
		count := min(len(entries), entriesPerRead-start)
		if blockIndex == len(l.blocks) {
			l.blocks = append(l.blocks, unique.Make(""))
		}
		names := strings.Split(l.blocks[blockIndex].Value(), "/")
		names = append(names, make([]string, max(start+count-len(names), 0))...)
		for position, entry := range entries[:count] {
			names[start+position] = entry.Name
		}
		l.blocks[blockIndex], index, entries = unique.Make(strings.Join(names, "/")), index+uint64(count), entries[count:]
	}
	if last := len(entries) - 1; last >= 0 {
		if l.lastNames == nil {
			l.lastNames = map[uint64]string{}
		}
		l.lastNames[index+uint64(last)] = strings.Clone(entries[last].Name)
	}
}
