package membership_test

import (
	"syscall"
	"testing"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/knownbug"
)

// diskWithBadBlock fails each read that includes the block at its offset. All other blocks have zeros.
type diskWithBadBlock struct{ offset int64 }

func (d diskWithBadBlock) ReadAt(buffer []byte, offset int64) error {
	if offset <= d.offset && d.offset < offset+int64(len(buffer)) {
		return syscall.ENODATA
	}
	clear(buffer)
	return nil
}

func TestOneUnreadableStampDoesNotFailTheOthers(t *testing.T) {
	_, err := membership.ReadStamp(t.Context(), diskWithBadBlock{meta.StampOffset + disk.BlockSize}, meta.Volume{})
	knownbug.ExpectViolation(t, "E324", "no data available", err)
}
