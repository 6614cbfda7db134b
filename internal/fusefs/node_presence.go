package fusefs

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"log/slog"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// After a lazy unmount, several nodes of one mount point can run. Each holds a read lock on one byte of lockRecordDirectory
// until it exits. The offset has a hash of the mount point above presenceDeviceBits, and the device number in them.

const presenceDeviceBits = 32

type nodePresence struct {
	// directory is nil if the lock has failed.
	directory   *os.File
	startOffset int64
}

// announcePresence only logs a failure, because a node also serves without lockRecordDirectory.
func announcePresence(mountPoint string, device uint64) nodePresence {
	hash := sha256.Sum256([]byte(mountPoint))
	startOffset := int64(binary.BigEndian.Uint32(hash[:])>>2) << presenceDeviceBits
	directory, err := os.Open(lockRecordDirectory)
	if err == nil {
		lock := unix.Flock_t{Type: unix.F_RDLCK, Start: startOffset + int64(uint32(device)), Len: 1}
		if err = unix.FcntlFlock(directory.Fd(), unix.F_OFD_SETLK, &lock); err == nil {
			return nodePresence{directory, startOffset}
		}
		_ = directory.Close() // It is read-only.
	}
	slog.Warn("cannot detect other nodes of this mount point", "directory", lockRecordDirectory, "error", err)
	return nodePresence{}
}

// listOtherNodes returns the lock offset of each other running node of the mount point.
func (p nodePresence) listOtherNodes() ([]int64, error) {
	if p.directory == nil {
		return nil, nil
	}
	return p.listLockOffsets(p.startOffset, p.startOffset+1<<presenceDeviceBits)
}

// containsDevice reports whether one of offsets, a result of listOtherNodes, belongs to the node of device.
func containsDevice(offsets []int64, device uint64) bool {
	return slices.ContainsFunc(offsets, func(offset int64) bool { return uint32(offset) == uint32(device) })
}

// listLockOffsets searches both sides of each lock in [start, end), because F_OFD_GETLK returns any one of them.
func (p nodePresence) listLockOffsets(start, end int64) ([]int64, error) {
	if start >= end {
		return nil, nil
	}
	lock := unix.Flock_t{Type: unix.F_WRLCK, Start: start, Len: end - start}
	if err := unix.FcntlFlock(p.directory.Fd(), unix.F_OFD_GETLK, &lock); err != nil {
		return nil, fmt.Errorf("query the locks of %s: %w", lockRecordDirectory, err)
	} else if lock.Type == unix.F_UNLCK || lock.Len != 1 { // A longer lock belongs to another program.
		return nil, nil
	}
	lower, err := p.listLockOffsets(start, lock.Start)
	if err != nil {
		return nil, err
	}
	upper, err := p.listLockOffsets(lock.Start+1, end)
	return append(append(lower, lock.Start), upper...), err
}
