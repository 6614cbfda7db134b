package fusefs

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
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
	// maxDestinations bounds the memory for such an io_submit.
	maxDestinations = 16 * maxMappedParts
)

// processMappings says whether a process had a shared mapping of the mounts in the registry. A new mapping starts without pages, so
// the absence of any holds until the next page fill. Their addresses can change without a request, by mremap(2).
type processMappings struct {
	// mutex guards the other fields, and is held during a listing, so that one process occupies at most one CPU with those.
	mutex       sync.Mutex
	hasMappings bool
	fillCount   uint64
	expiresAt   time.Duration
}

type callerMappings struct {
	// mutex is a leaf.
	mutex     sync.Mutex
	byProcess recentMap[uint32, *processMappings]
}

func (s *Server) lockProcessMappings(thread uint32) *processMappings {
	c, process := &s.callerMappings, s.proc.ReadProcessID(thread)
	c.mutex.Lock()
	mappings := c.byProcess.get(process)
	if mappings == nil {
		if mappings = new(processMappings); process != 0 {
			c.byProcess.set(process, mappings)
		}
	}
	c.mutex.Unlock()
	mappings.mutex.Lock()
	return mappings
}

// mayHaveCallerMappings costs two loads while no mount of the machine has writable pages.
func (s *Server) mayHaveCallerMappings(thread uint32) bool {
	fillCount := s.registry.CountWritableFills()
	if fillCount == 0 {
		return false
	}
	known := s.lockProcessMappings(thread)
	defer known.mutex.Unlock()
	now := wait.GetMonotonicTime()
	if now < known.expiresAt && (known.hasMappings || known.fillCount == fillCount) {
		return known.hasMappings
	}
	mappings, isKnown := s.proc.ListSharedMappings(thread, s.registry.HasWritablePages)
	if known.hasMappings, known.fillCount, known.expiresAt = len(mappings) > 0, fillCount, 0; known.hasMappings {
		known.expiresAt = wait.GetMonotonicTime() + mappingListLifetime // A listing can take longer than that.
	} else if isKnown {
		known.expiresAt = now + mappingListLifetime
	}
	return known.hasMappings
}

// listCallerMappings returns the mappings of mayHaveCallerMappings between the lowest and the highest address of buffers.
func (s *Server) listCallerMappings(thread uint32, buffers []unix.RemoteIovec) []procinfo.Mapping {
	start, end := uint64(math.MaxUint64), uint64(0)
	for _, buffer := range buffers {
		start, end = min(start, uint64(buffer.Base)), max(end, uint64(buffer.Base)+uint64(buffer.Len))
	}
	if start >= end {
		return nil
	}
	defer s.lockProcessMappings(thread).mutex.Unlock()
	mappings, _ := s.proc.ListSharedMappingsIn(thread, start, end, s.registry.HasWritablePages)
	return mappings
}

// mappedPart says that the bytes from start to end of a reply belong at address, in a shared mapping.
type mappedPart struct {
	byteRange
	address uint64
}

func (s *Server) findMappedParts(ctx context.Context, in *fuse.ReadIn) (parts []mappedPart) {
	if !s.mayHaveCallerMappings(in.Pid) {
		return nil
	}
	call, isKnown := s.proc.ReadCall(ctx, in.Pid)
	if !isKnown {
		return nil
	}
	// The bytes of the reply from each of starts belong in the element of destinations with the same index.
	var starts []uint64
	var destinations []unix.RemoteIovec
	for read := range s.listReads(call, in.NodeId) {
		offset := read.offset
		for _, buffer := range read.memory.listBuffers() {
			// first and end are the offsets in the file that the request has in common with the buffer.
			if first, end := max(offset, in.Offset), min(offset+uint64(buffer.Len), in.Offset+uint64(in.Size)); first < end && len(starts) < maxDestinations {
				starts = append(starts, first-in.Offset)
				destinations = append(destinations, unix.RemoteIovec{Base: buffer.Base + uintptr(first-offset), Len: int(end - first)})
			}
			offset += uint64(buffer.Len)
		}
	}
	for _, mapping := range s.listCallerMappings(in.Pid, destinations) {
		for index := 0; index < len(destinations) && len(parts) < maxMappedParts; index++ {
			address := uint64(destinations[index].Base)
			if low, high := max(address, mapping.Start), min(address+uint64(destinations[index].Len), mapping.End); low < high {
				start := starts[index] + low - address
				parts = append(parts, mappedPart{byteRange{start, start + high - low}, low})
			}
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
