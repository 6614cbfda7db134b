package kv

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"

	"github.com/leasefs/leasefs/internal/kvproto/frame"
	"github.com/leasefs/leasefs/internal/kvproto/wire"
	"github.com/leasefs/leasefs/internal/rawio"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	connectTimeout   = 10 * time.Second
	flowWindowBytes  = 4 << 20
	maxResponseBytes = 256 << 20
	targetScheme     = "passthrough:///"
)

// grpcBackend sends every request to the leader. The stock balancer is not used because it keeps
// sending to a paused replica.
type grpcBackend struct {
	connections []*grpc.ClientConn
	// transports has the transport to the endpoint of each connection.
	transports   map[*grpc.ClientConn]*transport
	sendInterval sendInterval
	memberCount  atomic.Int64
	route        atomic.Pointer[route]
	lifetime     context.Context
	stop         context.CancelFunc
	// clusterID is set with the first route. isReplaced means that another cluster has taken its endpoints.
	clusterID  uint64
	isReplaced atomic.Bool
	// initialProbes has each endpoint's last probe with a cluster ID from before the first route.
	initialProbes map[*grpc.ClientConn]probe

	// searchMutex is a leaf.
	searchMutex sync.Mutex
	search      leaderSearch
	isSearching bool
}

// DialEndpoint returns a connection, established on first use, to one endpoint of config.
func DialEndpoint(config Config, endpoint string) (*grpc.ClientConn, error) {
	address, err := wire.ParseEndpoint(endpoint, config.TLS != nil)
	if err != nil {
		return nil, err
	}
	transport := insecure.NewCredentials()
	if config.TLS != nil {
		transport = credentials.NewTLS(config.TLS)
	}
	return grpc.NewClient(targetScheme+address,
		grpc.WithTransportCredentials(transport),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) { return rawio.Dial(ctx, address) }),
		grpc.WithDisableRetry(),
		grpc.WithStaticStreamWindowSize(flowWindowBytes),
		grpc.WithStaticConnWindowSize(flowWindowBytes),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxResponseBytes)),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: 5 * time.Second}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: electionPoll, Multiplier: 1.5, Jitter: 0.2, MaxDelay: 500 * time.Millisecond},
			MinConnectTimeout: 2 * time.Second,
		}),
	)
}

func dialStore(ctx context.Context, config Config) (*grpcBackend, error) {
	if len(config.Endpoints) == 0 {
		return nil, errors.New("no store endpoints are configured")
	}
	backend := &grpcBackend{transports: map[*grpc.ClientConn]*transport{}, initialProbes: map[*grpc.ClientConn]probe{}}
	backend.lifetime, backend.stop = context.WithCancel(context.Background())
	for _, endpoint := range config.Endpoints {
		connection, err := DialEndpoint(config, endpoint)
		if err != nil {
			backend.Close()
			return nil, err
		}
		backend.connections = append(backend.connections, connection)
		backend.transports[connection] = newTransport(getTargetAddress(connection), config.TLS, &backend.sendInterval)
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	deadline, _ := ctx.Deadline()
	var failure error
	for {
		err := backend.chooseRoute(ctx, connectTimeout/4)
		if err == nil {
			return backend, nil
		}
		if failure == nil || time.Now().Before(deadline) { // Probes that the deadline interrupts do not name the cause.
			failure = err
		}
		if errors.Is(err, errUnsupportedVersion) || wait.Sleep(ctx, electionPoll) != nil {
			backend.Close()
			return nil, fmt.Errorf("cannot reach the key store at %s: %w", strings.Join(config.Endpoints, ","), failure)
		}
	}
}

func (b *grpcBackend) Txn(ctx context.Context, request []byte, timeout time.Duration) ([]byte, error) {
	current := b.route.Load()
	response, leaderID, err := b.transports[current.connection].callTxn(ctx, request, timeout)
	if leaderID != 0 && leaderID != current.memberID {
		b.startSearch(hintSearchInterval)
	}
	return response, b.checkResponse(readClusterID(response), err)
}

func (b *grpcBackend) GrantLease(ctx context.Context, ttl time.Duration) (int64, error) {
	response, err := pb.NewLeaseClient(b.route.Load().connection).LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: int64(ttl.Seconds())})
	return response.GetID(), b.checkResponse(response.GetHeader().GetClusterId(), err)
}

func (b *grpcBackend) RenewLease(ctx context.Context, lease int64) error {
	connection, response := b.route.Load().connection, &pb.LeaseKeepAliveResponse{}
	isSent, err := b.transports[connection].tryCallLease(ctx, frame.KindLeaseRenewal, lease, response)
	if !isSent {
		response, err = renewWithGRPC(ctx, connection, lease)
	}
	return b.checkResponse(response.GetHeader().GetClusterId(), err)
}

func renewWithGRPC(ctx context.Context, connection *grpc.ClientConn, lease int64) (*pb.LeaseKeepAliveResponse, error) {
	stream, err := pb.NewLeaseClient(connection).LeaseKeepAlive(ctx)
	if err == nil {
		err = stream.Send(&pb.LeaseKeepAliveRequest{ID: lease})
	}
	if err != nil {
		return nil, err
	}
	return stream.Recv()
}

func (b *grpcBackend) RevokeLease(ctx context.Context, lease int64) error {
	response, err := pb.NewLeaseClient(b.route.Load().connection).LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: lease})
	if errors.Is(rpctypes.Error(err), rpctypes.ErrLeaseNotFound) {
		return nil
	}
	return b.checkResponse(response.GetHeader().GetClusterId(), err)
}

// WatchPuts continues on each new route, and may then repeat the events of the last revision.
func (b *grpcBackend) WatchPuts(ctx context.Context, start, end []byte, revision int64, report func(*mvccpb.KeyValue)) error {
	for {
		current := b.route.Load()
		err := current.watchPuts(ctx, b.clusterID, start, end, revision, func(pair *mvccpb.KeyValue) {
			revision = pair.GetModRevision()
			report(pair)
		})
		if status.Code(err) == codes.Unavailable {
			b.Reroute(ctx)
		}
		if ctx.Err() != nil || b.route.Load() == current {
			return err
		}
	}
}

func (current *route) watchPuts(ctx context.Context, clusterID uint64, start, end []byte, revision int64, report func(*mvccpb.KeyValue)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(current.superseded, cancel)()
	stream, err := pb.NewWatchClient(current.connection).Watch(ctx)
	if err != nil {
		return err
	}
	err = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{
		Key: start, RangeEnd: end, StartRevision: revision,
		Filters: []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_NODELETE},
	}}})
	if err != nil {
		return err
	}
	for {
		response, err := stream.Recv()
		if err == nil {
			err = checkClusterID(response.GetHeader().GetClusterId(), clusterID)
		}
		if err != nil {
			return err
		}
		if response.GetCanceled() {
			return fmt.Errorf("watch cancelled at compact revision %d: %s", response.GetCompactRevision(), response.GetCancelReason())
		}
		for _, event := range response.GetEvents() {
			report(event.GetKv())
		}
	}
}

func (b *grpcBackend) Close() {
	b.stop()
	for _, connection := range b.connections {
		_ = connection.Close()
		b.transports[connection].close()
	}
}
