package fusefs

import (
	"errors"
	"fmt"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/chunkio"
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

// readInitRequest returns the first request of a new connection, if it offers all requiredCapabilities.
func readInitRequest(descriptor int) (request, error) {
	buffer := make([]byte, 2*headerBytes) // FUSE_MIN_READ_BUFFER
	length, err := unix.Read(descriptor, buffer)
	if err != nil {
		return nil, fmt.Errorf("read INIT from /dev/fuse: %w", err)
	}
	// An old kernel's request is shorter, and so has zeros for the later flags.
	offered := castPrefix[fuse.InitIn](buffer).Flags64()
	for _, capability := range requiredCapabilities {
		if offered&capability.flag == 0 {
			return nil, newKernelError(capability.description)
		}
	}
	return chunkio.CopyToBuffer(buffer[:length]), nil
}
