package kv

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"regexp"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/leasefs/leasefs/internal/kvproto/readlease"
	"github.com/leasefs/leasefs/internal/metrics"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// DefaultVolume is the volume name that an empty Config.Volume stands for.
	DefaultVolume = "default"
	// MaxWidth is the largest Operation.GetWidth that fits a batch under etcd's default limit of
	// 128, which counts the outer transaction and the widest nested one together.
	MaxWidth = 120

	maxTransactionWidth = 128
	maxTransactionBytes = 1 << 20
	maxAttemptTimeout   = 10 * time.Second
	retryDelay          = 10 * time.Millisecond
)

// Errors of reads and commits.
var (
	ErrConflict        = errors.New("a condition of the operation does not hold")
	ErrFenced          = errors.New("the incarnation is no longer alive")
	ErrStoreFull       = errors.New("the key store has reached its size quota")
	ErrStoreRolledBack = errors.New("the key store's revision went backwards, so it lost data or was restored; mount again")
)

var volumeNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// Config locates a volume in a store.
type Config struct {
	Endpoints []string
	Volume    string
	// TLS is nil for plaintext connections.
	TLS *tls.Config
}

// Backend sends one attempt of each request to the store, with absolute keys.
type Backend interface {
	// Txn takes an encoded TxnRequest, which it does not retain, and returns an encoded TxnResponse.
	Txn(ctx context.Context, request []byte, timeout time.Duration) ([]byte, error)
	// NoteTerm receives the Raft term of each response.
	NoteTerm(term uint64)
	GrantLease(ctx context.Context, ttl time.Duration) (int64, error)
	// RenewLease and RevokeLease succeed if the lease no longer exists.
	RenewLease(ctx context.Context, lease int64) error
	RevokeLease(ctx context.Context, lease int64) error
	// WatchPuts reports the puts in a key range from revision on, until it fails or ctx ends.
	WatchPuts(ctx context.Context, start, end []byte, revision int64, report func(*mvccpb.KeyValue)) error
	// Reroute returns when it is worth retrying after a failed attempt.
	Reroute(ctx context.Context)
	Close()
}

// Client accesses the keys of one volume. It is safe for concurrent use.
type Client struct {
	config       Config
	backend      Backend
	prefix       string
	lifetime     context.Context
	stop         context.CancelFunc
	revision     atomic.Int64
	term         atomic.Uint64
	rolledBack   atomic.Bool
	reads        readQueue
	pacer        pacer
	holder       leaseHolder
	firstTimeout firstTimeout
	// createdAt is a monotonic time.
	createdAt time.Duration
}

// Connect returns a client once an endpoint with a supported version answers, or fails within 10 s.
func Connect(ctx context.Context, config Config) (*Client, error) {
	if config.Volume != "" && !volumeNamePattern.MatchString(config.Volume) {
		return nil, fmt.Errorf("volume name %q does not match %s", config.Volume, volumeNamePattern)
	}
	backend, err := dialStore(ctx, config)
	if err != nil {
		return nil, err
	}
	client := NewClient(backend, config.Volume)
	client.config = config
	return client, nil
}

// GetConfig returns the argument of Connect.
func (c *Client) GetConfig() Config { return c.config }

// NewClient returns a client for the named volume in backend.
func NewClient(backend Backend, volume string) *Client {
	client := &Client{backend: backend, prefix: GetVolumePrefix(volume), createdAt: wait.GetMonotonicTime()}
	client.lifetime, client.stop = context.WithCancel(context.Background())
	client.reads.idleBuffers = make([][]byte, readConcurrency)
	client.holder.writes = readlease.NewWriteTracker(writeBucketCount)
	client.holder.replaceID()
	client.pacer.backend, _ = backend.(multiplexer)
	client.reads.client = client
	return client
}

// GetVolumePrefix returns the prefix of all store keys of the named volume.
func GetVolumePrefix(volume string) string {
	if volume == "" {
		volume = DefaultVolume
	}
	return "lfs/" + volume + "/"
}

// Close fails pending requests and closes the connections.
func (c *Client) Close() {
	c.stop()
	c.pacer.close()
	c.backend.Close()
}

// GetRevision returns the highest store revision seen so far. Any later read is at least as new.
func (c *Client) GetRevision() int64 { return c.revision.Load() }

// GetTerm returns the Raft term of a recent response. It changes after each election.
func (c *Client) GetTerm() uint64 { return c.term.Load() }

// Apply runs one operation outside any incarnation and returns its revision. A retry after a
// timeout may report ErrConflict for an operation that took effect, so it must be idempotent.
func (c *Client) Apply(ctx context.Context, operation *Operation) (int64, error) {
	request := txnEncoder{prefix: c.prefix}
	if request.appendOperation(operation); len(operation.writes) == 0 {
		request.appendQuery(txnSuccess, linearizingQuery)
	}
	response, err := c.transact(ctx, &request)
	if err != nil {
		return 0, err
	}
	if !response.succeeded {
		return 0, ErrConflict
	}
	return response.revision, nil
}

