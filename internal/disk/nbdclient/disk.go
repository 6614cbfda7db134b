// Package nbdclient reads and writes a disk that is striped over instances of "leasefs fence nbd-server".
//
// A lost connection is never established again. A server ends a node's previous connection when the next
// one arrives, so a process that was replaced cannot write with the access of its successor.
//
// Lock order: connection.mutex is a leaf.
package nbdclient

import (
	"errors"
	"fmt"
	"io"
	"net"
	"slices"

	"golang.org/x/sync/errgroup"
)

// StripeUnit is the number of consecutive bytes on one server. It is part of the disk's layout.
const StripeUnit = 256 << 10

var (
	// ErrWriteRejected means that a server has switched this node's writes off.
	ErrWriteRejected = errors.New("the server rejects this node's writes")
	// ErrConnectionLost means that a request has no reply. The server may still execute it.
	ErrConnectionLost = errors.New("the connection is lost until this process is restarted")
)

// FormatExportName returns the name under which a server exports stripe index of count. A client that
// lists the servers in another order, or omits one, therefore asks for a name that does not exist.
func FormatExportName(index, count int) string {
	if count == 1 {
		return ""
	}
	return fmt.Sprintf("stripe-%d-of-%d", index, count)
}

// Disk is the connections to all stripes. It is safe for concurrent use.
type Disk struct {
	stripes []*connection
	size    int64
}

// Connect connects to the server of each stripe, in order.
func Connect(addresses []string) (*Disk, error) {
	d := &Disk{stripes: make([]*connection, len(addresses))}
	sizes := make([]int64, len(addresses))
	var group errgroup.Group
	for index, address := range addresses {
		group.Go(func() (err error) {
			if d.stripes[index], sizes[index], err = connect(address, FormatExportName(index, len(addresses))); err != nil {
				return fmt.Errorf("connect to %q as stripe %d of %d: %w", address, index, len(addresses), err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		d.Close()
		return nil, err
	}
	if d.size = slices.Min(sizes); len(sizes) > 1 {
		d.size = d.size / StripeUnit * StripeUnit * int64(len(sizes))
	}
	return d, nil
}

// Size returns the size in bytes that the disk had at Connect.
func (d *Disk) Size() int64 { return d.size }

// ReadAt fills buffer from offset. A read past the end of the disk returns io.ErrUnexpectedEOF.
func (d *Disk) ReadAt(buffer []byte, offset int64) error {
	return d.transfer(commandRead, buffer, offset)
}

// WriteAt durably writes buffer at offset. After any error but ErrConnectionLost, no part of it is in flight.
func (d *Disk) WriteAt(buffer []byte, offset int64) error {
	return d.transfer(commandDurableWrite, buffer, offset)
}

func (d *Disk) transfer(command uint32, buffer []byte, offset int64) (err error) {
	if offset < 0 || offset > d.size-int64(len(buffer)) {
		return io.ErrUnexpectedEOF
	}
	requests := make([]*request, 0, 8)
	for stripeCount := int64(len(d.stripes)); len(buffer) > 0; {
		unit, unitOffset := offset/StripeUnit, offset%StripeUnit
		length := min(int64(len(buffer)), StripeUnit-unitOffset)
		requests = append(requests, d.stripes[unit%stripeCount].sendRequest(command, buffer[:length], unit/stripeCount*StripeUnit+unitOffset))
		buffer, offset = buffer[length:], offset+length
	}
	for _, r := range requests {
		if requestErr := r.waitForReply(); requestErr != nil && !errors.Is(err, ErrConnectionLost) {
			err = requestErr
		}
	}
	return err
}

// CheckConnections returns an error that wraps ErrConnectionLost if any stripe is disconnected.
func (d *Disk) CheckConnections() error {
	for _, stripe := range d.stripes {
		if err := stripe.getError(); err != nil {
			return err
		}
	}
	return nil
}

// Close fails the requests in flight. It is idempotent.
func (d *Disk) Close() {
	for _, stripe := range d.stripes {
		if stripe != nil {
			stripe.stream.Close(net.ErrClosed)
			_ = stripe.claim.Close() // It fails only if it is closed.
		}
	}
}
