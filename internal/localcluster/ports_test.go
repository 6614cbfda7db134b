package localcluster

import (
	"net"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// createAllocator limits the allocator to the ports of addresses, if there are any.
func createAllocator(t *testing.T, addresses ...string) *AddressAllocator {
	allocator, err := NewAddressAllocator()
	require.NoError(t, err)
	t.Cleanup(func() { _ = allocator.Close() })
	if len(addresses) > 0 {
		allocator.candidates = nil
		for _, address := range addresses {
			allocator.candidates = append(allocator.candidates, netip.MustParseAddrPort(address).Port())
		}
	}
	return allocator
}

func requireUnavailable(t *testing.T, address string) {
	t.Helper()
	_, err := createAllocator(t, address).Allocate()
	require.ErrorContains(t, err, "no free loopback port")
}

func TestConcurrentAllocatorsReturnDistinctAddresses(t *testing.T) {
	// Without reservations, 1000 random ports would have about 10 collisions.
	addresses := make([]string, 1000)
	var group errgroup.Group
	for batch := range slices.Chunk(addresses, 100) {
		allocator := createAllocator(t)
		group.Go(func() (err error) {
			for index := 0; index < len(batch) && err == nil; index++ {
				batch[index], err = allocator.Allocate()
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
	slices.Sort(addresses)
	require.Len(t, slices.Compact(addresses), 1000)
}

func TestBoundPortIsUnavailable(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	requireUnavailable(t, listener.Addr().String())
}

func TestInheritedReservationOutlivesTheAllocator(t *testing.T) {
	allocator := createAllocator(t)
	address, err := allocator.Allocate()
	require.NoError(t, err)
	child := exec.CommandContext(t.Context(), "sleep", "600")
	child.ExtraFiles = []*os.File{allocator.file}
	require.NoError(t, child.Start())
	t.Cleanup(func() { _ = child.Wait() })
	require.NoError(t, allocator.Close())
	requireUnavailable(t, address)
}

func TestReserveClusterCoversEveryAddress(t *testing.T) {
	original := createAllocator(t)
	addresses := make([]string, 4)
	for index := range addresses {
		var err error
		addresses[index], err = original.Allocate()
		require.NoError(t, err)
	}
	require.NoError(t, createAllocator(t).ReserveCluster(&State{
		Endpoints: addresses[:1],
		Replicas:  []Replica{{PeerAddress: addresses[1], Process: Process{MetricsAddress: addresses[2]}}},
		Nodes:     []Node{{Process: Process{MetricsAddress: addresses[3]}}, {}},
	}))
	require.NoError(t, original.Close())
	for _, address := range addresses {
		requireUnavailable(t, address)
	}
}

func TestCandidatePortsAvoidTheEphemeralRange(t *testing.T) {
	ports := listCandidatePorts(16384, 32767)
	require.Subset(t, ports, []uint16{firstPort, 16383, 32768, lastPort})
	require.False(t, slices.ContainsFunc(ports, func(port uint16) bool { return port >= 16384 && port <= 32767 }))
	require.Len(t, listCandidatePorts(1024, 65000), lastPort-firstPort+1, "too few ports lie outside this range")
}
