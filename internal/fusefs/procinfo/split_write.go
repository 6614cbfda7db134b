package procinfo

import (
	"context"
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// maxRangesPerRead is UIO_MAXIOV.
const maxRangesPerRead = 1024

// FaultInBuffers reads one byte of each page of buffers in the memory of thread, which makes the page resident. It returns
// unix.EFAULT if one is not readable. It has the restrictions of any read of a caller's memory.
func (r *Reader) FaultInBuffers(thread uint32, buffers []unix.RemoteIovec) error {
	pageBytes := uintptr(os.Getpagesize())
	ranges, destination := make([]unix.RemoteIovec, 0, maxRangesPerRead), make([]byte, maxRangesPerRead)
	for _, buffer := range buffers {
		for address := buffer.Base; address-buffer.Base < uintptr(buffer.Len); address += pageBytes - address%pageBytes {
			if ranges = append(ranges, unix.RemoteIovec{Base: address, Len: 1}); len(ranges) < maxRangesPerRead {
				continue
			} else if r.readRanges(thread, ranges, destination) < len(ranges) {
				return unix.EFAULT
			}
			ranges = ranges[:0]
		}
	}
	if len(ranges) > 0 && r.readRanges(thread, ranges, destination[:len(ranges)]) < len(ranges) {
		return unix.EFAULT
	}
	return nil
}

// ReadWriteCount returns the number of write calls that thread has completed, including the failed ones. It is unknown on a
// kernel without CONFIG_TASK_IO_ACCOUNTING. Like ReadCall, it must not run for a FLUSH.
func (r *Reader) ReadWriteCount(ctx context.Context, thread uint32) (count uint64, isKnown bool) {
	return parseField(r.readThreadFileWithRetry(ctx, thread, fmt.Sprintf("task/%d/io", thread)), "syscw", "%d") // TID/io has the sum of all threads.
}

// ReadFileSizeLimit returns the soft RLIMIT_FSIZE of thread. For another user, prlimit(2) would need CAP_SYS_RESOURCE.
func (r *Reader) ReadFileSizeLimit(ctx context.Context, thread uint32) (limit uint64) {
	_, values, _ := strings.Cut(r.readThreadFileWithRetry(ctx, thread, "limits"), "\nMax file size")
	if _, err := fmt.Sscan(values, &limit); err != nil {
		return unix.RLIM_INFINITY
	}
	return limit
}
