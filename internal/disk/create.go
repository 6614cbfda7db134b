package disk

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	zeroFillLength      = 8 << 20
	zeroFillConcurrency = 4
)

// CreateFile durably creates a disk file of size bytes with mode 0600. It fails if path exists, and
// removes the file on any other error. With preallocate it writes zeros to the whole file, so that
// later writes need no extent conversion in the host file system; otherwise the file is sparse.
func CreateFile(path string, size int64, preallocate bool) error {
	if size <= 0 || size%BlockSize != 0 {
		return fmt.Errorf("disk size %d is not a positive multiple of %d", size, BlockSize)
	}
	file, err := os.OpenFile(filepath.Clean(path), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return fmt.Errorf("create disk file %q: %w", path, errors.Unwrap(err))
	}
	if err := errors.Join(initializeFile(file, size, preallocate), file.Close()); err != nil {
		return errors.Join(fmt.Errorf("create disk file %q of %d bytes: %w", path, size, err), os.Remove(path))
	}
	return nil
}

func initializeFile(file *os.File, size int64, preallocate bool) error {
	if err := file.Truncate(size); err != nil {
		return err
	}
	if preallocate {
		// Reserving the space first reports ENOSPC before any time is spent on writing.
		if err := unix.Fallocate(int(file.Fd()), 0, 0, size); err != nil {
			return fmt.Errorf("reserve space: %w", err)
		}
		if err := fillWithZeros(file.Name(), size); err != nil {
			return err
		}
	}
	directory, err := os.Open(filepath.Dir(file.Name()))
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), directory.Sync(), directory.Close())
}

func fillWithZeros(path string, size int64) error {
	device, err := Open(path)
	if err != nil {
		return err
	}
	zeros := AllocateAligned(zeroFillLength)
	var group errgroup.Group
	for worker := range int64(zeroFillConcurrency) {
		group.Go(func() error {
			for offset := worker * zeroFillLength; offset < size; offset += zeroFillConcurrency * zeroFillLength {
				if err := device.WriteAt(zeros[:min(zeroFillLength, size-offset)], offset); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return errors.Join(group.Wait(), device.Close())
}
