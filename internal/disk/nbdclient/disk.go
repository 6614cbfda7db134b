// Package nbdclient reads and writes a disk that is striped over instances of "leasefs fence nbd-server".
//
// A connection is a session, which outlives its TCP links. After the loss or the silence of a link, the client
// resumes the session on a new one, and sends all unanswered requests again, however many there are. That is safe:
//
//   - A server admits a link only once no request of the export's previous link is running or can start.
//   - A write returns only with its reply, or with the end of the session. So nobody overwrites or reuses its blocks
//     while a copy of it can land.
//   - A server resumes only the export's latest session, and not after its node was switched off. So a process that
//     was fenced or replaced cannot write with the access of its successor.
//
// A session also outlives its server process; see restart.go. Only Reconnect replaces a session that has ended.
//
// Lock order: connection.mutex, then that of a rawio.Stream or of the straggler.Monitor.
package nbdclient

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/disk/straggler"
)

// StripeUnit is the number of consecutive bytes on one server. It is part of the disk's layout.
const StripeUnit = 256 << 10

var (
	// ErrWriteRejected means that a server has switched this node's writes off.
	ErrWriteRejected = errors.New("the server rejects this node's writes")
	// ErrConnectionLost means that a session has ended. The server may still execute its unanswered requests.
	ErrConnectionLost = errors.New("the connection is lost")
)

// FormatExportName returns the name under which a server exports stripe index of count. A client that
// lists the servers in another order, omits one, or knows no labels, therefore asks for a name that does not exist.
func FormatExportName(index, count int) string {
	if count == 1 {
		return ""
	}
	return fmt.Sprintf("labeled-stripe-%d-of-%d", index, count)
}

// Disk is the connections to all stripes. It is safe for concurrent use.
type Disk struct {
	addresses []string
	tlsConfig *tls.Config
	current   atomic.Pointer[stripeSet]
	monitor   *straggler.Monitor
}

// stripeSet is immutable once a Disk refers to it.
type stripeSet struct {
	stripes []*connection
	// stripeBytes is the size of the smallest stripe.
	stripeBytes int64
	// labelRow is the row of units that holds the labels, and has no offsets on the disk. It is 0 without labels.
	labelRow int64
	// labelErr describes a stripe that does not belong at its index.
	labelErr error
}

// Connect connects to the server of each stripe, in order, with mutual TLS.
func Connect(addresses []string, tlsConfig *tls.Config) (*Disk, error) {
	set, err := connectStripes(addresses, tlsConfig)
	if err != nil {
		return nil, err
	}
	d := &Disk{addresses: addresses, tlsConfig: tlsConfig, monitor: straggler.NewMonitor(len(addresses), StripeUnit)}
	d.current.Store(set)
	return d, nil
}

func connectStripes(addresses []string, tlsConfig *tls.Config) (*stripeSet, error) {
	set := &stripeSet{stripes: make([]*connection, len(addresses)), stripeBytes: math.MaxInt64}
	var group errgroup.Group
	for index, address := range addresses {
		group.Go(func() (err error) {
			if set.stripes[index], err = connect(address, FormatExportName(index, len(addresses)), tlsConfig); err != nil {
				return fmt.Errorf("connect to %q as stripe %d of %d: %w", address, index, len(addresses), err)
			}
			return nil
		})
	}
	err := group.Wait()
	if err == nil {
		for _, stripe := range set.stripes {
			set.stripeBytes = min(set.stripeBytes, stripe.export.size)
		}
		err = set.readLabels()
	}
	if err != nil {
		set.close()
		return nil, err
	}
	return set, nil
}

// Reconnect replaces all connections if one is lost, or its server has restarted. No write may run, and no other Reconnect, WriteLabels or Close.
// verify gets the new connections before any other caller, and must reject another disk.
func (d *Disk) Reconnect(verify func(candidate *Disk) error) error {
	if d.CheckConnections() == nil && !slices.ContainsFunc(d.current.Load().stripes, func(c *connection) bool { return c.hasServerRestarted.Load() }) {
		return nil
	}
	d.Close()
	candidate, err := Connect(d.addresses, d.tlsConfig)
	if err != nil {
		return err
	}
	if candidate.LacksLabels() {
		// Another process may put the labels into any row that was added, and this one would not skip it.
		set := candidate.current.Load()
		set.stripeBytes = min(set.stripeBytes, d.current.Load().stripeBytes)
	}
	if err := verify(candidate); err != nil {
		candidate.Close()
		return err
	}
	d.current.Store(candidate.current.Load())
	return nil
}

