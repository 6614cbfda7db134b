package memstore

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/leasefs/leasefs/internal/wait"

	"github.com/leasefs/leasefs/internal/kv"
)

var errUnavailable = status.Error(codes.Unavailable, "the simulated connection was reset")

// Delivery is what the network does to one request. A delayed request is applied even if its caller
// has stopped waiting.
type Delivery struct {
	RequestDelay, ReplyDelay time.Duration
	DropsRequest, DropsReply bool
	// ResetsConnection fails the call at once, whatever happens to the request.
	ResetsConnection bool
}

// Connection is a kv.Backend. Concurrent requests overtake each other.
type Connection struct {
	Store *Store
	// PlanDelivery is called for each request, and may block. Without it requests take 1 ms.
	PlanDelivery func() Delivery
	// WaitUntilRunning, if set, is called before each reply or event is passed to the caller.
	WaitUntilRunning func()
}

func (c *Connection) planDelivery() Delivery {
	if c.PlanDelivery == nil {
		return Delivery{RequestDelay: time.Millisecond / 2, ReplyDelay: time.Millisecond / 2}
	}
	return c.PlanDelivery()
}

func (c *Connection) waitUntilRunning() {
	if c.WaitUntilRunning != nil {
		c.WaitUntilRunning()
	}
}

// runAfter is time.AfterFunc without an expired timer, which can crash the race detector under synctest; see
// journal/flaky-tests.md.
func runAfter(delay time.Duration, task func()) {
	if delay <= 0 {
		go task()
	} else {
		time.AfterFunc(delay, task)
	}
}

// send returns nil if apply has run and its reply has arrived.
func (c *Connection) send(ctx context.Context, apply func()) error {
	delivery := c.planDelivery()
	defer c.waitUntilRunning()
	replied := make(chan struct{})
	if !delivery.DropsRequest {
		runAfter(delivery.RequestDelay, func() {
			if !c.Store.isAvailable() {
				return
			}
			if apply(); !delivery.DropsReply {
				time.Sleep(delivery.ReplyDelay)
				close(replied)
			}
		})
	}
	if delivery.ResetsConnection {
		return errUnavailable
	}
	select {
	case <-replied:
		return nil
	case <-ctx.Done():
		return status.FromContextError(ctx.Err()).Err()
	}
}

// Txn implements kv.Backend.
func (c *Connection) Txn(ctx context.Context, encoded []byte, timeout time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request := slices.Clone(encoded)
	var response []byte
	var storeErr error
	if err := c.send(ctx, func() { response, storeErr = c.Store.serveTxn(request) }); err != nil {
		return nil, err
	}
	return response, storeErr
}

// GrantLease implements kv.Backend.
func (c *Connection) GrantLease(ctx context.Context, ttl time.Duration) (int64, error) {
	var id int64
	if err := c.send(ctx, func() { id = c.Store.grantLease(ttl) }); err != nil {
		return 0, err
	}
	return id, nil
}

// RenewLease implements kv.Backend.
func (c *Connection) RenewLease(ctx context.Context, id int64) error {
	return c.send(ctx, func() { c.Store.renewLease(id) })
}

// ReadLeaseAge implements kv.LeaseAgeReader.
func (c *Connection) ReadLeaseAge(ctx context.Context, id int64) (time.Duration, error) {
	result := make(chan time.Duration, 1)
	if err := c.send(ctx, func() {
		age, exists := c.Store.GetLeaseAge(id)
		if age = (age + time.Second).Truncate(time.Second); !exists {
			age = kv.MissingLeaseAge
		}
		select {
		case result <- age:
		default: // The request was delivered twice.
		}
	}); err != nil {
		return 0, err
	}
	return <-result, nil
}

// RevokeLease implements kv.Backend.
func (c *Connection) RevokeLease(ctx context.Context, id int64) error {
	return c.send(ctx, func() { c.Store.RevokeLease(id) })
}

// WatchPuts implements kv.Backend. A dropped message ends the stream.
func (c *Connection) WatchPuts(ctx context.Context, start, end []byte, revision int64, report func(*mvccpb.KeyValue)) error {
	w, err := c.Store.addWatcher(start, end, revision)
	if err != nil {
		return err
	}
	defer c.Store.removeWatcher(w)
	for {
		select {
		case <-w.wakeup:
		case <-ctx.Done():
			return ctx.Err()
		}
		events, err := c.Store.takeEvents(w)
		if err != nil {
			return err
		}
		delivery := c.planDelivery()
		if delivery.DropsReply || delivery.ResetsConnection {
			return errUnavailable
		}
		if err := wait.Sleep(ctx, delivery.ReplyDelay); err != nil {
			return err
		}
		c.waitUntilRunning()
		for _, event := range events {
			report(event)
		}
	}
}

// Reroute implements kv.Backend.
func (c *Connection) Reroute(ctx context.Context) { _ = wait.Sleep(ctx, 50*time.Millisecond) }

// NoteTerm implements kv.Backend.
func (c *Connection) NoteTerm(uint64) {}

// Close implements kv.Backend.
func (c *Connection) Close() {}
