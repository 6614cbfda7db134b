package fencing

import (
	"bytes"
	"io"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/disk/nbdclient"
	"github.com/leasefs/leasefs/internal/monitoring"
	"github.com/leasefs/leasefs/test/faults/proxy"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// scratchOffset is in the free space of a new volume.
const scratchOffset = stripeBytes / 2

// exportProxy is the network between a client and one export.
type exportProxy struct {
	// admission delays new links.
	admission proxy.Gate

	mutex sync.Mutex
	links []*proxiedLink
}

// proxiedLink is a TCP connection whose server does not learn of the client's close, as in a partition.
type proxiedLink struct {
	client   net.Conn
	requests proxy.Gate
	// receivedBytes counts the bytes from the client, and isDrained is set once the server has got them all or has closed.
	receivedBytes atomic.Int64
	isDrained     atomic.Bool
}

// insertProxy changes the address of the export of nodeName on the first server, which must not restart afterwards.
func (v *nbdVolume) insertProxy(nodeName string) *exportProxy {
	listener, err := net.Listen("tcp", harness.AllocateAddress(v.t))
	require.NoError(v.t, err)
	v.t.Cleanup(func() { _ = listener.Close() })
	p, target := new(exportProxy), v.servers[0].exportAddresses[nodeName]
	v.servers[0].exportAddresses[nodeName] = listener.Addr().String()
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go p.forwardLink(v.t, client, target)
		}
	}()
	return p
}

func (p *exportProxy) forwardLink(t *testing.T, client net.Conn, target string) {
	defer client.Close()
	if p.admission.Wait(t.Context()) != nil {
		return
	}
	server, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	defer server.Close()
	link := &proxiedLink{client: client}
	p.mutex.Lock()
	p.links = append(p.links, link)
	p.mutex.Unlock()
	go func() {
		_, _ = io.Copy(client, server)
		_ = client.Close()
	}()
	for buffer := make([]byte, 1<<20); err == nil; {
		var length int
		length, err = client.Read(buffer)
		if link.receivedBytes.Add(int64(length)); link.requests.Wait(t.Context()) != nil {
			return
		}
		_, _ = server.Write(buffer[:length])
	}
	link.isDrained.Store(true)
	<-t.Context().Done()
}

func (p *exportProxy) getLastLink() (link *proxiedLink, linkCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.links[len(p.links)-1], len(p.links)
}

func fillBlocks(value byte, length int) []byte {
	buffer := disk.AllocateAligned(length)
	copy(buffer, bytes.Repeat([]byte{value}, length))
	return buffer
}

// startHeldWrite returns once link has withheld a write of ones from the server.
func startHeldWrite(t *testing.T, device *disk.Device, link *proxiedLink) (write *errgroup.Group, deliver func()) {
	write, deliver = new(errgroup.Group), link.requests.Block()
	previousBytes := link.receivedBytes.Load()
	write.Go(func() error { return device.WriteAt(fillBlocks(1, disk.BlockSize), scratchOffset) })
	harness.WaitUntil(t, "the proxy holds the write", func() bool { return link.receivedBytes.Load() > previousBytes+disk.BlockSize })
	return write, deliver
}

// requireScratchBlockAfterDelivery requires that the held write of link does not change the block from expected.
func requireScratchBlockAfterDelivery(t *testing.T, v *nbdVolume, link *proxiedLink, deliver func(), expected byte) {
	deliver()
	harness.WaitUntil(t, "the proxy has delivered the write", link.isDrained.Load)
	time.Sleep(200 * time.Millisecond)
	actual := disk.AllocateAligned(disk.BlockSize)
	require.NoError(t, openDisk(t, v.servers[0].diskPath).ReadAt(actual, scratchOffset))
	testfs.RequireBytes(t, fillBlocks(expected, disk.BlockSize), actual, "the block of the held write")
}

func TestWriteOfAnAbandonedLinkDoesNotLandAfterALaterWrite(t *testing.T) {
	t.Parallel()
	volume := createNBDSite(t).createVolume("volume", 1)
	network := volume.insertProxy("admin")
	device := openDisk(t, volume.getDiskURL("admin"))
	abandoned, _ := network.getLastLink()
	write, deliver := startHeldWrite(t, device, abandoned)
	require.NoError(t, abandoned.client.Close())
	require.NoError(t, write.Wait())
	require.NoError(t, device.WriteAt(fillBlocks(2, disk.BlockSize), scratchOffset))
	requireScratchBlockAfterDelivery(t, volume, abandoned, deliver, 2)
}

