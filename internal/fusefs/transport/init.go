package transport

import (
	"fmt"
	"log/slog"
	"math"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/hook"
)

const (
	protocolMajor, protocolMinor = 7, 28
	maxBackground                = 1024
	// lastCopyingMinor is the protocol of Linux 6.15, the last kernel that copies pages for their writeback. No flag tells that.
	lastCopyingMinor = 43

	// capabilities lacks READDIRPLUS. Attributes in a listing would have zero timeouts, so the kernel could not use them.
	// With ATOMIC_O_TRUNC, the kernel would set its size to 0 at a time after the OPEN that no request or lock reveals.
	capabilities = fuse.CAP_INIT_EXT | fuse.CAP_ASYNC_READ | fuse.CAP_BIG_WRITES | fuse.CAP_PARALLEL_DIROPS | fuse.CAP_MAX_PAGES |
		fuse.CAP_FLOCK_LOCKS | fuse.CAP_POSIX_LOCKS | fuse.CAP_POSIX_ACL | fuse.CAP_EXPLICIT_INVAL_DATA |
		fuse.CAP_DONT_MASK | fuse.CAP_HANDLE_KILLPRIV_V2 | fuse.CAP_SETXATTR_EXT | fuse.CAP_DIRECT_IO_ALLOW_MMAP | fuse.CAP_CREATE_SUPP_GROUP
)

// requiredCapabilities are the flags of INIT without which a mount would give wrong results.
// Distributions backport features, so the kernel's version decides nothing.
var requiredCapabilities = []struct {
	flag        uint64
	description string
}{
	{fuse.CAP_HANDLE_KILLPRIV_V2, "FUSE_HANDLE_KILLPRIV_V2, without which a write can leave a setuid bit set"},
	{fuse.CAP_SETXATTR_EXT, "FUSE_SETXATTR_EXT, without which setting an ACL can leave a setgid bit set"},
}

// getOfferedFlags returns the flags of in. An old kernel's request is shorter, and so has zeros for the later ones.
func getOfferedFlags(in *fuse.InitIn) uint64 {
	if hook.IsSet(hook.HideKernelFeatures) {
		return in.Flags64() & math.MaxUint32
	}
	return in.Flags64()
}

// noteFeatures records which optional features the kernel has.
func (d *Device) noteFeatures(offeredFlags uint64, minor uint32) {
	if d.RefusesSharedMappings = offeredFlags&fuse.CAP_DIRECT_IO_ALLOW_MMAP == 0; d.RefusesSharedMappings {
		slog.Warn("this kernel lacks FUSE_DIRECT_IO_ALLOW_MMAP of Linux 6.6, so mmap with MAP_SHARED fails with ENODEV; " +
			"that affects SQLite in WAL mode, LMDB, and the mapped files of Python and Java")
	}
	if d.LacksNameExpiry = offeredFlags&fuse.CAP_HAS_EXPIRE_ONLY == 0; d.LacksNameExpiry {
		slog.Info("this kernel lacks FUSE_HAS_EXPIRE_ONLY of Linux 6.5, so it caches no names, and each directory in a path costs one more request")
	}
	d.CopiesPagesForWriteback = !d.RefusesSharedMappings && minor <= lastCopyingMinor
}

// answerInit completes the handshake of a new connection, if the kernel offers all requiredCapabilities.
func (d *Device) answerInit(descriptor int) error {
	buffer := make([]byte, 8192) // FUSE_MIN_READ_BUFFER
	if _, err := unix.Read(descriptor, buffer); err != nil {
		return fmt.Errorf("read INIT from /dev/fuse: %w", err)
	}
	in := *CastPrefix[fuse.InitIn](buffer)
	offeredFlags := getOfferedFlags(&in)
	for _, capability := range requiredCapabilities {
		if offeredFlags&capability.flag == 0 {
			return fmt.Errorf("this kernel lacks %s: use Linux 5.15 or later, or that of RHEL 9", capability.description)
		}
	}
	d.noteFeatures(offeredFlags, in.Minor)
	type initReply struct {
		fuse.OutHeader
		fuse.InitOut
	}
	const length = unsafe.Sizeof(initReply{})
	flags := offeredFlags & capabilities
	*CastPrefix[initReply](buffer) = initReply{fuse.OutHeader{Length: uint32(length), Unique: in.Unique}, fuse.InitOut{
		Major: protocolMajor, Minor: protocolMinor, Flags: uint32(flags), Flags2: uint32(flags >> 32),
		MaxReadAhead: in.MaxReadAhead, MaxWrite: MaxTransferBytes, MaxBackground: maxBackground, CongestionThreshold: maxBackground * 3 / 4,
		// An unaligned call of MaxTransferBytes spans one more page. fs.fuse.max_pages_limit caps this.
		MaxPages: uint16(MaxTransferBytes/unix.Getpagesize() + 1),
	}}
	if _, err := unix.Write(descriptor, buffer[:length]); err != nil {
		return fmt.Errorf("answer INIT: %w", err)
	}
	return nil
}
