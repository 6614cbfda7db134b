package fusefs

import (
	"context"

	"github.com/leasefs/leasefs/internal/vfs"
)

// executeFlag is the kernel's __FMODE_EXEC, which marks the OPEN of an execve.
const executeFlag = 0x20

// openInode opens an existing file, unless that could change a program that runs on another node.
func (o *operations) openInode(ctx context.Context, inode uint64, options vfs.OpenOptions) (*vfs.Handle, error) {
	if options.IsWritable || options.Truncates {
		if err := o.fs.CheckNotExecuting(ctx, inode); err != nil {
			return nil, err
		}
	}
	if !options.IsWriteOnly {
		options.ReportedSize = o.takeReportedSize(inode, options.PID)
	}
	handle, err := o.fs.Open(ctx, inode, options)
	if err == nil && options.IsWritable && !options.Truncates { // An execve may have missed the handle.
		if err = o.fs.CheckNotExecuting(ctx, inode); err == nil {
			err = o.server.checkLostUpdates(ctx, handle)
		}
		if err != nil {
			handle.Close()
			return nil, err
		}
	}
	return handle, err
}

// startExecution also makes a recall of the execution lock wait for the file's RELEASE, which follows the program's exit.
func (f *openFile) startExecution(ctx context.Context) error {
	isStarted, err := f.StartExecution(ctx)
	f.isExecuting.Store(isStarted)
	if f.hasRequestedLock.Store(isStarted); err != nil {
		return err
	}
	return f.CheckNoOtherWriter(ctx)
}

// Close ends the file's execution, and closes its handle.
func (f *openFile) Close() {
	if f.isExecuting.Load() {
		f.EndExecution()
	}
	f.Handle.Close()
}
