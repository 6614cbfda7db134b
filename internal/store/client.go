package store

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"sync"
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
	ctx, cancel := context.WithTimeout(ctx, leaderWaitTimeout)
	defer cancel()
	failures, leaders := make([]error, len(endpoints)), make(chan string, len(endpoints))
	var probes sync.WaitGroup
	for index, endpoint := range endpoints {
		probes.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				err := checkIsLeader(ctx, endpoint, tlsConfig)
				if err == nil {
					leaders <- endpoint
					cancel()
					return
				}
				if ctx.Err() == nil {
					failures[index] = fmt.Errorf("%s: %w", endpoint, err)
				}
			}
		})
	}
	if probes.Wait(); len(leaders) == 0 {
		return "", errors.Join(errors.New("no endpoint is the store's leader"), errors.Join(failures...))
	}
	return <-leaders, nil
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
