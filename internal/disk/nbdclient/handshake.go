package nbdclient

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/google/uuid"

	"github.com/leasefs/leasefs/internal/rawio"
)

// The fixed newstyle negotiation of the NBD protocol.
const (
	greetingMagic    = "NBDMAGIC" + optionMagic
	optionMagic      = "IHAVEOPT"
	handshakeFlags   = 3 // NBD_FLAG_FIXED_NEWSTYLE and NBD_FLAG_NO_ZEROES
	optionExportName = 1
	flagSupportsFUA  = 1 << 3

	handshakeTimeout = 30 * time.Second
)

// exportInfo is the result of a negotiation.
type exportInfo struct {
	size        int64
	description ExportDescription
	// isProvisional means that the server has restarted, and has not yet switched the export.
	isProvisional bool
}

// connect starts a session.
func connect(address, exportName string, config *tls.Config) (*connection, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, err
	}
	claim, err := claimAddress(resolved)
	if err != nil {
		return nil, err
	}
	c := &connection{
		address: resolved.String(), exportName: exportName, tlsConfig: config.Clone(), claim: claim, session: SessionRequest{ID: uuid.New()},
		pending: map[uint64]*request{}, replyTimeoutTicks: minReplyTimeoutTicks,
	}
	c.tlsConfig.ServerName, _, _ = net.SplitHostPort(address) // ResolveTCPAddr has parsed it.
	var stream *rawio.Stream
	if stream, c.export, err = c.dialExport(handshakeTimeout); err != nil {
		return nil, errors.Join(err, claim.Close())
	}
	c.lifetime, c.end = context.WithCancel(context.Background())
	if !c.startLink(stream, c.export) {
		go c.resumeSession(ErrConnectionLost)
	}
	go c.enforceDeadlines()
	return c, nil
}

// dialExport returns a stream of the session that is ready for requests.
func (c *connection) dialExport(dialTimeout time.Duration) (stream *rawio.Stream, export exportInfo, err error) {
	socket, err := net.DialTimeout("tcp", c.address, dialTimeout)
	if err != nil {
		return nil, export, err
	}
	defer socket.Close()                                    // A stream has its own descriptor.
	wrapped, err := rawio.WrapSocket(socket.(*net.TCPConn)) //nolint:forcetypeassert // The network is TCP.
	if err != nil {
		return nil, export, err
	}
	server, err := startTLS(wrapped, c.tlsConfig)
	if err != nil {
		return nil, export, err
	}
	isProvisional, err := requestSession(server, c.session)
	if err != nil {
		return nil, export, err
	}
	if export, err = negotiateExport(server, c.exportName); err != nil {
		return nil, export, err
	}
	if export.isProvisional = isProvisional; isProvisional {
		c.hasServerRestarted.Store(true)
		if err := c.checkIdentity(server, export); err != nil {
			return nil, export, err
		}
	}
	stream, err = rawio.NewStream(server, inputBufferBytes)
	return stream, export, err
}

func sendOption(socket io.Writer, option uint32, data []byte) error {
	message := binary.BigEndian.AppendUint32([]byte(optionMagic), option)
	_, err := socket.Write(append(binary.BigEndian.AppendUint32(message, uint32(len(data))), data...))
	return err
}

func negotiateExport(socket net.Conn, exportName string) (info exportInfo, err error) {
	if info.description, err = requestDescription(socket, exportName); err != nil {
		return info, fmt.Errorf("request the export's description: %w", err)
	}
	if err := sendOption(socket, optionExportName, []byte(exportName)); err != nil {
		return info, err
	}
	var export struct {
		Size  int64
		Flags uint16
	}
	if err := binary.Read(socket, binary.BigEndian, &export); err != nil {
		return info, fmt.Errorf("the server did not open that stripe; compare its version, --stripe-index and --stripe-count: %w", err)
	}
	if export.Flags&flagSupportsFUA == 0 {
		return info, errors.New("the server does not support durable (FUA) writes")
	}
	info.size = export.Size
	return info, nil
}
