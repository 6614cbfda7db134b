package procinfo

import (
	"encoding/binary"
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// The bits of an entry of /proc/TID/pagemap.
const (
	pageIsExclusive = 1 << 56
	pageIsOfFile    = 1 << 61
	pageIsPresent   = 1 << 63
)

// ReplaceZeroPages gives each page of buffers that FaultInBuffers has mapped to the kernel's shared zero page a private copy,
// if it is writable. The kernel can pin the shared one only under the mmap lock. No content changes.
//
// It opens a descriptor without the runtime's poller, so it can run on an isolated thread.
func (r *Reader) ReplaceZeroPages(thread uint32, buffers []unix.RemoteIovec) error {
	err := r.visitPages(thread, buffers, func(address uintptr, entry uint64) {
		if entry&(pageIsPresent|pageIsExclusive|pageIsOfFile) == pageIsPresent {
			// The call takes a write fault on the destination, and then fails on its null source.
			_, _ = unix.ProcessVMWritev(int(thread), []unix.Iovec{{Len: 1}}, []unix.RemoteIovec{{Base: address, Len: 1}}, 0)
		}
	})
	if errors.Is(err, unix.ENOENT) {
		return nil // The kernel lacks CONFIG_PROC_PAGE_MONITOR.
	}
	return err
}

// HasOnlyAnonymousPages reports whether each page of buffers is known to be resident and of no file, so that an access sends no request.
func (r *Reader) HasOnlyAnonymousPages(thread uint32, buffers []unix.RemoteIovec) bool {
	pageBytes, remainingCount := uintptr(os.Getpagesize()), uintptr(0)
	for _, buffer := range buffers {
		remainingCount += (buffer.Base+uintptr(buffer.Len)-1)/pageBytes - buffer.Base/pageBytes + 1
	}
	err := r.visitPages(thread, buffers, func(_ uintptr, entry uint64) {
		if entry&(pageIsPresent|pageIsOfFile) == pageIsPresent {
			remainingCount--
		}
	})
	return err == nil && remainingCount == 0
}

// visitPages calls visit with the pagemap entry of each page of buffers. An address outside the address space has none.
func (r *Reader) visitPages(thread uint32, buffers []unix.RemoteIovec, visit func(address uintptr, entry uint64)) error {
	const entryBytes, entriesPerRead = 8, 512
	pageMap, err := unix.Open(r.getThreadPath(thread, "pagemap"), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("open pagemap", err)
	}
	defer unix.Close(pageMap)
	pageBytes, entries := uintptr(os.Getpagesize()), make([]byte, entriesPerRead*entryBytes)
	for _, buffer := range buffers {
		for page, last := buffer.Base/pageBytes, (buffer.Base+uintptr(buffer.Len)-1)/pageBytes; page <= last; page += entriesPerRead {
			length, err := unix.Pread(pageMap, entries[:min(last+1-page, entriesPerRead)*entryBytes], int64(page*entryBytes))
			if err != nil {
				return os.NewSyscallError("read pagemap", err)
			}
			for index := range length / entryBytes {
				visit((page+uintptr(index))*pageBytes, binary.NativeEndian.Uint64(entries[index*entryBytes:]))
			}
		}
	}
	return nil
}
