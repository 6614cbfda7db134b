package nbdclient

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"syscall"
	"time"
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

// connect returns a connection to an export, and the export's size in bytes.
func connect(address, exportName string) (c *connection, size int64, err error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, 0, err
	}
	claim, err := claimAddress(resolved)
	if err != nil {
		return nil, 0, err
	}
	socket, err := net.DialTimeout("tcp", resolved.String(), handshakeTimeout)
	if err != nil {
		return nil, 0, errors.Join(err, claim.Close())
	}
	defer socket.Close() // A connection has its own descriptor.
	if size, err = negotiateExport(socket, exportName); err == nil {
		c, err = startConnection(socket.(*net.TCPConn), claim) //nolint:forcetypeassert // The network is TCP.
	}
	if err != nil {
		return nil, 0, errors.Join(err, claim.Close())
	}
	return c, size, nil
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

func negotiateExport(socket net.Conn, exportName string) (size int64, err error) {
	var greeting struct {
		Magic [len(greetingMagic)]byte
		Flags uint16
	}
	if err := errors.Join(socket.SetDeadline(time.Now().Add(handshakeTimeout)), binary.Read(socket, binary.BigEndian, &greeting)); err != nil {
		return 0, fmt.Errorf("read the NBD greeting: %w", err)
	}
	if string(greeting.Magic[:]) != greetingMagic || greeting.Flags&handshakeFlags != handshakeFlags {
		return 0, fmt.Errorf("the greeting is %q with flags %#x, expected a fixed newstyle NBD server", greeting.Magic, greeting.Flags)
	}
	option := append(binary.BigEndian.AppendUint32(nil, handshakeFlags), optionMagic...)
	option = binary.BigEndian.AppendUint32(option, optionExportName)
	option = binary.BigEndian.AppendUint32(option, uint32(len(exportName)))
	if _, err := socket.Write(append(option, exportName...)); err != nil {
		return 0, err
	}
	var export struct {
		Size  int64
		Flags uint16
	}
	if err := binary.Read(socket, binary.BigEndian, &export); err != nil {
		return 0, fmt.Errorf("the server did not open that stripe; compare its --stripe-index and --stripe-count: %w", err)
	}
	if export.Flags&flagSupportsFUA == 0 {
		return 0, errors.New("the server does not support durable (FUA) writes")
	}
	return export.Size, nil
}
