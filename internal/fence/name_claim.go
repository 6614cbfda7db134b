package fence

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// claimDirectory is shared by all processes of a host, and is emptied at each boot.
const claimDirectory = "/run/lock"

// The bytes of a claim file. Each volume also has one, from firstVolumeOffset on.
const (
	// attachOffset is locked exclusively during an Attach, and by each process that its agent leaves behind.
	attachOffset = iota
	// writersOffset is locked shared by each Writer, and exclusively during the action "on".
	writersOffset
	firstVolumeOffset
)

// claimFile is an open file description of the lock file that stands for one name at one fence device. That switch can
// cover several disks and volumes, so a lock on the disk does not exclude all of its users.
type claimFile struct{ *os.File }

func openClaimFile(target agentTarget) (claimFile, error) {
	return openLockFile(target.NodeName, fmt.Sprintf("%q %q %q", target.Agent, target.OptionsDigest, target.NodeName))
}

func openLockFile(nodeName, key string) (claimFile, error) {
	digest := sha256.Sum256([]byte(key))
	file, err := os.OpenFile(fmt.Sprintf("%s/leasefs-fence-%.16x", claimDirectory, digest), os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return claimFile{}, fmt.Errorf("open the lock file of node name %q: %w", nodeName, err)
	}
	return claimFile{file}, nil
}

// setLock converts a lock atomically. It returns errDiskClaimed for a conflict.
func (f claimFile) setLock(lockType int16, offset int64) error {
	err := unix.FcntlFlock(f.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: lockType, Start: offset, Len: 1})
	if errors.Is(err, unix.EAGAIN) {
		return errDiskClaimed
	}
	return err
}

// waitForLock takes an exclusive lock, which it waits for until ctx ends.
func (f claimFile) waitForLock(ctx context.Context, offset int64) error {
	return retryWhileClaimed(ctx, func() error { return f.setLock(unix.F_WRLCK, offset) })
}
