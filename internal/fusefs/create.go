package fusefs

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/fusefs/nodeid"
	"github.com/leasefs/leasefs/internal/fusefs/retry"
	"github.com/leasefs/leasefs/internal/vfs"
)

// rememberConflict keeps key in conflictedNames for retry.MaxDelay.
func (o *operations) rememberConflict(key nodeid.Entry) {
	marker := new(int)
	o.conflictedNames.Set(key, marker)
	time.AfterFunc(retry.MaxDelay, func() { o.conflictedNames.Remove(key, marker) })
}

// Create answers before its transaction commits, because the kernel holds the directory's lock until
// then and would serialize all calls in the directory behind the store.
//
// The open(2) still waits: after it has dropped that lock it checks permissions on the new inode,
// whose attributes have a zero timeout, so it sends a GETATTR that returns only with the outcome.
// If the create failed, that is ESTALE, on which the kernel walks the path once more. That second
// create is synchronous.
func (o *operations) Create(cancel <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	request, key := o.describeNewInode(&in.InHeader, name, in.Mode, in.Umask), nodeid.Entry{Parent: o.getInode(in.NodeId), Name: name}
	options := getOpenOptions(&in.InHeader, in.Flags, in.OpenFlags)
	var handle *vfs.Handle
	var attributes vfs.Attributes
	var err error
	if o.conflictedNames.Get(key) != nil {
		handle, attributes, err = o.createOrOpen(interruption(cancel), request, options, in.Flags)
	} else {
		handle, attributes, err = o.fs.StartCreate(interruption(cancel), request, options, func() { o.rememberConflict(key) })
	}
	if err == nil {
		out.OpenOut = o.registerFile(handle, in.Flags)
	}
	return o.fillEntry(&in.InHeader, name, attributes, err, &out.EntryOut)
}

// createOrOpen opens the file that another node created since the kernel's lookup, unless flags has
// O_EXCL. The kernel checks nothing on a file that it believes it has created, and has no retry left.
func (o *operations) createOrOpen(ctx context.Context, request vfs.NewInode, options vfs.OpenOptions, flags uint32) (*vfs.Handle, vfs.Attributes, error) {
	for {
		handle, attributes, err := o.fs.Create(ctx, request, options)
		if !errors.Is(err, syscall.EEXIST) || flags&syscall.O_EXCL != 0 {
			return handle, attributes, err
		}
		if attributes, err = o.fs.Lookup(ctx, request.Parent, request.Name); err == nil {
			err = checkAccess(&attributes, request.Caller, flags)
		}
		if err == nil {
			handle, err = o.fs.Open(ctx, attributes.Inode, options)
		}
		if !errors.Is(err, syscall.ENOENT) && !errors.Is(err, syscall.ESTALE) {
			return handle, attributes, err
		}
	}
}

// checkAccess allows only what the kernel would allow whatever the caller's other groups are.
func checkAccess(file *vfs.Attributes, caller vfs.Caller, flags uint32) error {
	required := [...]uint32{syscall.O_RDONLY: 4, syscall.O_WRONLY: 2, syscall.O_RDWR: 6, syscall.O_ACCMODE: 6}[flags&syscall.O_ACCMODE]
	if flags&syscall.O_TRUNC != 0 {
		required |= 2
	}
	var granted uint32
	switch {
	case file.Mode&syscall.S_IFMT == syscall.S_IFDIR:
		return syscall.EISDIR
	case file.Mode&syscall.S_IFMT != syscall.S_IFREG:
		return syscall.EEXIST
	case caller.UID == 0:
		granted = required
	case caller.UID == file.UID:
		granted = file.Mode >> 6
	case file.HasACL:
	case caller.GID == file.GID:
		granted = file.Mode >> 3
	default:
		granted = file.Mode >> 3 & file.Mode
	}
	if granted&required != required {
		return syscall.EACCES
	}
	return nil
}
