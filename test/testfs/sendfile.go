package testfs

import (
	"os"

	"golang.org/x/sys/unix"
)

// ReadBySendfile returns a file's content from offset on.
func ReadBySendfile(file *os.File, offset int64) ([]byte, error) {
	descriptor, err := unix.MemfdCreate("copy", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	destination := os.NewFile(uintptr(descriptor), "copy")
	defer destination.Close()
	for {
		if count, err := unix.Sendfile(descriptor, int(file.Fd()), &offset, GiB); err != nil {
			return nil, err
		} else if count == 0 {
			return ReadDescriptor(destination)
		}
	}
}
