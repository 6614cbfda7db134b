// Package nbd exports a disk over NBD with a write switch for each node, and provides the fence agent
// that operates the switches.
//
// When a node is reported as off, none of its writes is running and later ones fail with EPERM. All
// nodes are off when the server starts, and a node that is still a member then switches itself on; see package nbdclient.
// The control API has three fixed operations. It and each export
// require mutual TLS, and accept any certificate of the server's authority.
package nbd

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/certificates"
	"github.com/leasefs/leasefs/internal/disk/nbdclient"
	"github.com/leasefs/leasefs/internal/disk/nbdserver"
)

const (
	requestReadTimeout = 10 * time.Second
	// serverIDHeader is the header of a control reply that has nbdclient.ExportDescription.ServerID.
	serverIDHeader = "Leasefs-Server-Id"
)

// ServerConfig configures Serve.
type ServerConfig struct {
	DiskPath string
	// CertificatePath is the argument of certificates.LoadMutualTLS.
	CertificatePath string
	// The file at DiskPath is stripe StripeIndex, counted from 0, of StripeCount.
	StripeIndex, StripeCount int
	// Control accepts the requests of fence agents.
	Control net.Listener
	// Exports has the NBD listener of each node, by node name.
	Exports map[string]*net.TCPListener
}

// Serve runs until ctx ends. The caller closes the listeners if it fails.
func Serve(ctx context.Context, config ServerConfig) error {
	if config.StripeIndex < 0 || config.StripeIndex >= config.StripeCount {
		return fmt.Errorf("the stripe index is %d, expected at least 0 and less than the stripe count %d", config.StripeIndex, config.StripeCount)
	}
	tlsConfig, err := certificates.LoadRenewableTLS(config.CertificatePath)
	if err != nil {
		return err
	}
	disk, err := os.OpenFile(config.DiskPath, os.O_RDWR, 0)
	if err != nil {
		return fmt.Errorf("open disk %q: %w", config.DiskPath, errors.Unwrap(err))
	}
	defer disk.Close()
	if err := unix.Flock(int(disk.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return fmt.Errorf("lock disk %q, which another NBD server may be exporting: %w", config.DiskPath, err)
	}
	handshakes, err := newHandshakeSet()
	if err != nil {
		return fmt.Errorf("get the descriptor limit: %w", err)
	}
	served := stripe{
		disk: nbdserver.NewDisk(disk), exportName: nbdclient.FormatExportName(config.StripeIndex, config.StripeCount), serverID: rand.Text(),
		tlsConfig: tlsConfig, handshakes: handshakes,
	}
	defer served.disk.Close()
	return serveExports(ctx, config, served)
}

// serveExports returns once no request is running, so the lock on the disk outlasts all writes.
func serveExports(ctx context.Context, config ServerConfig, served stripe) error {
	exports := map[string]*export{}
	for nodeName := range config.Exports {
		exports[nodeName] = newExport(nodeName, served)
	}
	server := &http.Server{Handler: newControlHandler(exports), ReadTimeout: requestReadTimeout, ConnState: served.handshakes.trackControlConnection}
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error { return server.Serve(tls.NewListener(config.Control, served.tlsConfig)) })
	context.AfterFunc(groupCtx, func() { _ = server.Close() })
	for nodeName, listener := range config.Exports {
		group.Go(func() error { return exports[nodeName].serveConnections(listener) })
		context.AfterFunc(groupCtx, func() { _ = listener.Close() })
	}
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

func newControlHandler(exports map[string]*export) http.Handler {
	mux := http.NewServeMux()
	handle := func(pattern string, operation func(e *export, request *http.Request) (exportState, error)) {
		mux.HandleFunc(pattern, func(response http.ResponseWriter, request *http.Request) {
			e, exists := exports[request.PathValue("node")]
			if !exists {
				http.Error(response, "the server has no export for this node", http.StatusNotFound)
				return
			}
			response.Header().Set(serverIDHeader, e.stripe.serverID)
			state, err := operation(e, request)
			if err != nil {
				http.Error(response, err.Error(), http.StatusConflict)
			} else if err := json.NewEncoder(response).Encode(state); err != nil {
				slog.Warn("cannot reply to a fence agent", "node", e.nodeName, "error", err)
			}
		})
	}
	handle("GET /nodes/{node}", func(e *export, _ *http.Request) (exportState, error) { return e.getState() })
	handle("POST /nodes/{node}/off", func(e *export, _ *http.Request) (exportState, error) { return e.disableWrites() })
	handle("POST /nodes/{node}/on/{generation}", func(e *export, request *http.Request) (exportState, error) {
		generation, err := strconv.ParseUint(request.PathValue("generation"), 10, 64)
		if err != nil {
			return exportState{}, err
		}
		return e.enableWrites(generation)
	})
	return mux
}
