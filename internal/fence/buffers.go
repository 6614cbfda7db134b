package fence

import (
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sys/unix"
)

// Buffer pages become resident only when they are first written. Small writes have their own pool
// so that they never queue behind streams.
const (
	smallBufferSize  = 256 << 10
	smallBufferCount = 32
	largeBufferSize  = 8 << 20
	largeBufferCount = 8
	smallPoolSize    = smallBufferSize * smallBufferCount
	bufferFileSize   = smallPoolSize + largeBufferSize*largeBufferCount
)

// bufferFile is a memfd that backs all write buffers of one Writer. It is sealed against growth, so
// a truncation invalidates the buffers permanently. The kernel frees it when the process exits.
type bufferFile struct {
	descriptor   int
	mapping      []byte
	small, large *bufferPool
}

func createBufferFile(name string) (*bufferFile, error) {
	descriptor, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil, fmt.Errorf("create write buffers: %w", err)
	}
	mapping, err := mapBufferFile(descriptor)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("map write buffers: %w", err), unix.Close(descriptor))
	}
	return &bufferFile{
		descriptor: descriptor,
		mapping:    mapping,
		small:      newBufferPool(mapping[:smallPoolSize], smallBufferSize),
		large:      newBufferPool(mapping[smallPoolSize:], largeBufferSize),
	}, nil
}

func mapBufferFile(descriptor int) ([]byte, error) {
	if err := errors.Join(unix.Fchmod(descriptor, 0o600), unix.Ftruncate(descriptor, bufferFileSize)); err != nil {
		return nil, err
	}
	if _, err := unix.FcntlInt(uintptr(descriptor), unix.F_ADD_SEALS, unix.F_SEAL_GROW|unix.F_SEAL_SEAL); err != nil {
		return nil, err
	}
	return unix.Mmap(descriptor, 0, bufferFileSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

func (f *bufferFile) selectPool(length int) *bufferPool {
	if length <= smallBufferSize {
		return f.small
	}
	return f.large
}

func (f *bufferFile) isTruncated() bool {
	var status unix.Stat_t
	return unix.Fstat(f.descriptor, &status) == nil && status.Size < bufferFileSize
}

func (f *bufferFile) close() error {
	return errors.Join(unix.Munmap(f.mapping), unix.Close(f.descriptor))
}

// bufferPool is a stack of equal-sized buffers. LIFO order bounds the number of buffers that are
// ever touched by the peak concurrency. A sender on inUse is guaranteed a buffer in free.
type bufferPool struct {
	inUse chan struct{}

	mutex sync.Mutex
	free  [][]byte
}

func newBufferPool(memory []byte, bufferSize int) *bufferPool {
	pool := &bufferPool{inUse: make(chan struct{}, len(memory)/bufferSize)}
	for start := 0; start < len(memory); start += bufferSize {
		pool.free = append(pool.free, memory[start:start+bufferSize])
	}
	return pool
}

func (p *bufferPool) acquire() []byte {
	p.inUse <- struct{}{}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	buffer := p.free[len(p.free)-1]
	p.free = p.free[:len(p.free)-1]
	return buffer
}

func (p *bufferPool) release(buffer []byte) {
	p.mutex.Lock()
	p.free = append(p.free, buffer)
	p.mutex.Unlock()
	<-p.inUse
}
