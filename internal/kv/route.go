package kv

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/coreos/go-semver/semver"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/leasefs/leasefs/internal/wait"
)

const (
	statusTimeout = 300 * time.Millisecond
	// During an election, the interval between two probes of an endpoint doubles from retryDelay to electionPoll.
	electionPoll = 50 * time.Millisecond
	// The probes of many members would delay the election itself. So the interval is at least probeDelayPerMember for each, up to maxProbeDelay.
	probeDelayPerMember, maxProbeDelay = 300 * time.Microsecond, 140 * time.Millisecond
	// drainTimeout is how long calls on a replaced route may still get their responses.
	drainTimeout = 30 * time.Millisecond
	// hintSearchInterval limits the searches of a client that reaches the leader only through a follower.
	hintSearchInterval = 2 * time.Second
)

// Earlier etcd versions can answer a linearizable read with stale data after a pause.
var minimumVersion = semver.Version{Major: 3, Minor: 6, Patch: 9}

var (
	errUnsupportedVersion = errors.New("unsupported store version")
	errNoLeader           = errors.New("the replica knows no leader, so the store has no quorum")
)

// route is the endpoint that requests go to, chosen in a Raft term.
type route struct {
	connection     *grpc.ClientConn
	memberID, term uint64
	chosenAt       time.Duration
	// superseded ends when the route is replaced, which moves the watches on the route.
	superseded context.Context
	supersede  context.CancelFunc
}

// leaderSearch is shared by all calls that fail while it runs.
type leaderSearch struct {
	startedAt time.Duration
	done      chan struct{}
}

type probe struct {
	connection *grpc.ClientConn
	status     *pb.StatusResponse
	err        error
	// refusesConnections means that the endpoint answers on its established connection, but transactions need a new one, which has failed.
	refusesConnections bool
}

func probeEndpoint(ctx context.Context, connection *grpc.ClientConn) probe {
	status, err := pb.NewMaintenanceClient(connection).Status(ctx, &pb.StatusRequest{})
	if err == nil {
		if version, parseErr := semver.NewVersion(status.GetVersion()); parseErr != nil || version.LessThan(minimumVersion) {
			err = fmt.Errorf("%w: the store has version %q, but %s or later is required", errUnsupportedVersion, status.GetVersion(), minimumVersion)
		} else if status.GetLeader() == 0 {
			err = errNoLeader
		}
	}
	return probe{connection: connection, status: status, err: err}
}

// pollEndpoint sends probes of connection for statusTimeout, at least one, and then the zero probe.
func pollEndpoint(ctx context.Context, connection *grpc.ClientConn, minDelay time.Duration, send func(probe)) {
	deadline := wait.GetMonotonicTime() + statusTimeout
	send(probeEndpoint(ctx, connection))
	for delay := max(retryDelay, minDelay); wait.GetMonotonicTime()+delay < deadline && wait.Sleep(ctx, delay) == nil; delay = max(min(2*delay, electionPoll), minDelay) {
		if answer := probeEndpoint(ctx, connection); answer.status != nil || wait.GetMonotonicTime() < deadline {
			send(answer)
		}
	}
	send(probe{})
}

// NoteMemberCount tells the client about how many others poll the store, and search for a new leader when it does.
func (c *Client) NoteMemberCount(memberCount int64) {
	if backend, hasRoutes := c.backend.(*grpcBackend); hasRoutes {
		backend.memberCount.Store(memberCount)
	}
}

func (b *grpcBackend) getMinProbeDelay() time.Duration {
	return min(time.Duration(b.memberCount.Load())*probeDelayPerMember, maxProbeDelay)
}

func isLeader(status *pb.StatusResponse) bool {
	return status.GetLeader() == status.GetHeader().GetMemberId()
}

