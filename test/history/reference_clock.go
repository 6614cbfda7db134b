package history

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"net"
	"sync"
	"time"
)

const (
	probeInterval = 50 * time.Millisecond
	dialTimeout   = 5 * time.Second
	// driftDivisor allows the rates of two clocks to differ by 500 ppm.
	driftDivisor = 2000
)

// ServeClock appends its monotonic time to each 8-byte datagram and sends it back, until
// connection is closed.
func ServeClock(connection net.PacketConn) error {
	request := make([]byte, 8)
	for {
		_, sender, err := connection.ReadFrom(request)
		if err != nil {
			return err
		}
		// A lost reply only leaves the sender's bounds wider.
		_, _ = connection.WriteTo(binary.BigEndian.AppendUint64(request, uint64(readMonotonicTime())), sender)
	}
}

// referenceClock bounds the time of a server, which read its clock between the sending of a probe
// and the arrival of the reply. Between replies the bounds widen by the allowed drift, so they
// also hold across a partition.
type referenceClock struct {
	mutex sync.Mutex
	// The server's time minus the local time was in [lowOffset, highOffset] at local time updatedAt.
	lowOffset, highOffset, updatedAt int64
}

// DialClock returns the Clock of the ServeClock at address, and keeps probing it until ctx ends.
// Its records need no stated uncertainty.
func DialClock(ctx context.Context, address string) (Clock, error) {
	connection, err := net.Dial("udp", address)
	if err != nil {
		return nil, err
	}
	clock := &referenceClock{lowOffset: math.MinInt64 / 2, highOffset: math.MaxInt64 / 2}
	for deadline := time.Now().Add(dialTimeout); ; time.Sleep(probeInterval) {
		if err = clock.probe(connection); err == nil {
			break
		} else if time.Now().After(deadline) {
			_ = connection.Close()
			return nil, fmt.Errorf("no reply from the clock at %s within %v: %w", address, dialTimeout, err)
		}
	}
	go func() {
		defer connection.Close()
		for ; ctx.Err() == nil; time.Sleep(probeInterval) {
			_ = clock.probe(connection) // The bounds stay valid without it.
		}
	}()
	return clock.readBounds, nil
}

// probe sends one request and narrows the bounds. It skips late replies to earlier requests.
func (c *referenceClock) probe(connection net.Conn) error {
	sentAt := readMonotonicTime()
	if err := connection.SetDeadline(time.Now().Add(time.Second)); err != nil {
		return err
	}
	if _, err := connection.Write(binary.BigEndian.AppendUint64(nil, uint64(sentAt))); err != nil {
		return err
	}
	reply := make([]byte, 16)
	for int64(binary.BigEndian.Uint64(reply)) != sentAt {
		if count, err := connection.Read(reply); err != nil {
			return err
		} else if count != len(reply) {
			return fmt.Errorf("the reply has %d bytes, expected %d", count, len(reply))
		}
	}
	serverTime := int64(binary.BigEndian.Uint64(reply[8:]))

	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := readMonotonicTime()
	drift := (now - c.updatedAt) / driftDivisor
	c.lowOffset = max(c.lowOffset-drift, serverTime-now)
	c.highOffset = min(c.highOffset+drift, serverTime-sentAt+(now-sentAt)/driftDivisor)
	c.updatedAt = now
	return nil
}

func (c *referenceClock) readBounds() (earliest, latest int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := readMonotonicTime()
	drift := (now - c.updatedAt) / driftDivisor
	return now + c.lowOffset - drift, now + c.highOffset + drift
}
