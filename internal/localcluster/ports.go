package localcluster

import (
	"bufio"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	ephemeralRangePath = "/proc/sys/net/ipv4/ip_local_port_range"
	firstPort          = 10000
	lastPort           = 65535
	// minimumPortCount suffices for the largest cluster several times.
	minimumPortCount = 4096
)

// AddressAllocator hands out free loopback addresses, and keeps them free while no daemon listens on them:
// before its start, and while it is down.
//
// The ports lie outside the ephemeral range, so the kernel gives them to no socket. Other allocators are
// excluded by reservations: a shared lock on the byte of ephemeralRangePath whose offset is the port. That
// file is readable by every user, and exists once for each network namespace, like the ports. Allocate locks
// a port before it tests for other holders, so of two concurrent allocators at most one gets it. The locks
// belong to the open file description, and end when this allocator and all processes that have inherited its
// descriptor have closed it.
type AddressAllocator struct {
	file *os.File

	mutex sync.Mutex
	// candidates holds the ports that this allocator has neither reserved nor tried, in ascending order.
	candidates []uint16
}

// NewAddressAllocator returns an allocator without reservations.
func NewAddressAllocator() (*AddressAllocator, error) {
	file, err := os.Open(ephemeralRangePath)
	if err != nil {
		return nil, err
	}
	var firstEphemeral, lastEphemeral int
	// The file yields its content only to a single read at offset 0.
	if _, err := fmt.Fscan(bufio.NewReader(file), &firstEphemeral, &lastEphemeral); err != nil {
		return nil, errors.Join(fmt.Errorf("parse %s: %w", ephemeralRangePath, err), file.Close())
	}
	return &AddressAllocator{file: file, candidates: listCandidatePorts(firstEphemeral, lastEphemeral)}, nil
}

// listCandidatePorts includes the ephemeral range only if that leaves too few other ports.
func listCandidatePorts(firstEphemeral, lastEphemeral int) []uint16 {
	var all, outside []uint16
	for port := firstPort; port <= lastPort; port++ {
		all = append(all, uint16(port))
		if port < firstEphemeral || port > lastEphemeral {
			outside = append(outside, uint16(port))
		}
	}
	if len(outside) < minimumPortCount {
		return all
	}
	return outside
}

// Close ends the reservations, unless a running daemon has inherited them.
func (a *AddressAllocator) Close() error { return a.file.Close() }

// Allocate reserves and returns a host:port that nobody has reserved or bound.
func (a *AddressAllocator) Allocate() (string, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for len(a.candidates) > 0 {
		index := rand.IntN(len(a.candidates))
		port := a.candidates[index]
		a.candidates = slices.Delete(a.candidates, index, index+1)
		if _, err := a.applyLock(unix.F_OFD_SETLK, unix.F_RDLCK, port); err != nil {
			return "", err
		}
		conflictType, err := a.applyLock(unix.F_OFD_GETLK, unix.F_WRLCK, port)
		if err != nil {
			return "", err
		}
		address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), port).String()
		if conflictType == unix.F_UNLCK && checkAddressFree(address) == nil {
			return address, nil
		}
		if _, err := a.applyLock(unix.F_OFD_SETLK, unix.F_UNLCK, port); err != nil {
			return "", err
		}
	}
	return "", fmt.Errorf("no free loopback port from %d to %d", firstPort, lastPort)
}

// ReserveCluster keeps every allocator from returning an address of the cluster.
func (a *AddressAllocator) ReserveCluster(state *State) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, address := range state.listAddresses() {
		parsed, err := netip.ParseAddrPort(address)
		if err != nil {
			return fmt.Errorf("address %q in %s: %w", address, stateFileName, err)
		}
		if _, err := a.applyLock(unix.F_OFD_SETLK, unix.F_RDLCK, parsed.Port()); err != nil {
			return err
		}
		if index, found := slices.BinarySearch(a.candidates, parsed.Port()); found {
			a.candidates = slices.Delete(a.candidates, index, index+1)
		}
	}
	return nil
}

// applyLock returns the lock type that fcntl leaves in its argument.
func (a *AddressAllocator) applyLock(command int, lockType int16, port uint16) (int16, error) {
	lock := unix.Flock_t{Type: lockType, Start: int64(port), Len: 1}
	if err := unix.FcntlFlock(a.file.Fd(), command, &lock); err != nil {
		return 0, fmt.Errorf("reserve port %d with a lock on %s: %w", port, ephemeralRangePath, err)
	}
	return lock.Type, nil
}

// checkAddressFree binds address without listening. A listener would stay open in any child that is forked
// at that moment, until its exec, and block the daemon's own.
func checkAddressFree(address string) error {
	parsed, err := netip.ParseAddrPort(address)
	if err != nil {
		return err
	}
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	if err := unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1); err != nil {
		return err
	}
	return unix.Bind(socket, &unix.SockaddrInet4{Addr: parsed.Addr().As4(), Port: int(parsed.Port())})
}
