package store

import (
	"context"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	"github.com/leasefs/leasefs/internal/store/replica"
	"github.com/leasefs/leasefs/internal/store/state"
)

const (
	minLeaseTTL         = 1
	maxLeaseTTL         = 9_000_000_000 // etcd's limit; it fits a time.Duration
	leaseExpiryInterval = 100 * time.Millisecond
	// maxLeaseCheckGap is the time without a check or renewal after which the leader was out of service.
	maxLeaseCheckGap = time.Second
)

// leaseDeadlines is the leader's record of when client leases expire. A lease without an entry has
// its whole TTL left, so an election renews all leases. So does a pause of the leader without an
// election, during which no client could renew. A deadline that had passed at a check is final for the rest
// of the term, because the revocation may be in the log.
type leaseDeadlines struct {
	mutex     sync.Mutex
	term      uint64
	usedAt    time.Time
	deadlines map[int64]time.Time
	// inherited has the earlier deadlines of the leases that were overdue before this term, until their next renewal.
	inherited map[int64]time.Time
	// report is the last one that this replica got as a follower.
	report     overdueReport
	reportedAt time.Time
}

// getRemaining returns the time until lease id expires, after renewing it if renew is set.
func (leases *leaseDeadlines) getRemaining(term uint64, id, ttl int64, renew bool) time.Duration {
	leases.mutex.Lock()
	defer leases.mutex.Unlock()
	now := time.Now()
	if term > leases.term {
		leases.term, leases.deadlines, leases.inherited = term, map[int64]time.Time{}, leases.inheritDeadlines(now)
	} else if now.Sub(leases.usedAt) > maxLeaseCheckGap {
		maps.DeleteFunc(leases.deadlines, func(_ int64, deadline time.Time) bool { return deadline.After(leases.usedAt) })
		clear(leases.inherited)
	}
	if leases.usedAt = now; renew {
		delete(leases.inherited, id)
	}
	if deadline, found := leases.deadlines[id]; !found || renew && deadline.After(now) {
		leases.deadlines[id] = now.Add(time.Duration(ttl) * time.Second)
	}
	return leases.deadlines[id].Sub(now)
}

// retainLeases forgets the deadlines of the leases for which keep returns false.
func (leases *leaseDeadlines) retainLeases(keep func(id int64) bool) {
	leases.mutex.Lock()
	defer leases.mutex.Unlock()
	for id := range leases.deadlines {
		if !keep(id) {
			delete(leases.deadlines, id)
			delete(leases.inherited, id)
		}
	}
}

// revokeLease replicates the removal of lease id. term is as in replica.Proposal.
func (current *server) revokeLease(ctx context.Context, id int64, term uint64) error {
	err := current.replica.Propose(ctx, &replica.Proposal{Command: state.NewRevokeCommand(id), Term: term})
	if err == nil {
		current.leases.retainLeases(func(other int64) bool { return other != id })
	}
	return err
}

func (current *server) expireLeases(ctx context.Context) {
	ticker := time.NewTicker(leaseExpiryInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		replicaStatus := current.replica.GetStatus()
		if !replicaStatus.Serving || current.replica.ConfirmLeadership(ctx) != nil {
			continue
		}
		ttls := current.replica.Engine.ListLeases()
		current.leases.retainLeases(func(id int64) bool { return ttls[id] != 0 })
		var revocations sync.WaitGroup
		for id, ttl := range ttls {
			if current.leases.getRemaining(replicaStatus.Term, id, ttl, false) <= 0 {
				// After an error, the next round or the next leader tries again.
				revocations.Go(func() { _ = current.revokeLease(ctx, id, replicaStatus.Term) })
			}
		}
		revocations.Wait()
	}
}

func (current *server) LeaseGrant(ctx context.Context, request *pb.LeaseGrantRequest) (*pb.LeaseGrantResponse, error) {
	if request.TTL > maxLeaseTTL {
		return nil, rpctypes.ErrGRPCLeaseTTLTooLarge
	}
	return serveOnLeader(ctx, current, pb.Lease_LeaseGrant_FullMethodName, request, func() (*pb.LeaseGrantResponse, error) {
		id, ttl := request.ID, max(request.TTL, minLeaseTTL)
		for id == 0 {
			id = rand.Int64()
		}
		err := current.replica.Propose(ctx, &replica.Proposal{Command: state.NewGrantCommand(id, ttl)})
		return &pb.LeaseGrantResponse{Header: current.buildHeader(), ID: id, TTL: ttl}, err
	})
}

func (current *server) LeaseRevoke(ctx context.Context, request *pb.LeaseRevokeRequest) (*pb.LeaseRevokeResponse, error) {
	return serveOnLeader(ctx, current, pb.Lease_LeaseRevoke_FullMethodName, request, func() (*pb.LeaseRevokeResponse, error) {
		err := current.revokeLease(ctx, request.ID, 0)
		return &pb.LeaseRevokeResponse{Header: current.buildHeader()}, err
	})
}

func (current *server) LeaseKeepAlive(stream pb.Lease_LeaseKeepAliveServer) error {
	for {
		request, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		response, err := current.renewLease(stream.Context(), request)
		if err == nil {
			err = stream.Send(response)
		}
		if err != nil {
			return err
		}
	}
}

// renewLease answers with TTL 0 if the lease has expired.
func (current *server) renewLease(ctx context.Context, request *pb.LeaseKeepAliveRequest) (response *pb.LeaseKeepAliveResponse, err error) {
	err = current.routeRequest(ctx, func() error {
		if err := current.replica.ConfirmLeadership(ctx); err != nil {
			return err
		}
		response = &pb.LeaseKeepAliveResponse{Header: current.buildHeader(), ID: request.ID}
		if ttl, _ := current.replica.Engine.GetLease(request.ID, false); ttl != 0 && current.leases.getRemaining(response.Header.RaftTerm, request.ID, ttl, true) > 0 {
			response.TTL = ttl
		}
		return nil
	}, func(ctx context.Context, leader *grpc.ClientConn) error {
		stream, err := pb.NewLeaseClient(leader).LeaseKeepAlive(ctx)
		if err != nil {
			return err
		}
		_ = stream.Send(request) // Recv returns the cause of a failure
		response, err = stream.Recv()
		return err
	})
	return response, err
}

func (current *server) LeaseTimeToLive(ctx context.Context, request *pb.LeaseTimeToLiveRequest) (*pb.LeaseTimeToLiveResponse, error) {
	return serveOnLeader(ctx, current, pb.Lease_LeaseTimeToLive_FullMethodName, request, func() (*pb.LeaseTimeToLiveResponse, error) {
		response := &pb.LeaseTimeToLiveResponse{Header: current.buildHeader(), ID: request.ID, TTL: -1}
		if response.GrantedTTL, response.Keys = current.replica.Engine.GetLease(request.ID, request.Keys); response.GrantedTTL != 0 {
			response.TTL = max(0, int64(current.leases.getReportedRemaining(response.Header.RaftTerm, request.ID, response.GrantedTTL)/time.Second))
		}
		return response, nil
	})
}

func (current *server) LeaseLeases(ctx context.Context, request *pb.LeaseLeasesRequest) (*pb.LeaseLeasesResponse, error) {
	return serveOnLeader(ctx, current, pb.Lease_LeaseLeases_FullMethodName, request, func() (*pb.LeaseLeasesResponse, error) {
		response := &pb.LeaseLeasesResponse{Header: current.buildHeader()}
		for id := range current.replica.Engine.ListLeases() {
			response.Leases = append(response.Leases, &pb.LeaseStatus{ID: id})
		}
		return response, nil
	})
}
