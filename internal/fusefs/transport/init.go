package transport

import (
	"errors"
	"fmt"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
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

// requiredCapabilities are the flags of INIT without which a mount would fail calls or give wrong results.
// Distributions backport features, so the kernel's version decides nothing.
var requiredCapabilities = []struct {
	flag        uint64
	description string
}{
	{fuse.CAP_DIRECT_IO_ALLOW_MMAP, "FUSE_DIRECT_IO_ALLOW_MMAP, without which shared mappings fail"},
	{fuse.CAP_HAS_EXPIRE_ONLY, "FUSE_HAS_EXPIRE_ONLY, without which invalidating a name detaches the mounts below it"},
	{fuse.CAP_HANDLE_KILLPRIV_V2, "FUSE_HANDLE_KILLPRIV_V2, without which a write can leave a setuid bit set"},
	{fuse.CAP_SETXATTR_EXT, "FUSE_SETXATTR_EXT, without which setting an ACL can leave a setgid bit set"},
}

func newKernelError(missingFeature string) error {
	return fmt.Errorf("this kernel lacks %s: use Linux 6.6 or later", missingFeature)
}

// checkMountReplacement returns an error if attachMount could not replace a dead mount.
func checkMountReplacement() error {
	// The kernel checks the flags before the descriptors.
	if err := unix.MoveMount(-1, "", -1, "", moveMountBeneath); errors.Is(err, unix.EINVAL) || errors.Is(err, unix.ENOSYS) {
		return newKernelError("MOVE_MOUNT_BENEATH, without which a node cannot restart after a crash")
	}
	return nil
}

// answerInit completes the handshake of a new connection, if the kernel offers all requiredCapabilities.
func (d *Device) answerInit(descriptor int) error {
	buffer := make([]byte, 8192) // FUSE_MIN_READ_BUFFER
	if _, err := unix.Read(descriptor, buffer); err != nil {
		return fmt.Errorf("read INIT from /dev/fuse: %w", err)
	}
	// An old kernel's request is shorter, and so has zeros for the later flags.
	in := *CastPrefix[fuse.InitIn](buffer)
	for _, capability := range requiredCapabilities {
		if in.Flags64()&capability.flag == 0 {
			return newKernelError(capability.description)
		}
	}
	d.CopiesPagesForWriteback = in.Minor <= lastCopyingMinor
	type initReply struct {
		fuse.OutHeader
		fuse.InitOut
	}
	const length = unsafe.Sizeof(initReply{})
	flags := in.Flags64() & capabilities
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
