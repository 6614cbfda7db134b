package fusefs

import "github.com/leasefs/leasefs/internal/fusefs/nodeid"

// A RENAME or UNLINK holds the kernel's locks of its files, but has only their names, which another node can have rebound.
// The kernel caches no name of a file, so the thread's last lookups belong to the same call, and have the locked node ids.

// noteLockedFiles must be called at the start of a RENAME or UNLINK. dentries have the node ids of their parents.
func (o *operations) noteLockedFiles(thread uint32, dentries ...nodeid.Entry) {
	for _, dentry := range dentries {
		if inode := o.server.findLockedFile(thread, dentry); inode != 0 {
			o.fs.GetKernelCopies().NoteInodeLockHolder(inode)
		}
	}
}

// findLockedFile returns the file that the rename or unlink of thread has locked under dentry, or 0 if no lookup proves one.
func (s *Server) findLockedFile(thread uint32, dentry nodeid.Entry) (inode uint64) {
	lookup := s.lookups.findByEntry(thread, nodeid.Entry{Parent: s.directories.GetInode(dentry.Parent), Name: dentry.Name})
	// A second node id has a lock of its own. The name of a directory can be cached, so that lookup is from an earlier call.
	if lookup.inode == 0 || lookup.nodeID != lookup.inode || s.directories.FindInode(dentry) != 0 {
		return 0
	}
	return lookup.inode
}
