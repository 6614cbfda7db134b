package fusefs

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/atime"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
)

// getAccessTimePolicy returns the policy that mount options select. The kernel leaves atime to a FUSE server.
func getAccessTimePolicy(options []string) atime.Policy {
	switch attributes := transport.GetMountAttributes(options); {
	case attributes&(unix.MOUNT_ATTR_RDONLY|unix.MOUNT_ATTR_NOATIME) != 0:
		return atime.NoInodes
	case attributes&unix.MOUNT_ATTR_NODIRATIME != 0:
		return atime.NonDirectories
	}
	return atime.AllInodes
}

// getReadPolicy returns the access time policy for a READ or READDIR request.
func (o *operations) getReadPolicy(in *fuse.ReadIn) atime.Policy {
	if in.Flags&unix.O_NOATIME != 0 {
		return atime.NoInodes
	}
	return o.accessTimePolicy
}
