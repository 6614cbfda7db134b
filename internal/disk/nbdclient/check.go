package nbdclient

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"

	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/certificates"
)

// CheckServers returns an error if Connect would fail for lack of a server, or for a certificate. It starts no session, so it may
// run beside the connections of another process.
func CheckServers(ctx context.Context, addresses []string, tlsConfig *tls.Config) error {
	// A server reports its refusal of this certificate only in its reply to a request.
	if err := certificates.Verify(tlsConfig.Certificates[0], tlsConfig.RootCAs, x509.ExtKeyUsageClientAuth); err != nil {
		return fmt.Errorf("verify this node's certificate: %w", err)
	}
	var group errgroup.Group
	for _, address := range addresses {
		group.Go(func() error {
			if err := checkServer(ctx, address, tlsConfig.Clone()); err != nil {
				return fmt.Errorf("connect to %q: %w", address, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func checkServer(ctx context.Context, address string, tlsConfig *tls.Config) error {
	socket, err := (&net.Dialer{Timeout: handshakeTimeout}).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	defer socket.Close()
	tlsConfig.ServerName, _, _ = net.SplitHostPort(address) // The dial has parsed it.
	_, err = startTLS(socket, tlsConfig)
	return err
}