// GrantLease creates a lease.
func (c *Client) GrantLease(ctx context.Context, ttl time.Duration) (lease int64, err error) {
	err = c.retryCall(ctx, func(ctx context.Context) error {
		lease, err = c.backend.GrantLease(ctx, ttl)
		return err
	})
	return lease, err
}

// RenewLease restarts the time to live of a lease, if it still exists.
func (c *Client) RenewLease(ctx context.Context, lease int64) error {
	return c.retryCall(ctx, func(ctx context.Context) error { return c.backend.RenewLease(ctx, lease) })
}

// RevokeLease ends a lease and deletes its keys.
func (c *Client) RevokeLease(ctx context.Context, lease int64) error {
	return c.retryCall(ctx, func(ctx context.Context) error { return c.backend.RevokeLease(ctx, lease) })
}

// transact retries request, which must be idempotent, until the store answers. queries is as in readResponse.
func (c *Client) transact(ctx context.Context, request *txnEncoder, queries ...Query) (response txnResponse, err error) {
	err = c.retry(ctx, func(ctx context.Context, timeout time.Duration) error {
		response, err = c.attemptTransaction(ctx, request, timeout, queries...)
		return err
	})
	return response, err
}

func (c *Client) attemptTransaction(ctx context.Context, request *txnEncoder, timeout time.Duration, queries ...Query) (txnResponse, error) {
	knownRevision := c.revision.Load()
	if c.rolledBack.Load() {
		return txnResponse{}, ErrStoreRolledBack
	}
	encoded, err := c.backend.Txn(ctx, request.Buffer, timeout)
	if errors.Is(rpctypes.Error(err), rpctypes.ErrNoSpace) {
		return txnResponse{}, ErrStoreFull
	} else if err != nil {
		return txnResponse{}, err
	}
	decoder := txnDecoder{prefixLength: len(request.prefix)}
	response := decoder.readResponse(encoded, queries)
	if decoder.err != nil {
		return txnResponse{}, fmt.Errorf("decode the store's response: %w", decoder.err)
	} else if response.revision < knownRevision {
		c.rolledBack.Store(true)
		return txnResponse{}, fmt.Errorf("%w (revision %d after %d)", ErrStoreRolledBack, response.revision, knownRevision)
	}
	for knownRevision < response.revision && !c.revision.CompareAndSwap(knownRevision, response.revision) {
		knownRevision = c.revision.Load()
	}
	if response.term > c.term.Load() {
		c.term.Store(response.term)
	}
	c.backend.NoteTerm(response.term)
	return response, nil
}

// retry calls attempt with a growing timeout until it succeeds, fails for good, or ctx ends. Only
// the timeout ends the first attempt, because watching a context costs as much as the rest of a request.
func (c *Client) retry(ctx context.Context, attempt func(ctx context.Context, timeout time.Duration) error) error {
	if err := errors.Join(ctx.Err(), c.lifetime.Err()); err != nil {
		return err
	} else if err := c.pacer.waitForTurn(ctx); err != nil {
		return err
	}
	start := wait.GetMonotonicTime()
	timeout := c.firstTimeout.get(start)
	err := attempt(context.Background(), timeout)
	if err == nil || isPermanent(err) {
		c.firstTimeout.noteAnswer(start, wait.GetMonotonicTime())
		return err
	}
	attemptContext, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.lifetime, cancel)()
	for ; err != nil && !isPermanent(err); err = attempt(attemptContext, timeout) {
		if wait.GetMonotonicTime()-start > timeout/2 {
			timeout = min(timeout*3/2, maxAttemptTimeout)
		}
		if stopErr := errors.Join(c.lifetime.Err(), wait.Sleep(ctx, retryDelay)); stopErr != nil {
			return fmt.Errorf("%w (last store error: %s)", stopErr, err.Error())
		}
		metrics.StoreRetries.Inc()
		c.backend.Reroute(ctx)
		_ = c.pacer.waitForTurn(ctx) // After an error, so does the attempt.
		start = wait.GetMonotonicTime()
	}
	c.firstTimeout.noteAnswer(start, wait.GetMonotonicTime())
	return err
}

// retryCall is retry for a call that takes its timeout from its context.
func (c *Client) retryCall(ctx context.Context, call func(context.Context) error) error {
	return c.retry(ctx, func(_ context.Context, timeout time.Duration) error {
		attemptContext, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return call(attemptContext)
	})
}

// isPermanent reports whether err ended its attempt in a way that a retry would repeat.
func isPermanent(err error) bool {
	if errors.Is(rpctypes.Error(err), rpctypes.ErrAuthOldRevision) { // It has the code InvalidArgument, but only overlapped a change of etcd's users.
		return false
	}
	code := status.Code(err)
	return code == codes.InvalidArgument || code == codes.Unimplemented || code == codes.PermissionDenied ||
		errors.Is(rpctypes.Error(err), rpctypes.ErrLeaseNotFound) || errors.Is(rpctypes.Error(err), rpctypes.ErrNoSpace) ||
		errors.Is(err, ErrStoreFull) || errors.Is(err, ErrStoreRolledBack)
}
