package kv

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/leasefs/leasefs/internal/store/frame"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	followerReadTimeout = 200 * time.Millisecond
	// followerProbeInterval separates the empty reads that find out whether a follower answers again.
	followerProbeInterval = 250 * time.Millisecond
)

// followerReader is a Backend whose followers may answer linearizable reads.
type followerReader interface {
	// tryFollowerRead returns nil if the leader must answer.
	tryFollowerRead(ctx context.Context, request []byte, minRevision int64) []byte
}

// readEndpoint is a replica as a source of follower reads. No caller waits for one that has failed.
type readEndpoint struct {
	*transport
	isAvailable atomic.Bool
	nextProbeAt atomic.Int64
}

// shuffleReadEndpoints fixes the client's order of preference, which spreads clients over the followers.
func (b *grpcBackend) shuffleReadEndpoints() {
	for _, index := range rand.Perm(len(b.connections)) {
		b.readEndpoints = append(b.readEndpoints, &readEndpoint{transport: b.transports[b.connections[index]]})
	}
}

func (b *grpcBackend) tryFollowerRead(ctx context.Context, request []byte, minRevision int64) []byte {
	current := b.route.Load()
	if !current.hasFollowerReads {
		return nil
	}
	for _, endpoint := range b.readEndpoints {
		if endpoint.transport == b.transports[current.connection] {
			continue
		} else if endpoint.isAvailable.Load() {
			return endpoint.sendRead(ctx, request, minRevision)
		}
		now := wait.GetMonotonicTime()
		if due := endpoint.nextProbeAt.Load(); int64(now) >= due && endpoint.nextProbeAt.CompareAndSwap(due, int64(now+followerProbeInterval)) {
			go func() { endpoint.isAvailable.Store(endpoint.sendRead(b.lifetime, nil, minRevision) != nil) }()
		}
	}
	return nil
}

func (e *readEndpoint) sendRead(ctx context.Context, request []byte, minRevision int64) []byte {
	response, err := e.frames.Call(ctx, frame.Message{Kind: frame.KindFollowerRead, Argument: uint64(minRevision), Payload: request}, followerReadTimeout)
	if err == nil {
		return response.Payload
	} else if status.Code(err) != codes.Aborted {
		e.isAvailable.Store(false)
	}
	return nil
}

// HasFollowerReads stays true once any route has had them.
func (b *grpcBackend) HasFollowerReads() bool { return b.hasSeenFollowerReads.Load() }

// HasFollowerReads reports whether followers may grant read leases. The store then applies another client's write of a
// leased key at once, and hides it until the lease ends. So the write can precede GetRevision and this client's commits.
func (c *Client) HasFollowerReads() bool {
	backend, hasFollowers := c.backend.(interface{ HasFollowerReads() bool })
	return hasFollowers && backend.HasFollowerReads()
}

// sendTransaction makes one attempt, which for a request with allowsFollower starts at a follower.
func (c *Client) sendTransaction(ctx context.Context, request *txnEncoder, minRevision int64, timeout time.Duration) ([]byte, error) {
	if backend, hasFollowers := c.backend.(followerReader); hasFollowers && request.allowsFollower {
		if response := backend.tryFollowerRead(ctx, request.Buffer, minRevision); response != nil {
			return response, nil
		}
	}
	return c.backend.Txn(ctx, request.Buffer, timeout)
}
