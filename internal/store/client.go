package store

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
)

// flowControlWindow is fixed, which also turns off gRPC's bandwidth-estimation pings.
const flowControlWindow = 16 << 20

// Dial returns a connection to the client address of a replica. tlsConfig may be nil.
func Dial(address string, tlsConfig *tls.Config) (*grpc.ClientConn, error) {
	transport := insecure.NewCredentials()
	if tlsConfig != nil {
		transport = credentials.NewTLS(tlsConfig)
	}
	return grpc.NewClient("passthrough:///"+address,
		grpc.WithTransportCredentials(transport), grpc.WithNoProxy(),
		grpc.WithStaticStreamWindowSize(flowControlWindow), grpc.WithStaticConnWindowSize(flowControlWindow),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.5, MaxDelay: 500 * time.Millisecond},
			MinConnectTimeout: 2 * time.Second,
		}))
}

// FindLeader returns the endpoint that reports itself as the leader. It waits for an election.
func FindLeader(ctx context.Context, endpoints []string, tlsConfig *tls.Config) (string, error) {
	for deadline := time.Now().Add(leaderWaitTimeout); ; time.Sleep(50 * time.Millisecond) {
		var failures []error
		for _, endpoint := range endpoints {
			err := checkIsLeader(ctx, endpoint, tlsConfig)
			if err == nil {
				return endpoint, nil
			}
			failures = append(failures, fmt.Errorf("%s: %w", endpoint, err))
		}
		if ctx.Err() != nil || time.Now().After(deadline) {
			return "", fmt.Errorf("no endpoint is the store's leader:\n%w", errors.Join(failures...))
		}
	}
}

func checkIsLeader(ctx context.Context, endpoint string, tlsConfig *tls.Config) error {
	connection, err := Dial(endpoint, tlsConfig)
	if err != nil {
		return err
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	response, err := pb.NewMaintenanceClient(connection).Status(ctx, &pb.StatusRequest{})
	if err == nil && response.Leader != response.Header.MemberId {
		err = fmt.Errorf("it reports leader %x and errors %q", response.Leader, response.Errors)
	}
	return err
}