// selectProbe returns the leader of the highest term, or else a follower in that term, which forwards requests. It
// is confirmed if it leads and most endpoints agree, or if all agree. In that term, an endpoint that refuses connections comes last,
// and confirms nothing, because its next attempt may succeed.
func selectProbe(probes map[*grpc.ClientConn]probe, endpointCount int) (best probe, isConfirmed bool, err error) {
	for _, answer := range probes {
		term, bestTerm := answer.status.GetRaftTerm(), best.status.GetRaftTerm()
		if answer.err != nil {
			err = errors.Join(err, answer.err)
		} else if best.status == nil || term > bestTerm || (term == bestTerm && !answer.refusesConnections && (best.refusesConnections || isLeader(answer.status))) {
			best = answer
		}
	}
	if best.status == nil || errors.Is(err, errUnsupportedVersion) {
		return probe{}, errors.Is(err, errUnsupportedVersion), err
	}
	agreementCount := 0
	for _, answer := range probes {
		if answer.err == nil && !answer.refusesConnections && answer.status.GetRaftTerm() == best.status.GetRaftTerm() {
			agreementCount++
		}
	}
	return best, agreementCount == endpointCount || (isLeader(best.status) && 2*agreementCount > endpointCount), nil
}

// chooseRoute polls all endpoints until they confirm a route, and falls back to an unconfirmed one after statusTimeout.
func (b *grpcBackend) chooseRoute(ctx context.Context, timeout time.Duration) (err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	answers, done := make(chan probe), make(chan struct{})
	defer close(done)
	for _, connection := range b.connections {
		go pollEndpoint(ctx, connection, b.getMinProbeDelay(), func(answer probe) {
			select {
			case answers <- answer:
			case <-done:
			}
		})
	}
	var best probe
	probes := map[*grpc.ClientConn]probe{}
	for pollerCount, isConfirmed := len(b.connections), false; pollerCount > 0 && !isConfirmed; {
		if answer := <-answers; answer.connection == nil {
			pollerCount--
		} else {
			answer.refusesConnections = answer.err == nil && !b.transports[answer.connection].acceptsConnections(b.lifetime)
			probes[answer.connection] = answer
			best, isConfirmed, err = b.selectOwnProbe(probes)
		}
	}
	if err == nil {
		b.setRoute(best)
	} else {
		b.detectReplacement(probes)
	}
	return err
}

func (b *grpcBackend) setRoute(best probe) {
	b.transports[best.connection].chooseProtocol(best.status.GetVersion())
	previous := b.route.Load()
	if previous == nil {
		b.clusterID = best.getClusterID()
	}
	if previous != nil && previous.term == best.status.GetRaftTerm() && previous.connection == best.connection {
		return
	}
	next := &route{connection: best.connection, memberID: best.status.GetHeader().GetMemberId(), term: best.status.GetRaftTerm(), chosenAt: wait.GetMonotonicTime()}
	next.superseded, next.supersede = context.WithCancel(context.Background())
	if b.route.Store(next); previous == nil {
		return
	}
	previous.supersede()
	time.AfterFunc(drainTimeout, func() {
		if next.term > previous.term && b.route.Load().connection != previous.connection {
			b.transports[previous.connection].frames.AbortCalls()
		}
	})
}

// startSearch returns the running search. Without one it starts one, unless the last began within minInterval.
func (b *grpcBackend) startSearch(minInterval time.Duration) leaderSearch {
	b.searchMutex.Lock()
	defer b.searchMutex.Unlock()
	now := wait.GetMonotonicTime()
	if b.isSearching || now-b.search.startedAt < minInterval {
		return b.search
	}
	b.search, b.isSearching = leaderSearch{now, make(chan struct{})}, true
	go func() {
		for b.chooseRoute(b.lifetime, statusTimeout) != nil && !b.isReplaced.Load() {
			if wait.Sleep(b.lifetime, max(electionPoll, b.getMinProbeDelay())) != nil {
				break
			}
		}
		b.searchMutex.Lock()
		defer b.searchMutex.Unlock()
		b.isSearching = false
		close(b.search.done)
	}()
	return b.search
}

func (b *grpcBackend) Reroute(ctx context.Context) {
	if wait.GetMonotonicTime()-b.route.Load().chosenAt < drainTimeout+electionPoll {
		return // The attempt has probably used the previous route.
	}
	select {
	case <-b.startSearch(0).done:
	case <-ctx.Done():
	case <-time.After(2 * statusTimeout):
	}
}

func (b *grpcBackend) NoteTerm(term uint64) {
	if term > b.route.Load().term {
		b.startSearch(0)
	}
}
