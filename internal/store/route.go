package store

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/leasefs/leasefs/internal/store/replica"
)

const (
	// forwardedKey marks a request from another replica, which must not be forwarded again.
	forwardedKey = "leasefs-forwarded"
	// leaderWaitTimeout is how long a request waits for an election.
	leaderWaitTimeout = 5 * time.Second
)

// leaderConnection is the connection over which a follower forwards requests in one term.
type leaderConnection struct {
	mutex      sync.Mutex
	term       uint64
	connection *grpc.ClientConn
}

func (leader *leaderConnection) getConnection(replicaStatus *replica.Status, config *Config) (*grpc.ClientConn, error) {
	leader.mutex.Lock()
	defer leader.mutex.Unlock()
	if replicaStatus.Term <= leader.term {
		return leader.connection, nil
	}
	// A leader keeps its role while its peer address is reachable, whether or not its client address is.
	connection, err := dialPeerAddress(config.Name, replicaStatus.LeaderPeerAddress, config.DialTLS)
	if err != nil {
		return nil, err
	}
	err = leader.close()
	leader.term, leader.connection = replicaStatus.Term, connection
	return connection, err
}

func (leader *leaderConnection) close() error {
	if leader.connection == nil {
		return nil
	}
	return leader.connection.Close()
}

// routeRequest calls serve if this replica leads, and otherwise forward. It repeats a request only
// if it is known to have had no effect.
func (current *server) routeRequest(ctx context.Context, serve func() error, forward func(context.Context, *grpc.ClientConn) error) error {
	var timeout <-chan time.Time
	for {
		replicaStatus := current.replica.GetStatus()
		err := replica.ErrNotLeader
		switch {
		case replicaStatus.Serving:
			err = serve()
		case replicaStatus.Leader != 0 && replicaStatus.Leader == replicaStatus.ID:
		case len(metadata.ValueFromIncomingContext(ctx, forwardedKey)) > 0:
			return rpctypes.ErrGRPCNotLeader
		case replicaStatus.LeaderPeerAddress != "":
			err = current.forwardRequest(ctx, replicaStatus, forward)
		}
		if !errors.Is(err, replica.ErrNotLeader) {
			return err
		}
		if timeout == nil {
			timeout = time.After(leaderWaitTimeout)
		}
		select {
		case <-replicaStatus.Changed:
		case <-ctx.Done():
			return ctx.Err()
		case <-timeout:
			return cmp.Or(current.checkRecovered(), rpctypes.ErrGRPCNoLeader)
		}
	}
}

// forwardRequest gives up when the leader changes, because the old leader may be paused.
func (current *server) forwardRequest(ctx context.Context, replicaStatus *replica.Status, forward func(context.Context, *grpc.ClientConn) error) error {
	connection, err := current.leader.getConnection(replicaStatus, &current.config)
	if err != nil {
		return err
	}
	forwardedRequests.Inc()
	forwardContext, cancel := context.WithCancel(metadata.AppendToOutgoingContext(ctx, forwardedKey, "1"))
	defer cancel()
	go func() {
		current.waitForLeaderLoss(forwardContext, replicaStatus)
		cancel()
	}()
	err = forward(forwardContext, connection)
	switch {
	case errors.Is(err, rpctypes.ErrGRPCNotLeader):
		return replica.ErrNotLeader
	case status.Code(err) == codes.Canceled && ctx.Err() == nil:
		return rpctypes.ErrGRPCTimeoutDueToLeaderFail
	}
	return err
}

// waitForLeaderLoss returns when ctx or the term of observed ends, or after leaderWaitTimeout without a leader. A follower
// also forgets a leader whose heartbeats are only late.
func (current *server) waitForLeaderLoss(ctx context.Context, observed *replica.Status) {
	for term := observed.Term; observed.Term == term; observed = current.replica.GetStatus() {
		var timeout <-chan time.Time
		if observed.Leader == 0 {
			timeout = time.After(leaderWaitTimeout)
		}
		select {
		case <-observed.Changed:
		case <-timeout:
			return
		case <-ctx.Done():
			return
		}
	}
}

// serveOnLeader answers a unary request with serve on the leader, or by forwarding it as method.
func serveOnLeader[Request, Response any](ctx context.Context, current *server, method string, request *Request, serve func() (*Response, error)) (response *Response, err error) {
	err = current.routeRequest(ctx, func() (err error) {
		if err = current.replica.ConfirmLeadership(ctx); err == nil {
			response, err = serve()
		}
		return err
	}, func(ctx context.Context, leader *grpc.ClientConn) error {
		response = new(Response)
		return leader.Invoke(ctx, method, request, response)
	})
	return response, err
}
