package localcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"strconv"

	"golang.org/x/sys/unix"
)

// Ports come from below Linux's ephemeral range, so that no outgoing connection takes the port of a daemon
// that is down.
const (
	firstPort = 10000
	lastPort  = 32767
)

// AddressAllocator hands out distinct free loopback addresses. The zero value is ready to use.
type AddressAllocator struct {
	reserved map[string]bool
}

func (a *AddressAllocator) reserve(address string) {
	if a.reserved == nil {
		a.reserved = map[string]bool{}
	}
	a.reserved[address] = true
}

// Allocate returns a host:port on which nothing listens.
func (a *AddressAllocator) Allocate() (string, error) {
	var err error
	for range 1000 {
		address := net.JoinHostPort("127.0.0.1", strconv.Itoa(firstPort+rand.IntN(lastPort-firstPort+1)))
		if a.reserved[address] {
			continue
		}
		if err = checkAddressFree(address); err == nil {
			a.reserve(address)
			return address, nil
		}
	}
	return "", fmt.Errorf("no free loopback port from %d to %d: %w", firstPort, lastPort, err)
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
