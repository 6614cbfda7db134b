package chunkio

import (
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/disk"
)

const (
	// MessageBytes holds the largest FUSE message, which is 1 MiB and a header. It has its own size
	// class, because the next power of two would double the memory.
	MessageBytes = 1<<20 + disk.BlockSize

	slabBytes = 8 << 20
)

// messagePool has the buffers of MessageBytes that are needed beyond those of the slab.
var messagePool sync.Pool

func isMessageLength(length int) bool { return length > 1<<20 && length <= MessageBytes }

// messageSlab is a stack of buffers of MessageBytes in transparent huge pages. The FUSE device pins a
// buffer one page at a time while it copies, which for small pages costs as much as the copy.
type messageSlab struct {
	memory []byte

	mutex sync.Mutex
	free  [][]byte
}

var getMessageSlab = sync.OnceValue(func() *messageSlab {
	// The kernel aligns a mapping whose length is a multiple of the huge page size.
	memory, err := unix.Mmap(-1, 0, slabBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return new(messageSlab)
	}
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // Without huge pages the buffers are only slower.
	slab := &messageSlab{memory: memory}
	for end := slabBytes / MessageBytes * MessageBytes; end > 0; end -= MessageBytes {
		slab.free = append(slab.free, memory[end-MessageBytes:end:end])
	}
	return slab
})

// take returns nil if all buffers are in use.
func (s *messageSlab) take() (buffer []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if last := len(s.free) - 1; last >= 0 {
		buffer, s.free = s.free[last], s.free[:last]
	}
	return buffer
}

// put reports whether buffer belongs to the slab.
func (s *messageSlab) put(buffer []byte) bool {
	if uintptr(unsafe.Pointer(unsafe.SliceData(buffer)))-uintptr(unsafe.Pointer(unsafe.SliceData(s.memory))) >= uintptr(len(s.memory)) {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.free = append(s.free, buffer[:MessageBytes])
	return true
}
