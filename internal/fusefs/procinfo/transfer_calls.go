package procinfo

import "golang.org/x/sys/unix"

// IsRead reports whether the call is read(2) or one of its positional and vectored variants. Its first argument is the
// descriptor, and the next two are the address and length of the buffer or vector.
func (c Call) IsRead() bool {
	switch c.Number {
	case unix.SYS_READ, unix.SYS_PREAD64, unix.SYS_READV, unix.SYS_PREADV, unix.SYS_PREADV2:
		return c.Thread != 0 // The zero Call has the number of read on amd64.
	}
	return false
}

// IsWrite is IsRead for write(2).
func (c Call) IsWrite() bool {
	switch c.Number {
	case unix.SYS_WRITE, unix.SYS_PWRITE64, unix.SYS_WRITEV, unix.SYS_PWRITEV, unix.SYS_PWRITEV2:
		return true
	}
	return false
}

// HasVector reports whether a call that IsRead or IsWrite has a vector of buffers.
func (c Call) HasVector() bool {
	return c.Number != unix.SYS_READ && c.Number != unix.SYS_PREAD64 && c.Number != unix.SYS_WRITE && c.Number != unix.SYS_PWRITE64
}
