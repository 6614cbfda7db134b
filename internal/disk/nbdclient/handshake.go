package nbdclient

import (
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"
	"time"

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
}

func connect(address, exportName string, config *tls.Config) (c *connection, err error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, err
	}
	claim, err := claimAddress(resolved)
	if err != nil {
		return nil, err
	}
	socket, err := net.DialTimeout("tcp", resolved.String(), handshakeTimeout)
	if err != nil {
		return nil, errors.Join(err, claim.Close())
	}
	defer socket.Close() // A connection has its own descriptor.
	config = config.Clone()
	config.ServerName, _, _ = net.SplitHostPort(address)                                   // ResolveTCPAddr has parsed it.
	if c, err = openExport(socket.(*net.TCPConn), exportName, config, claim); err != nil { //nolint:forcetypeassert // The network is TCP.
		return nil, errors.Join(err, claim.Close())
	}
	return c, nil
}

func openExport(socket *net.TCPConn, exportName string, config *tls.Config, claim io.Closer) (*connection, error) {
	wrapped, err := rawio.WrapSocket(socket)
	if err != nil {
		return nil, err
	}
	session, err := startTLS(wrapped, config)
	if err != nil {
		return nil, err
	}
	export, err := negotiateExport(session, exportName)
	if err != nil {
		return nil, err
	}
	return startConnection(session, claim, export)
}

// claimAddress binds an abstract socket name, so that a second process on this host, such as fsck, cannot
// replace the connection of a mount.
func claimAddress(address *net.TCPAddr) (net.PacketConn, error) {
	claim, err := net.ListenPacket("unixgram", fmt.Sprintf("@leasefs-nbd-%x", sha256.Sum256([]byte(address.String()))))
	if errors.Is(err, syscall.EADDRINUSE) {
		return nil, errors.New("this host is already connected to that port, and each process needs its own export")
	}
	return claim, err
}

func sendOption(socket io.Writer, option uint32, data []byte) error {
	message := binary.BigEndian.AppendUint32([]byte(optionMagic), option)
	_, err := socket.Write(append(binary.BigEndian.AppendUint32(message, uint32(len(data))), data...))
	return err
}

func negotiateExport(socket net.Conn, exportName string) (info exportInfo, err error) {
	if info.description, err = requestDescription(socket, exportName); err != nil {
		return info, fmt.Errorf("request the export's description, which the server withholds from an unknown certificate and while another process uses that export: %w", err)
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
