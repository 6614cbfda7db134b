package procinfo

import (
	"context"
	"encoding/binary"
	"math"
	"runtime"

	"golang.org/x/sys/unix"
)

// compatBit marks the number of a 32-bit call that compatCalls does not translate.
const compatBit = 1 << 32

// compatCalls has the numbers of calls on i386, on ARM and on this architecture.
var compatCalls = []struct{ x86, arm, native uint64 }{
	{3, 3, unix.SYS_READ}, {145, 145, unix.SYS_READV}, {333, 361, unix.SYS_PREADV}, {378, 392, unix.SYS_PREADV2},
	{4, 4, unix.SYS_WRITE}, {146, 146, unix.SYS_WRITEV}, {180, 180, unix.SYS_PREAD64}, {181, 181, unix.SYS_PWRITE64},
	{334, 362, unix.SYS_PWRITEV}, {379, 393, unix.SYS_PWRITEV2}, {248, 246, unix.SYS_IO_SUBMIT},
	{19, 19, unix.SYS_LSEEK}, {140, 140, unix.SYS_LSEEK}, {93, 93, unix.SYS_FTRUNCATE}, {194, 194, unix.SYS_FTRUNCATE},
	{55, 55, unix.SYS_FCNTL}, {221, 221, unix.SYS_FCNTL}, {197, 197, unix.SYS_FSTAT},
	{187, 187, unix.SYS_SENDFILE}, {239, 239, unix.SYS_SENDFILE}, {313, 340, unix.SYS_SPLICE}, {377, 391, unix.SYS_COPY_FILE_RANGE},
	{300, 327, unix.SYS_NEWFSTATAT}, {383, 397, unix.SYS_STATX}, {295, 322, unix.SYS_OPENAT}, {296, 323, unix.SYS_MKDIRAT},
	{297, 324, unix.SYS_MKNODAT}, {305, 332, unix.SYS_READLINKAT}, {307, 334, unix.SYS_FACCESSAT}, {304, 331, unix.SYS_SYMLINKAT},
	{12, 12, unix.SYS_CHDIR}, {11, 11, unix.SYS_EXECVE}, {99, 99, unix.SYS_STATFS}, {268, 266, unix.SYS_STATFS},
	{301, 328, unix.SYS_UNLINKAT}, {302, 329, unix.SYS_RENAMEAT}, {353, 382, unix.SYS_RENAMEAT2}, {303, 330, unix.SYS_LINKAT},
	{92, 92, unix.SYS_TRUNCATE}, {193, 193, unix.SYS_TRUNCATE}, {306, 333, unix.SYS_FCHMODAT}, {298, 325, unix.SYS_FCHOWNAT},
	{320, 348, unix.SYS_UTIMENSAT}, {412, 412, unix.SYS_UTIMENSAT},
	{6, 6, unix.SYS_CLOSE}, {36, 36, unix.SYS_SYNC}, {344, 373, unix.SYS_SYNCFS},
	{226, 226, unix.SYS_SETXATTR}, {227, 227, unix.SYS_LSETXATTR}, {229, 229, unix.SYS_GETXATTR}, {230, 230, unix.SYS_LGETXATTR},
	{232, 232, unix.SYS_LISTXATTR}, {233, 233, unix.SYS_LLISTXATTR}, {235, 235, unix.SYS_REMOVEXATTR}, {236, 236, unix.SYS_LREMOVEXATTR},
}

// Is32Bit reports whether thread runs a 32-bit program. The first 8 bytes of its auxiliary vector then have a
// type and its value, and otherwise only a type.
func (r *Reader) Is32Bit(ctx context.Context, thread uint32) (is32Bit, isKnown bool) {
	vector := r.readThreadFileWithRetry(ctx, thread, "auxv")
	if len(vector) < 8 {
		return false, false
	}
	return binary.LittleEndian.Uint64([]byte(vector[:8])) > math.MaxUint32, true
}

// translateCompatCall converts the number, and the arguments that the node reads, of a 32-bit program's call.
func translateCompatCall(call Call) Call {
	// These are F_SETLK64 and F_SETLKW64.
	const setLock64, setLockWait64 = 13, 14
	call.Is32Bit, call.Number = true, translateCompatNumber(call.Number)
	for index := range call.Arguments {
		call.Arguments[index] &= math.MaxUint32
	}
	switch arguments := &call.Arguments; call.Number {
	case unix.SYS_FCNTL:
		if arguments[1] == setLock64 || arguments[1] == setLockWait64 {
			arguments[1] -= setLock64 - unix.F_SETLK
		}
	case unix.SYS_PREAD64, unix.SYS_PWRITE64:
		if runtime.GOARCH == "arm64" { // The offset starts at an even register.
			copy(arguments[3:], arguments[4:])
		}
		fallthrough
	case unix.SYS_PREADV, unix.SYS_PREADV2, unix.SYS_PWRITEV, unix.SYS_PWRITEV2:
		arguments[3] |= arguments[4] << 32
	}
	return call
}

func translateCompatNumber(number uint64) uint64 {
	if number >= unix.SYS_PIDFD_SEND_SIGNAL { // All architectures share the numbers from this one on.
		return number
	}
	for _, call := range compatCalls {
		if (runtime.GOARCH == "amd64" && number == call.x86) || (runtime.GOARCH == "arm64" && number == call.arm) {
			return call.native
		}
	}
	return number | compatBit
}

// ReadWords is ReadArray for pointers and lengths, in the width of the calling program.
func (r *Reader) ReadWords(caller Call, address, count uint64) (words []uint64) {
	if !caller.Is32Bit {
		return ReadArray[uint64](r, caller.Thread, address, count)
	}
	for _, word := range ReadArray[uint32](r, caller.Thread, address, count) {
		words = append(words, uint64(word))
	}
	return words
}
