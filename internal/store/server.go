package store

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/leasefs/leasefs/internal/kvproto/readers"
	"github.com/leasefs/leasefs/internal/kvproto/readlease"
	"github.com/leasefs/leasefs/internal/kvproto/wire"
	"github.com/leasefs/leasefs/internal/peeruser"
	"github.com/leasefs/leasefs/internal/rawio"
	"github.com/leasefs/leasefs/internal/store/replica"
	"github.com/leasefs/leasefs/internal/store/state"
)

const maxRequestBytes = 10 << 20

// Config describes one replica and its listeners.
type Config struct {
	replica.Config
	ListenClient, ListenPeer string
	// Version is that of leasefs.
	Version string
	// AllowInsecure permits listening beyond loopback without TLS.
	AllowInsecure bool
	// OwnerOnly admits only the processes of this user and of root on this host.
	OwnerOnly bool
	// MaxTxnRate, if not 0, delays write requests beyond this many per second.
	MaxTxnRate int
}

// Validate checks that the replica is in its own initial cluster.
func (config *Config) Validate() error {
	if _, found := config.InitialCluster[config.Name]; !found {
		return fmt.Errorf("--initial-cluster has no entry for --name %q", config.Name)
	}
	return nil
}

// server implements the gRPC services on one replica.
type server struct {
	pb.UnimplementedClusterServer
	pb.UnimplementedLeaseServer
	pb.UnimplementedMaintenanceServer
	pb.UnimplementedWatchServer

	config     Config
	replica    *replica.Replica
	limiter    *rate.Limiter
	leases     leaseDeadlines
	readLeases *readlease.Table
	leader     leaderConnection
	proposals  proposalQueue
	readers    readers.Table
	// trackingTerm is the last term that getTrackingTerm has returned.
	trackingTerm atomic.Uint64
}

// Serve runs a replica until ctx ends or a fatal error occurs. When ctx ends, a leader first transfers its role.
func Serve(ctx context.Context, config Config) error {
	if err := config.Validate(); err != nil {
		return err
	}
	lock, err := lockDirectory(config.State.Directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	if _, err := os.Lstat(filepath.Join(config.State.Directory, state.RestoreStagingName)); err == nil {
		return fmt.Errorf("the restore into data directory %q was interrupted: repeat leasefs store restore", config.State.Directory)
	} else if !errors.Is(err, os.ErrNotExist) {
		return err
	}
	for {
		err := serveReplica(ctx, config)
		if !errors.Is(err, replica.ErrLogRegressed) {
			return err
		}
		slog.Warn("restarting in recovery mode", "reason", err)
	}
}

// lockDirectory creates directory if needed and locks it until the result is closed.
func lockDirectory(directory string) (*os.File, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("data directory %q is in use by another process: %w", directory, err), file.Close())
	}
	return file, nil
}

func openListener(config Config, address string) (net.Listener, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, err
	}
	if !resolved.IP.IsLoopback() && config.ServerTLS == nil && !config.AllowInsecure {
		return nil, fmt.Errorf("listen address %q is not loopback: pass --tls-ca, --tls-cert and --tls-key, or --allow-insecure", address)
	}
	listener, err := net.ListenTCP("tcp", resolved)
	return rawListener{listener, config.OwnerOnly}, err
}

// rawListener accepts sockets whose system calls do not wake the Go runtime's monitor thread.
type rawListener struct {
	*net.TCPListener
	isOwnerOnly bool
}

func (listener rawListener) Accept() (net.Conn, error) {
	accept := (*net.TCPListener).AcceptTCP
	if listener.isOwnerOnly {
		accept = peeruser.Accept
	}
	socket, err := accept(listener.TCPListener)
	if err != nil {
		return nil, err
	}
	return rawio.WrapSocket(socket)
}

func serveReplica(ctx context.Context, config Config) error {
	clientListener, err := openListener(config, config.ListenClient)
	if err != nil {
		return err
	}
	defer clientListener.Close()
	peerListener, err := openListener(config, config.ListenPeer)
	if err != nil {
		return err
	}
	defer peerListener.Close()
	if config.ServerTLS != nil {
		clientTLS := config.ServerTLS.Clone()
		clientTLS.NextProtos = []string{"h2"}
		clientListener = tls.NewListener(clientListener, clientTLS)
	}
	stopRequested := ctx.Done()
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	member, err := replica.Open(ctx, config.Config)
	if err != nil {
		return err
	}
	current := &server{config: config, replica: member, readLeases: readlease.NewTable(), proposals: proposalQueue{replica: member}}
	if config.MaxTxnRate > 0 {
		current.limiter = rate.NewLimiter(rate.Limit(config.MaxTxnRate), config.MaxTxnRate/100+1)
	}
	activeServer.Store(current)
	rpcServer := newClientServer(ctx, current.newFrameServer())
	current.registerKVService(rpcServer)
	current.registerOverdueService(rpcServer)
	pb.RegisterClusterServer(rpcServer, current)
	pb.RegisterLeaseServer(rpcServer, current)
	pb.RegisterMaintenanceServer(rpcServer, current)
	pb.RegisterWatchServer(rpcServer, current)
	var workers sync.WaitGroup
	workers.Go(func() { rpcServer.serve(ctx, clientListener) })
	workers.Go(func() { current.expireLeases(ctx) })
	workers.Go(func() { current.pollOverdueLeases(ctx) })
	workers.Go(func() {
		current.handOverWhenNeeded(ctx, stopRequested)
		cancel()
	})
	err = member.Run(peerListener, func(socket net.Conn) { rpcServer.startConnection(ctx, socket) })
	cancel()
	workers.Wait()
	rpcServer.waitForHandlers()
	return errors.Join(err, current.leader.close())
}

func (current *server) buildHeader() *pb.ResponseHeader {
	replicaStatus := current.replica.GetStatus()
	return &pb.ResponseHeader{ClusterId: replicaStatus.ClusterID, MemberId: replicaStatus.ID, RaftTerm: replicaStatus.Term, Revision: current.replica.Engine.GetRevision()}
}

// checkRecovered fails while the local state may be older than one that this replica has served.
func (current *server) checkRecovered() error {
	return current.describeRecovery(current.replica.GetStatus())
}

func (current *server) describeRecovery(replicaStatus *replica.Status) error {
	if replicaStatus.Recovery == "" {
		return nil
	}
	return status.Errorf(codes.Unavailable, "leasefs store: replica %q%s%s", current.config.Name, wire.NotReadyText, replicaStatus.Recovery)
}