func TestConcurrentRequestsSurviveLostLinks(t *testing.T) {
	t.Parallel()
	const writerCount, length, minLinkCount = 16, nbdclient.StripeUnit + disk.BlockSize, 8
	volume := createNBDSite(t).createVolume("volume", 2)
	network := volume.insertProxy("admin")
	device := openDisk(t, volume.getDiskURL("admin"))
	var isDone atomic.Bool
	go func() {
		for !isDone.Load() && t.Context().Err() == nil {
			time.Sleep(400 * time.Millisecond)
			link, linkCount := network.getLastLink()
			if isDone.Store(linkCount >= minLinkCount); !isDone.Load() {
				_ = link.client.Close()
			}
		}
	}()
	testfs.RunConcurrently(t, writerCount, func(writer int) error {
		offset, actual := int64(scratchOffset+writer*length), disk.AllocateAligned(length)
		for value := byte(writer); !isDone.Load(); value++ {
			expected := fillBlocks(value, length)
			if err := device.WriteAt(expected, offset); err != nil {
				return err
			} else if err := device.ReadAt(actual, offset); err != nil {
				return err
			} else if !bytes.Equal(expected, actual) {
				t.Errorf("writer %d has read other bytes than its last write of %d", writer, value)
			}
		}
		return nil
	})
}

func TestFencedOrReplacedSessionIsNotResumed(t *testing.T) {
	t.Parallel()
	for name, expectedReason := range map[string]string{"fenced": "was switched off", "replaced": "has replaced the session"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			volume := createNBDSite(t).createVolume("volume", 1)
			directURL, network := volume.getDiskURL("admin"), volume.insertProxy("admin")
			device := openDisk(t, volume.getDiskURL("admin"))
			abandoned, _ := network.getLastLink()
			write, deliver := startHeldWrite(t, device, abandoned)
			admit := network.admission.Block()
			require.NoError(t, abandoned.client.Close())
			require.Zero(t, volume.runAgent("off", "admin"))
			var expected byte
			if name == "replaced" {
				successor := openDisk(t, directURL)
				require.Zero(t, volume.runAgent("on", "admin"))
				expected = 2
				require.NoError(t, successor.WriteAt(fillBlocks(expected, disk.BlockSize), scratchOffset))
				defer func() { require.NoError(t, successor.CheckConnections()) }()
			}
			admit()
			err := write.Wait()
			require.ErrorIs(t, err, nbdclient.ErrConnectionLost)
			require.ErrorContains(t, err, expectedReason)
			requireScratchBlockAfterDelivery(t, volume, abandoned, deliver, expected)
		})
	}
}

func TestMountOutlastsASilentLink(t *testing.T) {
	t.Parallel()
	volume := createNBDSite(t).createVolume("volume", 1)
	network, metricsAddress := volume.insertProxy("a"), harness.AllocateAddress(t)
	node, other := volume.startNode("a", "--metrics-listen", metricsAddress), volume.startNode("b")
	isHealthy := func() bool {
		_, err := monitoring.Fetch(t.Context(), metricsAddress, "/health")
		return err == nil
	}
	testfs.WriteFile(t, other.mount+"/input", "input")
	output := testfs.OpenFile(t, node.mount+"/output", os.O_CREATE|os.O_WRONLY)
	testfs.WriteAt(t, output, 0, "output")
	require.True(t, isHealthy())

	silent, _ := network.getLastLink()
	silent.requests.Block()
	start := time.Now()
	var calls errgroup.Group
	calls.Go(output.Sync)
	calls.Go(func() error {
		_, err := os.ReadFile(node.mount + "/input")
		return err
	})
	harness.WaitUntil(t, "the node reports the silence", func() bool { return !isHealthy() })
	require.Less(t, time.Since(start), 9*time.Second)
	require.NoError(t, calls.Wait())
	require.Less(t, time.Since(start), 20*time.Second)
	require.NoError(t, output.Close())
	requireContent(t, other.mount+"/output", "output")
	requireContent(t, node.mount+"/input", "input")
	harness.WaitUntil(t, "the node is healthy", isHealthy)
	require.Equal(t, 1, strings.Count(node.ReadLog(), "joined the volume"))
}
