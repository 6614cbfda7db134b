package state

import "unsafe"

const (
	cacheLineBytes = 64
	leafLines      = int(unsafe.Sizeof(node{})) / cacheLineBytes
	// recordLines covers the header and a typical key.
	recordLines = 2
	// prefetchDistance is how many records ahead a scan prefetches.
	prefetchDistance = 24
)

func prefetchKey(key string) { prefetchLines(unsafe.Pointer(unsafe.StringData(key)), recordLines) }

func prefetchRecord(item *record) { prefetchLines(unsafe.Pointer(item), recordLines) }

func (current *node) prefetchRecords() {
	for _, item := range current.records[:current.width] {
		prefetchRecord(item)
	}
}
