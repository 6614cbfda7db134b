package store

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"math"
	"net"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/leasefs/leasefs/internal/kvproto/wire"
	"github.com/leasefs/leasefs/internal/store/peer"
)

// flowControlWindow is fixed, which also turns off gRPC's bandwidth-estimation pings.
const flowControlWindow = 16 << 20

// Dial returns a connection to the client address of a replica. tlsConfig may be nil.
func Dial(address string, tlsConfig *tls.Config) (*grpc.ClientConn, error) {
	transport := insecure.NewCredentials()
	if tlsConfig != nil {
		transport = credentials.NewTLS(tlsConfig)
	}
	return newClient(address, grpc.WithTransportCredentials(transport))
}

// dialPeerAddress is Dial for the peer address of a replica.
func dialPeerAddress(ownName, address string, tlsConfig *tls.Config) (*grpc.ClientConn, error) {
	// Package peer adds TLS.
	return newClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := peer.Dial(ctx, address, tlsConfig, peer.Hello{Purpose: peer.PurposeRequests, Name: ownName})
		if err != nil {
			return nil, err
		}
		return connection.DetachStream()
	}))
}

func newClient(address string, options ...grpc.DialOption) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+address, append(options, grpc.WithNoProxy(),
		grpc.WithStaticStreamWindowSize(flowControlWindow), grpc.WithStaticConnWindowSize(flowControlWindow),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.5, MaxDelay: 500 * time.Millisecond},
			MinConnectTimeout: 2 * time.Second,
		}))...)
}

// endpointStatus is the result of one Status call. response is nil after an error.
type endpointStatus struct {
	endpoint string
	response *pb.StatusResponse
	err      error
	// clusterID is the last one that the endpoint has reported, also in an earlier call.
	clusterID uint64
}

// FindLeader returns the address of the endpoint that reports itself as the leader. It waits for an election. If the endpoints
// belong to several clusters, it uses only one that has most of them.
func FindLeader(ctx context.Context, endpoints []string, tlsConfig *tls.Config) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, leaderWaitTimeout)
	defer cancel()
	var addresses []string
	for _, endpoint := range endpoints {
		address, err := wire.ParseEndpoint(endpoint, tlsConfig != nil)
		if err != nil {
			return "", err
		}
		addresses = append(addresses, address)
	}
	endpoints = slices.Compact(slices.Sorted(slices.Values(addresses)))
	answers := make(chan endpointStatus)
	for _, endpoint := range endpoints {
		go func() {
			for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				response, err := getStatus(ctx, endpoint, tlsConfig)
				select {
				case answers <- endpointStatus{endpoint, response, err, response.GetHeader().GetClusterId()}:
				case <-ctx.Done():
				}
			}
		}()
	}
	deadline, _ := ctx.Deadline()
	latest, failure := map[string]endpointStatus{}, error(nil)
	for {
		select {
		case <-ctx.Done():
			return "", errors.Join(errors.New("no endpoint is the store's leader"), failure)
		case answer := <-answers:
			if ctx.Err() != nil || !time.Now().Before(deadline) { // A call can fail at the deadline before ctx has ended.
				continue
			}
			answer.clusterID = cmp.Or(answer.clusterID, latest[answer.endpoint].clusterID)
			latest[answer.endpoint] = answer
			var leader string
			if leader, failure = selectLeader(latest, len(endpoints)); leader != "" {
				return leader, nil
			}
		}
	}
}

// selectLeader returns "" and the reasons if latest does not identify the leader yet.
func selectLeader(latest map[string]endpointStatus, endpointCount int) (string, error) {
	clusters := wire.EndpointClusters{}
	for endpoint, answer := range latest {
		clusters.AddEndpoint(endpoint, answer.clusterID)
	}
	clusterID, err := clusters.SelectCluster(endpointCount)
	if err != nil || len(latest) < endpointCount && !clusters.HasMajority(clusterID, endpointCount) {
		return "", err
	}
	for _, endpoint := range slices.Sorted(maps.Keys(latest)) {
		switch answer := latest[endpoint]; {
		case answer.err != nil:
			err = errors.Join(err, fmt.Errorf("%s: %w", endpoint, answer.err))
		case answer.clusterID != clusterID:
			err = errors.Join(err, fmt.Errorf("%s: it belongs to another cluster than most endpoints", endpoint))
		case answer.response.Leader != answer.response.GetHeader().GetMemberId():
			err = errors.Join(err, fmt.Errorf("%s: it reports leader %x and errors %q", endpoint, answer.response.Leader, answer.response.Errors))
		default:
			return endpoint, nil
		}
	}
	return "", err
}

func getStatus(ctx context.Context, endpoint string, tlsConfig *tls.Config) (*pb.StatusResponse, error) {
	connection, err := Dial(endpoint, tlsConfig)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	return pb.NewMaintenanceClient(connection).Status(ctx, &pb.StatusRequest{})
}
