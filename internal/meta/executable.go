package meta

// MayBeRunning reports whether a process may be executing the file.
func (i *Inode) MayBeRunning() bool { return i.Mode&0o111 != 0 || i.WasExecutable }
