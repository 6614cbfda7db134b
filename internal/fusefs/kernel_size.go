package fusefs

import (
	"context"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/vfs"
)

// copy_file_range, asynchronous reads, page faults, FIONREAD and a splice from the page cache end at the
// kernel's own size of a file, without a request. The functions here update that when other nodes change the file.

// readKernelSize returns the kernel's size of the open file of a request, if findInodePath finds that.
func (s *Server) readKernelSize(ctx context.Context, header *fuse.InHeader) (size uint64, isKnown bool) {
	path, release := s.findInodePath(ctx, header.Pid, header.NodeId)
	defer release()
	current := readKernelCopy(path)
	return current.size, current.inode == header.NodeId
}

// openerTimeout ends a refresh through the opener's descriptors. Those block during its execve, whose close of
// a file can be waiting for this refresh.
const openerTimeout = time.Second

// RefreshAttributes implements vfs.Kernel.
func (s *Server) RefreshAttributes(ctx context.Context, opener uint32, file *vfs.Attributes) (isApplied bool) {
	if file.Mode&unix.S_IFMT == unix.S_IFDIR {
		return s.refreshDirectory(ctx, file.Inode)
	}
	attempt, cancel := context.WithTimeout(ctx, openerTimeout)
	defer cancel()
	result := make(chan bool, 1)
	go func() { result <- s.refreshThroughThread(attempt, opener, file) }()
	select {
	case isApplied = <-result:
		if isApplied || attempt.Err() == nil {
			return isApplied
		}
	case <-attempt.Done():
	}
	return s.refreshThroughThread(ctx, 0, file)
}

func (s *Server) refreshThroughThread(ctx context.Context, thread uint32, file *vfs.Attributes) (isApplied bool) {
	defer s.device.SuspendMemoryLimit()()
	// The kernel drops its ACLs, and ignores the replies to all earlier requests.
	if !s.device.InvalidateInode(file.Inode) {
		return true
	}
	path, release := s.findInodePath(ctx, thread, file.Inode)
	defer release()
	initial := readKernelCopy(path)
	if ctx.Err() != nil { // file can be out of date by now.
		return false
	} else if !file.IsSizeRaised && (initial.inode != file.Inode || initial.size < file.Size) {
		s.raiseKernelSize(file.Inode, file.Size)
	}
	if path == "" || readKernelCopy(path) == s.describeKernelCopy(file) {
		return true
	}
	reply, err := refreshKernelCopy(ctx, path)
	// The file can have changed again, and the kernel can have applied another reply in place of this one.
	current := readKernelCopy(path)
	if isSizeFromInterval(current.size, file.Size, reply.size, current.size != initial.size) {
		reply.size = current.size
	}
	return err == nil && current == reply
}

// raiseKernelSize needs no path to the file, and also works while the kernel ignores replies.
func (s *Server) raiseKernelSize(inode, size uint64) {
	if size > 0 {
		s.device.NotifyAndWait(transport.EncodeSizeIncrease(inode, size)...)
	}
}
