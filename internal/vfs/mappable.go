package vfs

// IsMappableForWriting reports whether a shared mapping of h can be writable.
func (h *Handle) IsMappableForWriting() bool { return h.allowsWritableMapping() }

// MayHaveWritablePages reports whether a program can store to a page that is filled through h, through any handle of the file.
func (h *Handle) MayHaveWritablePages() bool { return h.inode.allowsWritableMapping() }
