package nbd

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/disk/nbdclient"
)

const relayBufferBytes = nbdclient.StripeUnit + 4096

// relay connects an authenticated client to the nbdkit process that serves it. The server ends TLS itself, because
// it must know the client before it replaces the export's previous connection.
type relay struct {
	client      *tls.Conn
	clientFlags uint32
	// firstOption is what the server has read from a client without a session.
	firstOption []byte
	// local and childEnd are a socket pair.
	local    *net.UnixConn
	childEnd *os.File
}

func newRelay(client *tls.Conn, clientFlags uint32, firstOption []byte) (*relay, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	localEnd, childEnd := os.NewFile(uintptr(pair[0]), "relay"), os.NewFile(uintptr(pair[1]), "nbdkit")
	defer localEnd.Close()
	local, err := net.FileConn(localEnd)
	if err != nil {
		return nil, errors.Join(err, childEnd.Close())
	}
	return &relay{client, clientFlags, firstOption, local.(*net.UnixConn), childEnd}, nil //nolint:forcetypeassert // The domain is AF_UNIX.
}

// forward returns when the process that has childEnd, or the client, has ended. The caller must then close the client.
func (r *relay) forward() error {
	if err := errors.Join(r.childEnd.Close(), nbdclient.AnswerGreeting(r.local, r.clientFlags)); err != nil {
		return err
	}
	go func() {
		_ = copyStream(r.local, io.MultiReader(bytes.NewReader(r.firstOption), r.client)) // nbdkit exits at the end of its input, whatever the cause.
		_ = r.local.CloseWrite()
	}()
	return copyStream(r.client, r.local)
}

// copyStream hides the ReadFrom and WriteTo methods, which would replace its buffer with a small one.
func copyStream(destination io.Writer, source io.Reader) error {
	_, err := io.CopyBuffer(struct{ io.Writer }{destination}, struct{ io.Reader }{source}, make([]byte, relayBufferBytes))
	return err
}

// close may follow forward, which has closed childEnd.
func (r *relay) close() { _, _ = r.local.Close(), r.childEnd.Close() }
