package state

import (
	"unsafe"

	"github.com/leasefs/leasefs/internal/prefetch"
)

const (
	leafLines  = int(unsafe.Sizeof(node{})) / prefetch.LineBytes
	innerLines = leafLines + int(unsafe.Sizeof(innerSlots{}))/prefetch.LineBytes
	// recordLines covers the header and a typical key and value.
	recordLines = 3
	// prefetchDistance is how many records ahead a scan prefetches.
	prefetchDistance = 24
)

// prefetchChild returns the newest version of the child in slot index.
func (current *node) prefetchChild(index int) *node {
	child, lineCount := loadLink(&current.children[index]), innerLines
	if current.height == 1 {
		lineCount = leafLines
	}
	prefetch.Lines(unsafe.Pointer(child), lineCount)
	return child
}

func prefetchRecord(item *record) { prefetch.Lines(unsafe.Pointer(item), recordLines) }

func prefetchRecords(records []*record) {
	for _, item := range records {
		prefetchRecord(item)
	}
}
