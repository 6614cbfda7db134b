package chunkio

import (
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

const slabBytes = 16 << 20

// slab is a stack of equal, reference-counted buffers in transparent huge pages. The FUSE device pins a
// buffer one page at a time while it copies, which for small pages costs as much as the copy.
type slab struct {
	memory      []byte
	bufferBytes int

	mutex           sync.Mutex
	freeIndexes     []int
	referenceCounts []int
}

func newSlab(bufferBytes int) *slab {
	// The kernel aligns a mapping whose length is a multiple of the huge page size.
	memory, err := unix.Mmap(-1, 0, slabBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return new(slab)
	}
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // Without huge pages the buffers are only slower.
	s := &slab{memory: memory, bufferBytes: bufferBytes, referenceCounts: make([]int, slabBytes/bufferBytes)}
	for index := len(s.referenceCounts) - 1; index >= 0; index-- {
		s.freeIndexes = append(s.freeIndexes, index)
	}
	return s
}

// limitTo leaves only the buffers within the first byteCount bytes. It must precede the first take.
func (s *slab) limitTo(byteCount int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.freeIndexes = slices.DeleteFunc(s.freeIndexes, func(index int) bool { return int64((index+1)*s.bufferBytes) > byteCount })
}

// take returns a buffer with one reference, or nil if all are in use.
func (s *slab) take() []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	last := len(s.freeIndexes) - 1
	if last < 0 {
		return nil
	}
	index := s.freeIndexes[last]
	s.freeIndexes, s.referenceCounts[index] = s.freeIndexes[:last], 1
	return s.memory[index*s.bufferBytes:][:s.bufferBytes:s.bufferBytes]
}

// addReferences changes the count of the buffer in which part starts, and reports whether there is one.
func (s *slab) addReferences(part []byte, difference int) bool {
	offset := uintptr(unsafe.Pointer(unsafe.SliceData(part))) - uintptr(unsafe.Pointer(unsafe.SliceData(s.memory)))
	if offset >= uintptr(len(s.memory)) {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := int(offset) / s.bufferBytes
	if s.referenceCounts[index] += difference; s.referenceCounts[index] == 0 {
		s.freeIndexes = append(s.freeIndexes, index)
	}
	return true
}
