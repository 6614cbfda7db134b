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
	return o.fs.Open(ctx, inode, options)
}

// startExecution also makes a recall of the execution lock wait for the file's RELEASE, which follows the program's exit.
func (f *openFile) startExecution(ctx context.Context) error {
	if err := f.CheckNoOtherWriter(ctx); err != nil {
		return err
	}
	isStarted, err := f.StartExecution(ctx)
	f.isExecuting.Store(isStarted)
	f.hasRequestedLock.Store(isStarted)
	return err
}

// Close ends the file's execution, and closes its handle.
func (f *openFile) Close() {
	if f.isExecuting.Load() {
		f.EndExecution()
	}
	f.Handle.Close()
}
