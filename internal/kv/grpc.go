package kv

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"time"

	"github.com/coreos/go-semver/semver"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	"github.com/leasefs/leasefs/internal/rawio"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	connectTimeout   = 10 * time.Second
	statusTimeout    = 300 * time.Millisecond
	electionPoll     = 50 * time.Millisecond
	flowWindowBytes  = 4 << 20
	maxResponseBytes = 256 << 20
)

// Earlier etcd versions can answer a linearizable read with stale data after a pause.
var minimumVersion = semver.Version{Major: 3, Minor: 6, Patch: 9}

var errUnsupportedVersion = errors.New("unsupported store version")

// route is the endpoint that requests go to, chosen in a Raft term.
type route struct {
	connection *grpc.ClientConn
	term       uint64
	// superseded ends when the route is replaced, and with it the watches on the route.
	superseded context.Context
	supersede  context.CancelFunc
}

// grpcBackend sends every request to the leader. The stock balancer is not used because it keeps
// sending to a paused replica.
type grpcBackend struct {
	connections []*grpc.ClientConn
	// transports has the transport to the endpoint of each connection.
	transports map[*grpc.ClientConn]*transport
	route      atomic.Pointer[route]
	rerouting  wait.Mutex
}

// DialEndpoint returns a connection, established on first use, to one endpoint of config.
func DialEndpoint(config Config, endpoint string) (*grpc.ClientConn, error) {
	transport := insecure.NewCredentials()
	if config.TLS != nil {
		transport = credentials.NewTLS(config.TLS)
	} else if strings.HasPrefix(endpoint, "https://") {
		return nil, fmt.Errorf("store endpoint %q needs TLS, but no certificates are configured", endpoint)
	}
	return grpc.NewClient("passthrough:///"+getAddress(endpoint),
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

func getAddress(endpoint string) string {
	return strings.TrimPrefix(strings.TrimPrefix(endpoint, "https://"), "http://")
}

func dialStore(ctx context.Context, config Config) (*grpcBackend, error) {
	if len(config.Endpoints) == 0 {
		return nil, errors.New("no store endpoints are configured")
	}
	backend := &grpcBackend{transports: map[*grpc.ClientConn]*transport{}}
	for _, endpoint := range config.Endpoints {
		connection, err := DialEndpoint(config, endpoint)
		if err != nil {
			backend.Close()
			return nil, err
		}
		backend.connections = append(backend.connections, connection)
		backend.transports[connection] = newTransport(getAddress(endpoint), config.TLS)
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	for {
		err := backend.chooseRoute(ctx, connectTimeout/4)
		if err == nil {
			return backend, nil
		}
		if errors.Is(err, errUnsupportedVersion) || wait.Sleep(ctx, electionPoll) != nil {
			backend.Close()
			return nil, fmt.Errorf("cannot reach the key store at %s: %w", strings.Join(config.Endpoints, ","), err)
		}
	}
}

type probe struct {
	connection *grpc.ClientConn
	status     *pb.StatusResponse
	err        error
}

func probeEndpoint(ctx context.Context, connection *grpc.ClientConn) probe {
	status, err := pb.NewMaintenanceClient(connection).Status(ctx, &pb.StatusRequest{})
	if err == nil {
		if version, parseErr := semver.NewVersion(status.GetVersion()); parseErr != nil || version.LessThan(minimumVersion) {
			err = fmt.Errorf("%w: the store has version %q, but %s or later is required", errUnsupportedVersion, status.GetVersion(), minimumVersion)
		} else if status.GetLeader() == 0 {
			err = errors.New("the replica knows no leader, so the store has no quorum")
		}
	}
	return probe{connection, status, err}
}

// chooseRoute routes to the leader of the highest term that a majority of endpoints reports, or
// else to a follower in that term, which forwards requests.
func (b *grpcBackend) chooseRoute(ctx context.Context, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	probes := make(chan probe, len(b.connections))
	for _, connection := range b.connections {
		go func() { probes <- probeEndpoint(ctx, connection) }()
	}
	var best probe
	var failures []error
	for index := range b.connections {
		answer := <-probes
		if answer.err != nil {
			failures = append(failures, answer.err)
			continue
		}
		b.transports[answer.connection].chooseProtocol(answer.status.GetVersion())
		term, bestTerm := answer.status.GetRaftTerm(), best.status.GetRaftTerm()
		if best.status == nil || term > bestTerm || (term == bestTerm && isLeader(answer.status)) {
			best = answer
		}
		if answerCount := index + 1 - len(failures); isLeader(best.status) && 2*answerCount > len(b.connections) {
			break
		}
	}
	if err := errors.Join(failures...); best.status == nil || errors.Is(err, errUnsupportedVersion) {
		return err
	}
	if previous := b.route.Load(); previous == nil || previous.connection != best.connection || previous.term != best.status.GetRaftTerm() {
		next := &route{connection: best.connection, term: best.status.GetRaftTerm()}
		next.superseded, next.supersede = context.WithCancel(context.Background())
		b.route.Store(next)
		if previous != nil {
			previous.supersede()
		}
	}
	return nil
}

func isLeader(status *pb.StatusResponse) bool {
	return status.GetLeader() == status.GetHeader().GetMemberId()
}

func (b *grpcBackend) Reroute(ctx context.Context) {
	failed := b.route.Load()
	if b.rerouting.Lock(ctx) != nil {
		return
	}
	defer b.rerouting.Unlock()
	if b.route.Load() == failed && b.chooseRoute(ctx, statusTimeout) != nil {
		_ = wait.Sleep(ctx, electionPoll)
	}
}

func (b *grpcBackend) Txn(ctx context.Context, request []byte, timeout time.Duration) ([]byte, error) {
	return b.transports[b.route.Load().connection].callTxn(ctx, request, timeout)
}

func (b *grpcBackend) NoteTerm(term uint64) {
	if current := b.route.Load(); term > current.term && b.rerouting.TryLock() {
		go func() {
			defer b.rerouting.Unlock()
			_ = b.chooseRoute(current.superseded, statusTimeout)
		}()
	}
}

func (b *grpcBackend) GrantLease(ctx context.Context, ttl time.Duration) (int64, error) {
	response, err := pb.NewLeaseClient(b.route.Load().connection).LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: int64(ttl.Seconds())})
	return response.GetID(), err
}

func (b *grpcBackend) RenewLease(ctx context.Context, lease int64) error {
	stream, err := pb.NewLeaseClient(b.route.Load().connection).LeaseKeepAlive(ctx)
	if err == nil {
		err = stream.Send(&pb.LeaseKeepAliveRequest{ID: lease})
	}
	if err == nil {
		_, err = stream.Recv()
	}
	return err
}

func (b *grpcBackend) RevokeLease(ctx context.Context, lease int64) error {
	_, err := pb.NewLeaseClient(b.route.Load().connection).LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: lease})
	if errors.Is(rpctypes.Error(err), rpctypes.ErrLeaseNotFound) {
		return nil
	}
	return err
}

func (b *grpcBackend) WatchPuts(ctx context.Context, start, end []byte, revision int64, report func(*mvccpb.KeyValue)) error {
	current := b.route.Load()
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
	for _, connection := range b.connections {
		_ = connection.Close()
		b.transports[connection].close()
	}
}
