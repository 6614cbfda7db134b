package watchdog

import (
	"context"
	"log/slog"
	"sync"

	"github.com/google/uuid"
	etcdtransport "go.etcd.io/etcd/client/pkg/v3/transport"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/markrequest"
	"github.com/leasefs/leasefs/internal/wait"
)

// Volume tells the child where it can request marks.
type Volume struct {
	Endpoints []string
	Name      string
	UUID      uuid.UUID
	TLS       TLSPaths
}

// TLSPaths has the absolute paths of the files for mutual TLS with the store. The zero value selects plaintext.
type TLSPaths struct{ Authority, Certificate, Key string }

func (v Volume) connect(ctx context.Context) (_ *kv.Client, err error) {
	config := kv.Config{Endpoints: v.Endpoints, Volume: v.Name}
	if v.TLS != (TLSPaths{}) {
		info := etcdtransport.TLSInfo{TrustedCAFile: v.TLS.Authority, CertFile: v.TLS.Certificate, KeyFile: v.TLS.Key}
		if config.TLS, err = info.ClientConfig(); err != nil {
			return nil, err
		}
	}
	return kv.Connect(ctx, config)
}

// marker marks files for the child. It connects to the store at its first use.
type marker struct {
	volume Volume
	// mutex guards client, and is held during the attempt to connect.
	mutex  sync.Mutex
	client *kv.Client
}

func (m *marker) getClient(ctx context.Context) (_ *kv.Client, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.client == nil {
		m.client, err = m.volume.connect(ctx)
	}
	return m.client, err
}

// mark returns once no node can take the file for complete, however long the store is unavailable or full.
func (m *marker) mark(request markrequest.Request) {
	ctx := context.Background()
	for {
		client, err := m.getClient(ctx)
		if err == nil {
			err = markrequest.Store(ctx, client, m.volume.UUID, request)
		}
		if err == nil {
			err = markrequest.WaitUntilEffective(ctx, client, request)
		}
		if err == nil {
			slog.Warn("marked a file as incomplete, because its node has ended before its writer", "inode", request.Inode)
			return
		}
		slog.Warn("cannot mark a file yet; its writer waits", "inode", request.Inode, "error", err)
		_ = wait.Sleep(ctx, restartDelay) // The context does not end.
	}
}
