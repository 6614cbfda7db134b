package kv

import (
	"context"
	"crypto/tls"
	"errors"
	"math"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/leasefs/leasefs/internal/kv/unary"
	"github.com/leasefs/leasefs/internal/kvproto/frame"
	"github.com/leasefs/leasefs/internal/wait"
)

// frameRetryInterval is how long gRPC replaces the frame protocol after an endpoint that reports it has refused
// it. The endpoint is then a gRPC proxy, or its replica has stopped or has been downgraded.
const frameRetryInterval = 10 * time.Second

// redialTimeout is above the time that the handshakes take on a slow link.
const redialTimeout = 2 * time.Second

// transport carries transactions to one endpoint: in the frame protocol if that has it, and otherwise in gRPC.
type transport struct {
	frames *frame.Client
	grpc   *unary.Client
	// framesFrom is the monotonic time from which frames are used.
	framesFrom atomic.Int64
	// lacksLeaseFrames means that the endpoint has refused a frame about a lease.
	lacksLeaseFrames atomic.Bool
	// isRedialing is set while acceptsConnections tries to connect.
	isRedialing atomic.Bool
	// sendInterval is shared by the transports of a backend.
	sendInterval *sendInterval
}

func newTransport(address string, tlsConfig *tls.Config, interval *sendInterval) *transport {
	t := &transport{sendInterval: interval, frames: frame.NewClient(address, tlsConfig), grpc: unary.NewClient(address, pb.KV_Txn_FullMethodName, tlsConfig)}
	t.framesFrom.Store(math.MaxInt64)
	return t
}

// chooseProtocol takes the version that the endpoint reports.
func (t *transport) chooseProtocol(version string) {
	if t.lacksLeaseFrames.Store(false); frame.IsAnnounced(version) {
		t.framesFrom.Store(0)
	} else {
		t.framesFrom.Store(math.MaxInt64)
	}
}

func (t *transport) usesFrames() bool {
	from := time.Duration(t.framesFrom.Load())
	return from == 0 || from <= wait.GetMonotonicTime()
}

// acceptsConnections reports false if the latest attempt to connect has failed, and then starts another, which ends with lifetime.
func (t *transport) acceptsConnections(lifetime context.Context) bool {
	lastDial, redial := &t.grpc.LastDial, t.grpc.Redial
	if t.usesFrames() {
		lastDial, redial = &t.frames.LastDial, t.frames.Redial
	}
	if !lastDial.HasFailed() {
		return true
	} else if !t.isRedialing.Swap(true) {
		go func() {
			defer t.isRedialing.Store(false)
			ctx, cancel := context.WithTimeout(lifetime, redialTimeout)
			defer cancel()
			redial(ctx)
		}()
	}
	return false
}

// callTxn also returns the member id of the leader, or 0 if the response has none.
func (t *transport) callTxn(ctx context.Context, request []byte, timeout time.Duration) ([]byte, uint64, error) {
	if t.usesFrames() {
		response, err := t.frames.Call(ctx, frame.Message{Kind: frame.KindTxn, Payload: request}, timeout)
		if t.sendInterval.noteResponse(response.SendInterval, err); !errors.Is(err, frame.ErrUnsupported) {
			return response.Payload, response.Argument, err
		}
		t.framesFrom.Store(int64(wait.GetMonotonicTime() + frameRetryInterval))
	}
	response, err := t.grpc.Call(ctx, request, timeout)
	t.sendInterval.noteResponse(0, err)
	return response, 0, err
}

// tryCallLease reports false if the call needs gRPC, in which it takes several packets of its own.
func (t *transport) tryCallLease(ctx context.Context, kind frame.Kind, lease int64, response proto.Message) (isSent bool, _ error) {
	if !t.usesFrames() || t.lacksLeaseFrames.Load() {
		return false, nil
	}
	answer, err := t.frames.Call(ctx, frame.Message{Kind: kind, Argument: uint64(lease)}, maxAttemptTimeout)
	if errors.Is(err, frame.ErrUnsupported) || status.Code(err) == codes.Unimplemented {
		t.lacksLeaseFrames.Store(true)
		return false, nil
	} else if err != nil {
		return true, err
	}
	return true, proto.Unmarshal(answer.Payload, response)
}

func (t *transport) close() {
	t.frames.Close()
	t.grpc.Close()
}

func (b *grpcBackend) isMultiplexed() bool {
	return b.transports[b.route.Load().connection].usesFrames()
}

func (b *grpcBackend) getSendInterval() (interval time.Duration, isStrict bool) {
	interval = time.Duration(b.sendInterval.value.Load())
	return interval, interval > frame.MaxLooseInterval
}
