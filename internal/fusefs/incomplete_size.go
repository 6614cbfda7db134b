package fusefs

import (
	"context"
	"errors"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/readfailure"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/vfs"
)

// A program that stops reading at the size must not take an incomplete output for a whole file. So a stat counts one more byte, which
// no read returns. The kernel's own size stays the true one, because it positions appends and ends mappings. The calls that use it fail instead.

// needsUnreadableByte reports whether the reply to a GETATTR without a handle, which has found file, needs addUnreadableByte.
func (o *operations) needsUnreadableByte(ctx context.Context, header *fuse.InHeader, file *vfs.Attributes) (bool, error) {
	return o.fs.HasUnreadableByte(ctx, file, func() vfs.SizeUse {
		call, isKnown := o.server.proc.ReadCall(ctx, header.Pid)
		if !isKnown || call.IsUntranslatedStat() { // A worker of io_uring makes no call.
			return vfs.SizeForReading
		} else if !call.IsStat() {
			return vfs.SizeNotForReading
		}
		switch o.server.proc.ReadStatAccessMode(call) {
		case unix.O_WRONLY:
			return vfs.SizeNotForReading
		case unix.O_RDWR:
			return vfs.SizeForUpdating
		}
		return vfs.SizeForReading
	})
}

// addUnreadableByte completes the reply out, whose attributes are those of file, and makes the kernel pass it on without applying it.
func (o *operations) addUnreadableByte(ctx context.Context, header *fuse.InHeader, file *vfs.Attributes, out *fuse.AttrOut) error {
	if header.NodeId == file.Inode {
		path, release := o.server.findInodePath(ctx, header.Pid, file.Inode)
		defer release()
		if err := updateKernelCopy(ctx, path, o.server.describeKernelCopy(file)); err != nil {
			return err
		}
	}
	o.server.device.InvalidateInode(header.NodeId)
	out.Size, out.Blocks = file.Size+1, max(out.Blocks, 1) // An archiver does not read a file without blocks.
	o.noteReportedSize(ctx, header.Pid, file.Inode, out.Size)
	return nil
}

// noteReportedSize keeps the last byte of size unreadable for the open handles of inode. After the stat of a path, it does so also for
// the next handle that the process of thread opens.
func (o *operations) noteReportedSize(ctx context.Context, thread uint32, inode, size uint64) {
	o.fs.NoteReportedSize(inode, size)
	proc := o.server.proc
	if call, isKnown := proc.ReadCall(ctx, thread); isKnown {
		if _, hasDescriptor := proc.ReadStatDescriptor(call); hasDescriptor {
			return
		}
	}
	o.reportedSizes.add(inode, proc.ReadProcessID(thread), size, func(process uint32) bool { return proc.HasThread(process, process) })
}

// takeReportedSize returns vfs.OpenOptions.ReportedSize for an open of inode by thread.
func (o *operations) takeReportedSize(inode uint64, thread uint32) uint64 {
	return o.reportedSizes.take(inode, func() uint32 { return o.server.proc.ReadProcessID(thread) })
}

// forgetReportedSize precedes a close of file by thread. A process that has changed the file can read its own bytes back.
func (o *operations) forgetReportedSize(file *openFile, thread uint32) {
	if inode, _ := file.Identify(); file.HasChangedFile() {
		o.takeReportedSize(inode, thread)
	}
}

// noteFailedRead follows the failure of a READ with err. Only a call of the read family is known to return the error of its first request.
func (o *operations) noteFailedRead(ctx context.Context, in *fuse.ReadIn, err error) {
	if file := o.files.get(in.Fh); (errors.Is(err, kv.ErrFenced) || file.HasFailed()) && !file.IsAtKnownEnd(in.Offset) {
		readfailure.SignalReader(ctx, o.server.proc, in)
	} else if !errors.Is(err, vfs.ErrIncompleteFile) {
		return
	} else if call, _ := o.server.proc.ReadCall(ctx, in.Pid); call.IsRead() {
		file.NoteFailedReadCall(in.Offset)
	}
}

// mayEndAtKernelSize reports whether the caller of a READ can learn of the end of the file without another request. copy_file_range and an
// asynchronous direct read stop at the kernel's size, and an appender may seek to it.
func (o *operations) mayEndAtKernelSize(ctx context.Context, in *fuse.ReadIn) bool {
	call, _ := o.server.proc.ReadCall(ctx, in.Pid)
	return in.Flags&unix.O_APPEND != 0 || call.Number == unix.SYS_COPY_FILE_RANGE || (in.Flags&unix.O_DIRECT != 0 && !call.IsRead())
}
