package watchdog

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/google/uuid"
	etcdtransport "go.etcd.io/etcd/client/pkg/v3/transport"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/markrequest"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/wait"
)

// Volume tells the child where it can request marks.
type Volume struct {
	Endpoints []string
	Name      string
	UUID      uuid.UUID
	TLS       TLSPaths
	// Grace is membership.Config.Grace.
	Grace time.Duration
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
	// mutex guards the other fields, and is held during the attempt to connect.
	mutex  sync.Mutex
	volume Volume
	// store is nil until then.
	store *membership.VacancyWatcher
}

// getStore takes the incarnation of the ended node.
func (m *marker) getStore(ctx context.Context, incarnation uint64) (*membership.VacancyWatcher, uuid.UUID, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.store == nil {
		client, err := m.volume.connect(ctx)
		if err != nil {
			return nil, uuid.Nil, err
		}
		m.store = &membership.VacancyWatcher{Client: client, Grace: m.volume.Grace, Now: wait.GetBootTime, Ended: incarnation}
	}
	return m.store, m.volume.UUID, nil
}

// noteFailure replaces a connection that a restore or a migration has made useless. Other marks may still use it, so it stays open.
func (m *marker) noteFailure(store *membership.VacancyWatcher, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if moved, isMoved := errors.AsType[*markrequest.MovedError](err); isMoved && m.store == store {
		m.store, m.volume.Endpoints, m.volume.Name = nil, moved.Endpoints, moved.Volume
	} else if errors.Is(err, kv.ErrStoreRolledBack) && m.store == store {
		m.store = nil
	}
}

// mark returns once no node can take the file for complete, however long the store is unavailable or full.
func (m *marker) mark(request markrequest.Request) {
	ctx := context.Background()
	for {
		store, volume, err := m.getStore(ctx, request.Writer)
		if err == nil {
			err = markrequest.Store(ctx, store.Client, volume, request)
		}
		if err == nil {
			err = markrequest.WaitUntilEffective(ctx, store.Client, request, store.CheckVacant)
		}
		if err == nil {
			slog.Warn("marked a file as incomplete, because its node has ended before its writer", "inode", request.Inode)
			return
		}
		m.noteFailure(store, err)
		slog.Warn("cannot mark a file yet; its writer waits", "inode", request.Inode, "error", err)
		_ = wait.Sleep(ctx, restartDelay) // The context does not end.
	}
}
