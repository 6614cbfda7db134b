package rawio

import (
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/eventloop"
)

// deferringReceiver defers acknowledgements after an input whose last byte is odd.
type deferringReceiver struct {
	stream *Stream
	input  chan []byte
	closed chan error
}

func (r *deferringReceiver) Receive(input []byte) (int, error) {
	r.stream.SetAckDeferral(input[len(input)-1]%2 == 1)
	r.input <- append([]byte(nil), input...)
	return len(input), nil
}

func (r *deferringReceiver) HandleClose(cause error) { r.closed <- cause }

func startDeferringReceiver(t *testing.T) (r *deferringReceiver, peer *net.TCPConn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	defer dialed.Close()
	peer, err = listener.AcceptTCP()
	require.NoError(t, err)
	t.Cleanup(func() { _ = peer.Close() })
	socket, err := WrapSocket(dialed)
	require.NoError(t, err)
	r = &deferringReceiver{input: make(chan []byte, 1024), closed: make(chan error, 1)}
	r.stream, err = NewStream(socket, 256)
	require.NoError(t, err)
	r.stream.Start(eventloop.Main, r)
	t.Cleanup(func() { r.stream.Close(net.ErrClosed) })
	return r, peer
}

func (r *deferringReceiver) requireDelivery(t *testing.T, peer net.Conn, message []byte) {
	_, err := peer.Write(message)
	require.NoError(t, err)
	var received []byte
	for len(received) < len(message) {
		select {
		case input := <-r.input:
			received = append(received, input...)
		case <-time.After(time.Minute):
			require.FailNow(t, "the stream has not delivered its input", "%d of %d bytes", len(received), len(message))
		}
	}
	require.Equal(t, message, received)
}

func TestDeferralDeliversEachByteOnce(t *testing.T) {
	r, peer := startDeferringReceiver(t)
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		message := make([]byte, []int{1, 1, 2, 255, 256, 257, 5000}[random.IntN(7)])
		for index := range message {
			message[index] = byte(random.Uint32())
		}
		r.requireDelivery(t, peer, message)
	}
	require.Empty(t, r.input)
}

func TestKeptByteIsNoEventAndHidesNoClose(t *testing.T) {
	for _, isReset := range []bool{false, true} {
		r, peer := startDeferringReceiver(t)
		r.requireDelivery(t, peer, []byte{1})
		r.requireDelivery(t, peer, []byte{3})
		descriptor := r.stream.descriptor.number
		byteCount, err := unix.IoctlGetInt(descriptor, unix.SIOCINQ)
		require.NoError(t, err)
		require.Equal(t, 1, byteCount)
		eventCount, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0)
		require.NoError(t, err)
		require.Zero(t, eventCount)
		expected := io.EOF
		if isReset {
			expected = unix.ECONNRESET
			require.NoError(t, peer.SetLinger(0))
		}
		require.NoError(t, peer.Close())
		require.ErrorIs(t, <-r.closed, expected)
		require.Empty(t, r.input)
	}
}

func TestDeferredAcknowledgementsGoWithTheOutput(t *testing.T) {
	const roundCount = 400
	countAcknowledgements := func(lastByte byte) uint32 {
		r, peer := startDeferringReceiver(t)
		for range roundCount {
			r.requireDelivery(t, peer, []byte{0, lastByte})
			r.requireDelivery(t, peer, []byte{0, 0, lastByte})
			r.stream.Queue([]byte{0}, nil)
			r.stream.Flush()
			_, err := peer.Read(make([]byte, 1))
			require.NoError(t, err)
		}
		info, err := unix.GetsockoptTCPInfo(r.stream.descriptor.number, unix.IPPROTO_TCP, unix.TCP_INFO)
		require.NoError(t, err)
		return info.Segs_out - info.Data_segs_out
	}
	t.Logf("%d acknowledgements without deferral", countAcknowledgements(0))
	require.Less(t, countAcknowledgements(1), uint32(roundCount/2))
}
