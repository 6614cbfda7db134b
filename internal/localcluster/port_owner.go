package localcluster

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"
)

// A copy of a cluster's directory has the original's ports, and the same IDs in its store and on its disk. So the
// daemons of a cluster hold one more lock than their reservations, which tells a directory that is down that the other one runs.
const (
	// runningLockBase plus the port of the first endpoint is the offset of that lock.
	runningLockBase = lastPort + 1
	// releaseTimeout covers the children of daemons that have just exited.
	releaseTimeout = 3 * time.Second
)

// claimPorts marks the cluster as running. Unless it is, that fails if another cluster with its ports runs.
func (a *AddressAllocator) claimPorts(ctx context.Context, directory string, state *State) error {
	lock, err := getRunningLock(state, unix.F_RDLCK)
	if err == nil {
		err = unix.FcntlFlock(a.file.Fd(), unix.F_OFD_SETLK, &lock)
	}
	if err != nil {
		return fmt.Errorf("claim the ports of the cluster: %w", err)
	}
	return a.checkPortOwner(ctx, directory)
}

// CheckPortOwner returns an error if the endpoints of the cluster in directory lead to the store of another local cluster.
func CheckPortOwner(ctx context.Context, directory string) error {
	addresses, err := NewAddressAllocator()
	if err != nil {
		return err
	}
	defer addresses.Close()
	return addresses.checkPortOwner(ctx, directory)
}

func (a *AddressAllocator) checkPortOwner(ctx context.Context, directory string) error {
	ctx, cancel := context.WithTimeoutCause(ctx, releaseTimeout,
		fmt.Errorf("the cluster in %q is down, and another one with its ports runs, such as its copy or original; stop that cluster first", directory))
	defer cancel()
	return pollUntil(ctx, func() (bool, error) {
		state, err := ReadState(directory)
		if err != nil || state.IsRunning() {
			return true, err
		}
		lock, err := getRunningLock(state, unix.F_WRLCK)
		if err == nil {
			err = unix.FcntlFlock(a.file.Fd(), unix.F_OFD_GETLK, &lock)
		}
		return lock.Type == unix.F_UNLCK, err
	})
}

func getRunningLock(state *State, lockType int16) (unix.Flock_t, error) {
	endpoint, err := netip.ParseAddrPort(state.Endpoints[0])
	return unix.Flock_t{Type: lockType, Start: runningLockBase + int64(endpoint.Port()), Len: 1}, err
}

// checkReplicaAddresses returns an error if a program has bound a port of a replica that does not run. The probe of that
// replica would take the program's answer for its own.
func checkReplicaAddresses(state *State) (failures error) {
	for index, replica := range state.Replicas {
		for _, address := range []string{state.Endpoints[index], replica.PeerAddress} {
			if replica.IsAlive() {
				continue
			}
			if err := checkAddressFree(address); err != nil {
				failures = errors.Join(failures, fmt.Errorf("%s cannot listen on %s: bind: %w", replica.Name, address, err))
			}
		}
	}
	return failures
}
