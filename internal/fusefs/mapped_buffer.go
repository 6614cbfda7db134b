package fusefs

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/wait"
)

// The kernel pins the buffer of a read before it sends the request. If that buffer is a shared mapping of a file on a
// leasefs mount, any invalidation, such as that of a recall, removes the pinned pages from the file, and the reply goes to pages that
// nobody sees. So the node also stores the data through the caller's address space, before it replies.

const (
	// mappingListLifetime is shorter than the time in which the kernel reuses a thread id.
	mappingListLifetime = 100 * time.Millisecond
	// A piece needs one page fill at most, after which a recall leaves its pages for a moment.
	storedPieceBytes = 64 << 10
	maxStoreAttempts = 100
	// maxMappedParts is 16 times the pages of a request. Only an io_submit that repeats one range can have more.
	maxMappedParts = 4096
)

// emptyList is the time at which a process had no shared mapping of the mounts in the registry.
type emptyList struct {
	fillCount uint64
	expiresAt time.Duration
}

// callerMappings has the processes without such a mapping. A new mapping starts without pages, so they need no list until the next
// page fill. Any other list can change without a request, by mremap(2).
type callerMappings struct {
	// mutex is a leaf.
	mutex     sync.Mutex
	byProcess recentMap[uint32, emptyList]
}

// listCallerMappings costs two loads while no mount of the machine has writable pages.
func (s *Server) listCallerMappings(thread uint32) []procinfo.Mapping {
	c, fillCount := &s.callerMappings, s.registry.CountWritableFills()
	if fillCount == 0 {
		return nil
	}
	process := s.proc.ReadProcessID(thread)
	c.mutex.Lock()
	empty, now := c.byProcess.get(process), wait.GetMonotonicTime()
	if c.mutex.Unlock(); empty.fillCount == fillCount && now < empty.expiresAt {
		return nil
	}
	mappings, isKnown := s.proc.ListSharedMappings(thread, s.registry.HasWritablePages)
	if len(mappings) == 0 && isKnown && process != 0 {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.byProcess.set(process, emptyList{fillCount, now + mappingListLifetime})
	}
	return mappings
}

// mappedPart says that the bytes from start to end of a reply belong at address, in a shared mapping.
type mappedPart struct {
	byteRange
	address uint64
}

func (s *Server) findMappedParts(ctx context.Context, in *fuse.ReadIn) (parts []mappedPart) {
	mappings := s.listCallerMappings(in.Pid)
	if len(mappings) == 0 {
		return nil
	}
	call, isKnown := s.proc.ReadCall(ctx, in.Pid)
	if !isKnown {
		return nil
	}
	for read := range s.listReads(call, in.NodeId) {
		offset := read.offset
		for _, buffer := range read.memory.listBuffers() {
			// first and end are the offsets in the file that the request has in common with the buffer.
			first, end := max(offset, in.Offset), min(offset+uint64(buffer.Len), in.Offset+uint64(in.Size))
			address := uint64(buffer.Base) + first - offset
			for index := 0; first < end && index < len(mappings) && len(parts) < maxMappedParts; index++ {
				if low, high := max(address, mappings[index].Start), min(address+end-first, mappings[index].End); low < high {
					start := first - in.Offset + low - address
					parts = append(parts, mappedPart{byteRange{start, start + high - low}, low})
				}
			}
			offset += uint64(buffer.Len)
		}
	}
	if parts != nil && call.Number != unix.SYS_IO_SUBMIT && !s.isPathOf(s.proc.GetDescriptorPath(in.Pid, call.GetDescriptor()), in.NodeId) {
		return nil // A stacked file system has sent the request.
	}
	return parts
}

// listReads returns the reads of call that can be for inode.
func (s *Server) listReads(call procinfo.Call, inode uint64) iter.Seq[submission] {
	offset, isVector := call.Arguments[3], slices.Contains([]uint64{unix.SYS_READV, unix.SYS_PREADV, unix.SYS_PREADV2}, call.Number)
	var reads []submission
	switch {
	case call.Number == unix.SYS_IO_SUBMIT:
		return s.listSubmittedTransfers(call, inode, false)
	case !isVector && call.Number != unix.SYS_READ && call.Number != unix.SYS_PREAD64:
		return slices.Values(reads)
	case call.Number == unix.SYS_READ || call.Number == unix.SYS_READV || int64(offset) == -1:
		var isKnown bool
		if offset, isKnown = s.proc.ReadPosition(call.Thread, call.GetDescriptor()); !isKnown {
			return slices.Values(reads)
		}
	}
	return slices.Values(append(reads, submission{offset: offset, memory: s.locateMemory(call, call.Arguments[1], call.Arguments[2], isVector)}))
}

// storeMappedParts returns once each of parts of reply is in the page cache, or has been written back from there.
func (s *Server) storeMappedParts(thread uint32, parts []mappedPart, reply []byte) error {
	defer s.device.SuspendMemoryLimit()()
	exit, err := runOnIsolatedThread(context.Background(), func() error {
		for _, part := range parts {
			address, length := part.address, uint64(len(reply))
			for piece := range slices.Chunk(reply[min(part.start, length):min(part.end, length)], storedPieceBytes) {
				if err := s.storeAndVerify(thread, address, piece); err != nil {
					return err
				}
				address += storedPieceBytes
			}
		}
		return nil
	})
	exit()
	return err
}

// storeAndVerify reads data back, because its own store pins the pages too.
func (s *Server) storeAndVerify(thread uint32, address uint64, data []byte) error {
	for range maxStoreAttempts {
		if err := procinfo.WriteMemory(thread, address, data); errors.Is(err, syscall.EPERM) || errors.Is(err, syscall.ENOSYS) {
			return fmt.Errorf("process_vm_writev of a read into a shared mapping: %w", err)
		} else if err != nil {
			return syscall.EFAULT
		} else if bytes.Equal(data, s.proc.ReadWritableMemory(thread, address, uint64(len(data)))) {
			return nil
		}
	}
	return syscall.EIO
}
