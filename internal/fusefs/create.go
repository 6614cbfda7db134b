package fusefs

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/fusefs/permission"
	"github.com/leasefs/leasefs/internal/fusefs/retry"
	"github.com/leasefs/leasefs/internal/fusefs/sparse"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/vfs"
)

// markDuringRetry keeps key in marked for retry.MaxDelay.
func markDuringRetry[Key comparable](marked *sparse.Map[Key, *int], key Key) {
	marker := new(int)
	marked.Set(key, marker)
	time.AfterFunc(retry.MaxDelay, func() { marked.Remove(key, marker) })
}

// noteRetry precedes each reply. ESTALE to any request uses up the only retry of an open, which its CREATE or OPEN ends.
func (s *Server) noteRetry(header *fuse.InHeader, status fuse.Status) {
	switch {
	case header.Pid == 0:
	case status == fuse.Status(syscall.ESTALE):
		markDuringRetry(&s.retryingThreads, header.Pid)
	case header.Opcode == transport.OpCreate || header.Opcode == transport.OpOpen:
		if marker := s.retryingThreads.Get(header.Pid); marker != nil {
			s.retryingThreads.Remove(header.Pid, marker)
		}
	}
}

// Create answers before its transaction commits, because the kernel holds the directory's lock until
// then and would serialize all calls in the directory behind the store.
//
// The open(2) still waits: after it has dropped that lock it checks permissions on the new inode,
// whose attributes have a zero timeout, so it sends a GETATTR that returns only with the outcome.
// If the create failed, that is ESTALE, on which the kernel walks the path once more. That second
// create is synchronous.
func (o *operations) Create(cancel <-chan struct{}, in *fuse.CreateIn, name string, requestGroups []uint32, out *fuse.CreateOut) fuse.Status {
	if err := o.checkCreationAfterMove(interruption(cancel), &in.InHeader, name); err != nil {
		return toStatus(err)
	}
	request := o.describeNewInode(&in.InHeader, name, in.Mode, in.Umask)
	options := getOpenOptions(&in.InHeader, in.Flags, in.OpenFlags)
	var handle *vfs.Handle
	var attributes vfs.Attributes
	var err error
	if o.server.retryingThreads.Get(in.Pid) != nil {
		handle, attributes, err = o.createOrOpen(interruption(cancel), request, options, in.Flags, permission.NewCaller(o.server.proc, in.Caller, requestGroups...))
	} else {
		handle, attributes, err = o.fs.StartCreate(interruption(cancel), request, options, func() {})
	}
	if err == nil {
		out.OpenOut = o.registerFile(handle, in.Flags)
	}
	return o.fillEntry(&in.InHeader, name, attributes, err, &out.EntryOut)
}

// createOrOpen opens the file that another node created since the kernel's lookup, unless flags has
// O_EXCL. The kernel checks no mode of a file that it believes it has created, and has no retry left.
func (o *operations) createOrOpen(ctx context.Context, request vfs.NewInode, options vfs.OpenOptions, flags uint32, caller *permission.Caller) (*vfs.Handle, vfs.Attributes, error) {
	for {
		handle, attributes, err := o.fs.Create(ctx, request, options)
		if !errors.Is(err, syscall.EEXIST) || flags&syscall.O_EXCL != 0 {
			return handle, attributes, err
		}
		if attributes, err = o.fs.Lookup(ctx, request.Parent, request.Name); err == nil {
			err = o.checkOpenPermission(ctx, request.Parent, &attributes, caller, flags)
		}
		if err == nil {
			handle, err = o.openInode(ctx, attributes.Inode, options)
		}
		if !errors.Is(err, syscall.ENOENT) && !errors.Is(err, syscall.ESTALE) {
			return handle, attributes, err
		}
	}
}

// checkOpenPermission repeats all of the kernel's checks of an open that finds file in the directory parent. The kernel
// makes some of them even for a created file, but only after the truncation.
func (o *operations) checkOpenPermission(ctx context.Context, parent uint64, file *vfs.Attributes, caller *permission.Caller, flags uint32) error {
	switch file.Mode & syscall.S_IFMT {
	case syscall.S_IFREG:
	case syscall.S_IFDIR:
		return syscall.EISDIR
	default:
		return syscall.EEXIST
	}
	directory, err := o.fs.GetNeededAttributes(ctx, parent, func() bool { return false })
	if err != nil {
		return err
	}
	return caller.CheckOpen(directory.GetPermissions(), file.GetPermissions(), flags)
}
