package fence

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/wait"
)

// An exiting process keeps its locks and claims until its in-flight writes have returned.
const (
	processExitTimeout      = 10 * time.Second
	processExitPollInterval = 5 * time.Millisecond
)

// errDiskClaimed means that another open file description holds the requested lock or claim.
var errDiskClaimed = errors.New("another process on this host is using the disk")

func readBootID() (string, error) {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(bootID)), err
}

// readMACAddresses returns the permanent addresses of the network adapters in a sysfs directory.
func readMACAddresses(directory string) (addresses []string) {
	const permanent = "0" // NET_ADDR_PERM
	for _, adapter := range resolveLinks(directory + "/*") {
		if address := readAttribute(adapter + "/bonding_slave/perm_hwaddr"); address != "" {
			addresses = append(addresses, address)
		} else if resolveLinks(adapter+"/device") != nil && readAttribute(adapter+"/addr_assign_type") == permanent {
			addresses = append(addresses, readAttribute(adapter+"/address"))
		}
	}
	return addresses
}

func newByteLock(offset int64) *unix.Flock_t {
	return &unix.Flock_t{Type: unix.F_WRLCK, Start: offset, Len: 1}
}

// reopenWithLock returns a new open file description of device that holds a lock on the byte at
// offset. The kernel releases it after the description is closed and its last write has returned.
func reopenWithLock(device *disk.Device, offset int64) (*disk.Device, error) {
	ownDevice, err := device.Reopen()
	if err != nil {
		return nil, err
	}
	err = unix.FcntlFlock(uintptr(ownDevice.Descriptor()), unix.F_OFD_SETLK, newByteLock(offset))
	if errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EACCES) {
		err = errDiskClaimed
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("lock disk %q: %w", device.Path(), err), ownDevice.Close())
	}
	return ownDevice, nil
}

// reopenWithClaim is the equivalent of reopenWithLock for a block device. Unlike a lock, the claim
// also excludes processes that opened the device through another device node.
func reopenWithClaim(device *disk.Device) (*disk.Device, error) {
	ownDevice, err := device.ReopenExclusive()
	if errors.Is(err, unix.EBUSY) {
		return nil, fmt.Errorf("claim disk %q: %w", device.Path(), errDiskClaimed)
	}
	return ownDevice, err
}

// waitForClaim repeats claim while it fails with errDiskClaimed, for at most processExitTimeout.
func waitForClaim[Claim any](ctx context.Context, claim func() (Claim, error)) (claimed Claim, err error) {
	ctx, cancel := context.WithTimeout(ctx, processExitTimeout)
	defer cancel()
	err = retryWhileClaimed(ctx, func() (err error) {
		claimed, err = claim()
		return err
	})
	return claimed, err
}

// retryWhileClaimed repeats claim while it fails with errDiskClaimed, until ctx ends.
func retryWhileClaimed(ctx context.Context, claim func() error) error {
	for {
		if err := claim(); !errors.Is(err, errDiskClaimed) || wait.Sleep(ctx, processExitPollInterval) != nil {
			return err
		}
	}
}

func identifyHost() (hostname, bootID string, err error) {
	hostname, hostnameErr := os.Hostname()
	bootID, bootErr := readBootID()
	if err := errors.Join(hostnameErr, bootErr); err != nil {
		return "", "", fmt.Errorf("identify this host: %w", err)
	}
	return hostname, bootID, nil
}
