package disk

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/disk/nbdclient"
)

var (
	// ErrReservationConflict means that the disk rejected a write because of a persistent reservation.
	ErrReservationConflict = errors.New("the disk has a persistent reservation and this host is not registered")
	// ErrWriteUnsettled means that the kernel may have given up on a write without the disk's reply, so that it can still land.
	ErrWriteUnsettled = errors.New("the disk has not confirmed the failure")
)

// isUnsettled reports whether a write with the error err may lack a reply. The block layer's other errors come from the disk.
func (d *Device) isUnsettled(err error) bool {
	return d.isBlockDevice && (errors.Is(err, unix.EIO) || errors.Is(err, unix.ETIMEDOUT) || errors.Is(err, unix.ENOLINK))
}

func (d *Device) describeWriteError(err error, length int, offset int64) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, unix.EBADE):
		err = fmt.Errorf("%w: %w", ErrReservationConflict, err)
	case d.isUnsettled(err):
		err = fmt.Errorf("%w: %w", ErrWriteUnsettled, err)
	}
	return fmt.Errorf("disk write of %d bytes at offset %d: %w", length, offset, err)
}

// CheckWritable rewrites the first block of each stripe with its content. No node may have the volume mounted.
func (d *Device) CheckWritable() error {
	block := AllocateAligned(BlockSize)
	for stripe := range d.CountStripes() {
		offset := stripe * nbdclient.StripeUnit
		if d.ReadAt(block, offset) != nil {
			clear(block) // A write can repair an unreadable block.
		}
		if err := d.WriteAt(block, offset); err != nil {
			return err
		}
	}
	return nil
}
