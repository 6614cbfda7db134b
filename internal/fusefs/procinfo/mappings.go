package procinfo

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxMappingCount exceeds the default of vm.max_map_count.
const maxMappingCount = 1 << 16

// Mapping is a line of /proc/TID/maps.
type Mapping struct {
	Start, End            uint64
	offset, device, inode uint64
	isWritable            bool
}

func (r *Reader) listMappings(thread uint32, isSelected func(line string) bool) (mappings []Mapping, isKnown bool) {
	file, err := os.Open(r.getThreadPath(thread, "maps"))
	if err != nil {
		return nil, false
	}
	defer file.Close()
	lines := bufio.NewReader(file)
	for isContinuation := false; len(mappings) < maxMappingCount; {
		text, isPrefix, err := lines.ReadLine()
		if err != nil {
			return mappings, errors.Is(err, io.EOF)
		}
		// Only the path can exceed the buffer.
		line, isStart := string(text), !isContinuation
		if isContinuation = isPrefix; !isStart || !isSelected(line) {
			continue
		}
		var m Mapping
		var major, minor uint32
		var permissions string
		if _, err := fmt.Sscanf(line, "%x-%x %s %x %x:%x %d", &m.Start, &m.End, &permissions, &m.offset, &major, &minor, &m.inode); err == nil {
			m.device, m.isWritable = unix.Mkdev(major, minor), strings.Contains(permissions, "w")
			mappings = append(mappings, m)
		}
	}
	return mappings, true
}

// ListSharedMappings returns the MAP_SHARED mappings of files on selected devices in the process of thread. They are unknown for a thread
// that is exiting.
func (r *Reader) ListSharedMappings(thread uint32, isSelected func(device uint64) bool) (mappings []Mapping, isKnown bool) {
	return r.ListSharedMappingsIn(thread, 0, math.MaxUint64, isSelected)
}

// ListSharedMappingsIn is ListSharedMappings for those that overlap the addresses from start to end. From Linux 6.11 on, the others cost nothing.
func (r *Reader) ListSharedMappingsIn(thread uint32, start, end uint64, isSelected func(device uint64) bool) (mappings []Mapping, isKnown bool) {
	all, isKnown := r.querySharedMappings(thread, start, end)
	if !isKnown {
		hasAddressSpace := false
		all, isKnown = r.listMappings(thread, func(line string) bool {
			hasAddressSpace = true
			_, permissions, _ := strings.Cut(line, " ")
			return len(permissions) > 3 && permissions[3] == 's'
		})
		isKnown = isKnown && hasAddressSpace
	}
	for _, m := range all {
		if m.Start < end && start < m.End && isSelected(m.device) {
			mappings = append(mappings, m)
		}
	}
	return mappings, isKnown
}

// FindMappingPath returns the path in /proc of a MAP_SHARED mapping of inode on device in the process of thread, or "".
func (r *Reader) FindMappingPath(thread uint32, device, inode uint64) string {
	mappings, _ := r.ListSharedMappings(thread, func(mapped uint64) bool { return mapped == device })
	for _, m := range mappings {
		if m.inode == inode {
			return r.getThreadPath(thread, fmt.Sprintf("map_files/%x-%x", m.Start, m.End))
		}
	}
	return ""
}

// MapsForWriting reports whether the process of thread is known to have a writable MAP_SHARED mapping of inode on device. It waits for
// the mmap lock of that process, and for its execve.
func (r *Reader) MapsForWriting(thread uint32, device, inode uint64) bool {
	mappings, _ := r.ListSharedMappings(thread, func(mapped uint64) bool { return mapped == device })
	return slices.ContainsFunc(mappings, func(m Mapping) bool { return m.inode == inode && m.isWritable })
}

// mappingQuery is struct procmap_query of linux/fs.h.
type mappingQuery struct {
	size, flags, address                       uint64
	start, end, mappingFlags, _, offset, inode uint64
	major, minor                               uint32
	_                                          [3]uint64
}

// querySharedMappings uses PROCMAP_QUERY of Linux 6.11, which formats no text for the other mappings.
func (r *Reader) querySharedMappings(thread uint32, start, end uint64) (mappings []Mapping, isKnown bool) {
	const (
		request      = 3<<30 | unsafe.Sizeof(mappingQuery{})<<16 | 'f'<<8 | 17
		flags        = 0x08 | 0x10 | 0x20 // VMA_SHARED, COVERING_OR_NEXT_VMA and FILE_BACKED_VMA
		writableFlag = 0x02
	)
	descriptor, err := unix.Open(r.getThreadPath(thread, "maps"), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, false
	}
	defer unix.Close(descriptor)
	for address := start; address < end && len(mappings) < maxMappingCount; {
		query := mappingQuery{size: uint64(unsafe.Sizeof(mappingQuery{})), flags: flags, address: address}
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(descriptor), request, uintptr(unsafe.Pointer(&query))); errno != 0 {
			return mappings, errno == unix.ENOENT
		}
		mapping := Mapping{query.start, query.end, query.offset, unix.Mkdev(query.major, query.minor), query.inode, query.mappingFlags&writableFlag != 0}
		mappings, address = append(mappings, mapping), query.end
	}
	return mappings, true
}
