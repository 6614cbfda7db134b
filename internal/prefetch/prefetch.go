// Package prefetch starts to load memory into the processor's cache, so that several cache misses overlap.
package prefetch

import "unsafe"

const (
	// LineBytes is the size of a cache line.
	LineBytes = 64
	// maxLineCount of an object are loaded. The processor detects a longer sequential read.
	maxLineCount = 24
)

func loadBytes(address unsafe.Pointer, size int) {
	if size > 0 {
		Lines(address, min((int(uintptr(address)%LineBytes)+size-1)/LineBytes+1, maxLineCount))
	}
}

// String loads the bytes of text.
func String(text string) { loadBytes(unsafe.Pointer(unsafe.StringData(text)), len(text)) }

// Object loads *object.
func Object[T any](object *T) { loadBytes(unsafe.Pointer(object), int(unsafe.Sizeof(*object))) }

// Slice loads elements.
func Slice[T any](elements []T) {
	loadBytes(unsafe.Pointer(unsafe.SliceData(elements)), len(elements)*int(unsafe.Sizeof(elements[0])))
}

// ForWrite loads *object, which is aligned to a cache line or lies within one, and removes it from the caches of other cores.
func ForWrite[T any](object *T) {
	loadExclusive(unsafe.Pointer(object), int(unsafe.Sizeof(*object)-1)/LineBytes+1)
}