// Size returns the size in bytes that the disk had at the latest connect. Without labels, a striped disk keeps its first size.
func (d *Disk) Size() int64 { return d.current.Load().getSize() }

func (s *stripeSet) getSize() int64 {
	if len(s.stripes) == 1 {
		return s.stripeBytes
	}
	rowCount := s.countRows()
	if s.labelRow != 0 && s.labelRow < rowCount {
		rowCount--
	}
	return rowCount * s.getRowBytes()
}

func (s *stripeSet) countRows() int64 { return s.stripeBytes / StripeUnit }

func (s *stripeSet) getRowBytes() int64 { return StripeUnit * int64(len(s.stripes)) }

// CountStripes returns the number of servers.
func (d *Disk) CountStripes() int { return len(d.addresses) }

// GetMonitor returns the latencies of ReadAt and WriteAt for each stripe.
func (d *Disk) GetMonitor() *straggler.Monitor { return d.monitor }

// ListExports returns the description of each stripe's export, except for servers that give none.
func (d *Disk) ListExports() (exports []ExportDescription) {
	for _, stripe := range d.current.Load().stripes {
		if stripe.export.description.ServerID != "" {
			exports = append(exports, stripe.export.description)
		}
	}
	return exports
}

// ReadAt fills buffer from offset. A read past the end of the disk returns io.ErrUnexpectedEOF.
func (d *Disk) ReadAt(buffer []byte, offset int64) error {
	return d.current.Load().transfer(commandRead, buffer, offset, d.monitor)
}

// WriteAt durably writes buffer at offset. It fails if the session of any stripe has ended. After any error but
// ErrConnectionLost, no part of it is in flight.
func (d *Disk) WriteAt(buffer []byte, offset int64) error {
	if err := d.CheckConnections(); err != nil {
		return err
	}
	return d.current.Load().transfer(commandDurableWrite, buffer, offset, d.monitor)
}

func (s *stripeSet) transfer(command uint32, buffer []byte, offset int64, monitor *straggler.Monitor) (err error) {
	if offset < 0 || offset > s.getSize()-int64(len(buffer)) {
		return io.ErrUnexpectedEOF
	}
	requests, kind := make([]*request, 0, 8), straggler.Write
	if command == commandRead {
		kind = straggler.Read
	}
	for stripeCount := int64(len(s.stripes)); len(buffer) > 0; {
		unit, unitOffset := offset/StripeUnit, offset%StripeUnit
		row, length := unit/stripeCount, min(int64(len(buffer)), StripeUnit-unitOffset)
		if s.labelRow != 0 && row >= s.labelRow {
			row++
		}
		index := int(unit % stripeCount)
		requests = append(requests, s.stripes[index].sendMeasuredRequest(command, buffer[:length], row*StripeUnit+unitOffset, offset, monitor.StartRequest(index, kind)))
		buffer, offset = buffer[length:], offset+length
	}
	for _, r := range requests {
		if requestErr := r.waitForReply(); requestErr != nil && !errors.Is(err, ErrConnectionLost) {
			err = requestErr
		}
	}
	return err
}

// CheckConnections returns an error that wraps ErrConnectionLost if the session of any stripe has ended.
func (d *Disk) CheckConnections() error {
	for _, stripe := range d.current.Load().stripes {
		if err := stripe.getError(); err != nil {
			return err
		}
	}
	return nil
}

// CheckHealth is CheckConnections that also fails while a server does not reply.
func (d *Disk) CheckHealth() error {
	for _, stripe := range d.current.Load().stripes {
		if err := stripe.checkHealth(); err != nil {
			return err
		}
	}
	return nil
}

// Close fails the requests in flight. It is idempotent.
func (d *Disk) Close() { d.current.Load().close() }

func (s *stripeSet) close() {
	for _, stripe := range s.stripes {
		if stripe != nil {
			stripe.close(net.ErrClosed)
			_ = stripe.claim.Close() // It fails only if it is closed.
		}
	}
}
