package procinfo

import (
	"bytes"
	"context"
	"iter"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/uring"
)

const (
	// maxRingBytes is IORING_MAX_ENTRIES entries of twice the size. The kernel accepts a longer mapping.
	maxRingBytes = 32768 * 2 * uint64(unsafe.Sizeof(uring.Entry{}))
	// maxStackBytes holds MAX_STACK_TRACE_DEPTH frames, each with a symbol of KSYM_NAME_LEN bytes, its offsets and its module.
	maxStackBytes = 64 * (512 + 128)
)

var stackBuffers = sync.Pool{New: func() any { return new([maxStackBytes]byte) }}

// ringFramePattern matches the functions of io_uring/rw.c that start a transfer, with any suffix of the compiler.
var ringFramePattern = regexp.MustCompile(`\] (__)?io_(read|write)[+._]`)

// otherFileCalls are the calls that transfer or truncate without being a read, write or splice.
var otherFileCalls = []uint64{unix.SYS_IO_SUBMIT, unix.SYS_EXECVE, unix.SYS_EXECVEAT, unix.SYS_FTRUNCATE}

// TraceTransfer reports whether io_uring has sent the READ, WRITE or truncation for which thread waits. call is the result of ReadCall,
// which cannot tell: a worker has no call, and any other thread can run a transfer of its ring at the end of an unrelated one.
// The result also corrects call if it is an int 0x80 of a 64-bit program.
func (r *Reader) TraceTransfer(ctx context.Context, thread uint32, call Call) (_ Call, isRing bool) {
	if call.Number == unix.SYS_IO_URING_ENTER {
		return call, true
	}
	buffer := stackBuffers.Get().(*[maxStackBytes]byte)
	defer stackBuffers.Put(buffer)
	length, _ := r.readCallFile(ctx, callFileKey{thread, "stack"}, buffer[:], false)
	if stack := buffer[:length]; bytes.Contains(stack, []byte("] fuse_")) {
		if !call.Is32Bit && (bytes.Contains(stack, []byte("int80")) || bytes.Contains(stack, []byte("INT80"))) {
			call = translateCompatCall(call)
		}
		return call, bytes.Contains(stack, []byte("io_")) && ringFramePattern.Match(stack)
	}
	// Root of a user namespace may not read a kernel stack.
	if call.IsRead() || call.IsWrite() || call.IsSplice() || slices.Contains(otherFileCalls, call.Number) {
		return call, false
	}
	mappings, isKnown := r.listRingMappings(thread)
	return call, len(mappings) > 0 || !isKnown || r.IsRingThread(ctx, thread)
}

// IsRingThread reports whether io_uring has started thread.
func (r *Reader) IsRingThread(ctx context.Context, thread uint32) bool {
	return strings.HasPrefix(r.readThreadFileWithRetry(ctx, thread, "comm"), "iou-")
}

func (r *Reader) listRingMappings(thread uint32) (mappings []Mapping, isKnown bool) {
	return r.listMappings(thread, func(line string) bool {
		return strings.HasSuffix(line, " anon_inode:[io_uring]") && !strings.Contains(line, "/") // A file's name can end alike.
	})
}

// ReadRingEntries returns the slots of all io_uring submission queues in the process of thread. Nothing marks an entry as
// completed, and the program can overwrite one that is still running.
func (r *Reader) ReadRingEntries(thread uint32) iter.Seq[uring.Entry] {
	mappings, _ := r.listRingMappings(thread)
	pageBytes := uint64(os.Getpagesize())
	return func(yield func(uring.Entry) bool) {
		for _, m := range mappings {
			for address := m.Start; m.offset == uring.EntriesOffset && address < min(m.End, m.Start+maxRingBytes); address += pageBytes {
				for _, entry := range ReadArray[uring.Entry](r, thread, address, pageBytes/uint64(unsafe.Sizeof(uring.Entry{}))) {
					if !yield(entry) {
						return
					}
				}
			}
		}
	}
}
