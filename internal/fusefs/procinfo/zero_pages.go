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
	const entryBytes, entriesPerRead = 8, 512
	pageMap, err := unix.Open(r.getThreadPath(thread, "pagemap"), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if errors.Is(err, unix.ENOENT) {
		return nil // The kernel lacks CONFIG_PROC_PAGE_MONITOR.
	} else if err != nil {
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
				if binary.NativeEndian.Uint64(entries[index*entryBytes:])&(pageIsPresent|pageIsExclusive|pageIsOfFile) == pageIsPresent {
					// The call takes a write fault on the destination, and then fails on its null source.
					_, _ = unix.ProcessVMWritev(int(thread), []unix.Iovec{{Len: 1}}, []unix.RemoteIovec{{Base: (page + uintptr(index)) * pageBytes, Len: 1}}, 0)
				}
			}
		}
	}
	return nil
}
