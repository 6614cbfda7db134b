package fusefs

import "github.com/hanwen/go-fuse/v2/fuse"

// Tmpfile serves O_TMPFILE. The kernel holds no lock of the directory, so the create is synchronous.
func (o *operations) Tmpfile(cancel <-chan struct{}, in *fuse.CreateIn, out *fuse.CreateOut) fuse.Status {
	request := o.describeNewInode(&in.InHeader, "", in.Mode, in.Umask)
	handle, attributes, err := o.fs.Create(interruption(cancel), request, getOpenOptions(&in.InHeader, in.Flags, in.OpenFlags))
	if err == nil {
		out.OpenOut = o.registerFile(handle, in.Flags)
	}
	return o.fillEntry(&in.InHeader, "", attributes, err, &out.EntryOut)
}
