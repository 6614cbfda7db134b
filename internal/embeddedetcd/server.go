// Package embeddedetcd runs one member of a stock etcd cluster with the settings that leasefs needs.
package embeddedetcd

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"

	"github.com/leasefs/leasefs/internal/monitoring"
)

// shutdownTimeout bounds a graceful shutdown, which otherwise waits several seconds for a leadership
// transfer when all members stop together. Exiting earlier loses nothing: the log is already synced.
const shutdownTimeout = time.Second

// Config describes one member. Addresses are host:port.
type Config struct {
	Name          string
	DataDirectory string
	ClientAddress string
	PeerAddress   string
	// InitialCluster lists every member as name=address.
	InitialCluster   []string
	QuotaBytes       int64
	MaxTxnOperations uint
	// Join starts a member that was added to a running cluster.
	Join bool
	// OwnerOnly admits only the processes of this user and of root, in place of TLS.
	OwnerOnly bool
	// TLS, unless empty, is required of both clients and peers.
	TLS        transport.TLSInfo
	Monitoring monitoring.Config
}

// Run serves until ctx ends or the member fails. The process must exit when Run returns.
func Run(ctx context.Context, config Config) error {
	start, listenerFailures := embed.StartEtcd, make(chan error, 2)
	if config.OwnerOnly {
		start = func(etcd *embed.Config) (*embed.Etcd, error) { return startOwnerOnly(etcd, listenerFailures) }
	}
	server, err := start(buildEtcdConfig(config))
	if err != nil {
		return fmt.Errorf("start etcd member %q: %w", config.Name, err)
	}
	config.Monitoring.IncludeEtcdMetrics = true
	stopMonitoring, err := monitoring.Start(config.Monitoring, func() error {
		if server.Server.Leader() == 0 {
			return errors.New("no leader")
		}
		return nil
	})
	if err != nil {
		return err
	}
	defer stopMonitoring()

	select {
	case err := <-server.Err():
		return err
	case err := <-listenerFailures:
		return err
	case <-server.Server.StopNotify():
		return fmt.Errorf("etcd member %q stopped", config.Name)
	case <-ctx.Done():
	}
	closed := make(chan struct{})
	go func() {
		server.Close()
		close(closed)
	}()
	select {
	case <-closed:
	case <-time.After(shutdownTimeout):
	}
	return nil
}

func buildEtcdConfig(config Config) *embed.Config {
	etcd := embed.NewConfig()
	scheme := "http"
	if !config.TLS.Empty() {
		scheme = "https"
		etcd.ClientTLSInfo = config.TLS
		etcd.PeerTLSInfo = config.TLS
	}
	etcd.Name = config.Name
	etcd.Dir = config.DataDirectory
	etcd.ListenClientUrls = []url.URL{{Scheme: scheme, Host: config.ClientAddress}}
	etcd.AdvertiseClientUrls = etcd.ListenClientUrls
	etcd.ListenPeerUrls = []url.URL{{Scheme: scheme, Host: config.PeerAddress}}
	for _, member := range config.InitialCluster {
		if address, ok := strings.CutPrefix(member, config.Name+"="); ok {
			etcd.AdvertisePeerUrls = []url.URL{{Scheme: scheme, Host: address}}
		}
	}
	etcd.InitialCluster = strings.ReplaceAll(strings.Join(config.InitialCluster, ","), "=", "="+scheme+"://")
	if config.Join {
		etcd.ClusterState = embed.ClusterStateFlagExisting
	}

	// An election must end well within the 2 s for which a node's caches are valid.
	etcd.TickMs = 50
	etcd.ElectionMs = 500
	// The file system never reads a past revision, so history serves only watches that reconnect.
	etcd.AutoCompactionMode = embed.CompactorModePeriodic
	etcd.AutoCompactionRetention = "1m"
	etcd.QuotaBackendBytes = config.QuotaBytes
	etcd.MaxTxnOps = config.MaxTxnOperations
	etcd.MaxRequestBytes = 10 << 20
	etcd.EnableGRPCGateway = false
	etcd.LogLevel = "warn"
	etcd.WarningApplyDuration = time.Second
	etcd.WarningUnaryRequestDuration = time.Second
	return etcd
}
