package fence

import (
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"
)

// WriterDetector is a Method that detects a Writer without its Identity.
type WriterDetector interface {
	// HasOtherWriter reports whether a Writer that is not in known still has the disk open, or an NBD server exports it.
	HasOtherWriter(known []Identity) (bool, error)
}

func (m *fileMethod) HasOtherWriter(known []Identity) (bool, error) {
	var tokens []int64
	for _, identity := range known {
		if target, err := decodeIdentity[fileTarget](MethodFile, identity); err == nil {
			tokens = append(tokens, target.Token)
		}
	}
	var gaps []unix.Flock_t
	start := int64(0)
	for _, token := range slices.Sorted(slices.Values(tokens)) {
		if token > start {
			gaps = append(gaps, unix.Flock_t{Type: unix.F_WRLCK, Start: start, Len: token - start})
		}
		start = token + 1
	}
	for _, lock := range append(gaps, unix.Flock_t{Type: unix.F_WRLCK, Start: start}) {
		if err := unix.FcntlFlock(uintptr(m.device.Descriptor()), unix.F_OFD_GETLK, &lock); err != nil {
			return false, fmt.Errorf("test the locks of disk %q: %w", m.device.Path(), err)
		} else if lock.Type != unix.F_UNLCK {
			return true, nil
		}
	}
	return m.isDiskExported()
}

// isDiskExported tests the flock of an NBD server, whose clients write without a byte lock.
func (m *fileMethod) isDiskExported() (bool, error) {
	err := unix.Flock(m.device.Descriptor(), unix.LOCK_SH|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return true, nil
	} else if err != nil {
		return false, fmt.Errorf("test the flock of disk %q: %w", m.device.Path(), err)
	}
	return false, unix.Flock(m.device.Descriptor(), unix.LOCK_UN)
}
