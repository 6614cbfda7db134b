package fusefs

import (
	"context"
	"errors"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/fusefs/nodeid"
	"github.com/leasefs/leasefs/internal/fusefs/retry"
)

// After ENOENT or EINTR for a RENAME, fuse_rename_common invalidates both dentries. That breaks getcwd in a directory that still exists,
// and detaches the mounts below it. So a rename that has lost a race is repeated, and then gets ENOENT from a lookup.

// listDirectoriesAt returns the directories that the kernel has under dentries.
func (o *operations) listDirectoriesAt(dentries ...nodeid.Entry) (directories []uint64) {
	for _, dentry := range dentries {
		if _, inode := o.server.directories.FindNode(dentry); inode != 0 {
			directories = append(directories, inode)
		}
	}
	return directories
}

// protectRenamedDentries returns the error for a RENAME of dentries that has failed with err, and that the kernel does not repeat.
// hasPrivateVictim means that the lookup of the target has already unhashed its dentry.
func (o *operations) protectRenamedDentries(ctx context.Context, header *fuse.InHeader, err error, hasPrivateVictim bool, dentries ...nodeid.Entry) error {
	isMissing := errors.Is(err, syscall.ENOENT)
	if !isMissing && !hasPrivateVictim && !errors.Is(err, errInterrupted) {
		return err
	}
	directories, control := o.listDirectoriesAt(dentries...), o.newCallControl(ctx, header)
	if len(directories) == 0 {
		return err
	}
	repaired := make(chan error, 1)
	control.inode = 0 // No later request may take a restart for its own.
	control.onStop = func() {
		ctx, cancel := context.WithTimeout(context.Background(), retry.MaxDelay)
		defer cancel()
		for _, directory := range directories {
			_ = o.dentryRepairs.waitForDirectory(ctx, directory) // The rename has failed in any case.
		}
		repaired <- nil
	}
	// A descriptor can lead to a removed parent, in which no lookup fails the call.
	isRestarted := isMissing && !slices.ContainsFunc(dentries, func(dentry nodeid.Entry) bool {
		parent, err := o.fs.GetAttributes(ctx, o.getInode(dentry.Parent))
		return err != nil || parent.Links == 0
	}) && control.TryRestartAfter(repaired)
	if !isRestarted || hasPrivateVictim {
		o.repairAfterLookup(ctx, header.Pid, directories, false)
	}
	if isRestarted {
		return syscall.EBUSY
	}
	control.TryReturnAfter(repaired)
	return err
}
