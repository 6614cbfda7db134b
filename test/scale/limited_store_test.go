package scale

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/kvproto/wire"
	"github.com/leasefs/leasefs/test/simulation/memstore"
)

// The costs approximate a leader with four cores.
const (
	requestCost  = 25 * time.Microsecond
	byteCost     = 10 * time.Nanosecond
	networkDelay = 500 * time.Microsecond
)

const commitKind = "commit"

// leaderQueue serves the requests of all nodes in order, including those that have timed out. Its mutex is a leaf.
type leaderQueue struct {
	// costFactor multiplies each cost.
	costFactor float64

	mutex     sync.Mutex
	busyUntil time.Time
	maxDelay  time.Duration
	// countsByKind has the requests by the class of their first key, or by the name of the lease call.
	countsByKind map[string]requestCounts
}

type requestCounts struct{ requestCount, byteCount int }

func (c requestCounts) getCost() time.Duration {
	return time.Duration(c.requestCount)*requestCost + time.Duration(c.byteCount)*byteCost
}

// addWork returns the time until the queue is empty.
func (q *leaderQueue) addWork(kind string, added requestCounts) time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	counts := q.countsByKind[kind]
	q.countsByKind[kind] = requestCounts{counts.requestCount + added.requestCount, counts.byteCount + added.byteCount}
	delay := max(time.Until(q.busyUntil), 0) + time.Duration(float64(added.getCost())*q.costFactor)
	q.busyUntil, q.maxDelay = time.Now().Add(delay), max(q.maxDelay, delay)
	return delay
}

// takeCounts resets the counts. The description has the costliest kinds, divided by nodeCount.
func (q *leaderQueue) takeCounts(nodeCount int) (total requestCounts, description string) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	kinds := slices.SortedFunc(maps.Keys(q.countsByKind), func(x, y string) int {
		return cmp.Compare(q.countsByKind[y].getCost(), q.countsByKind[x].getCost())
	})
	var columns []string
	for _, kind := range kinds {
		counts := q.countsByKind[kind]
		total = requestCounts{total.requestCount + counts.requestCount, total.byteCount + counts.byteCount}
		columns = append(columns, fmt.Sprintf("%s %d/%d", kind, counts.requestCount/nodeCount, counts.byteCount/nodeCount>>10))
	}
	description = fmt.Sprintf("longest queue %v; requests/KiB for each node: %d/%d (%s)", q.maxDelay.Round(time.Millisecond),
		total.requestCount/nodeCount, total.byteCount/nodeCount>>10, strings.Join(columns[:min(len(columns), 9)], ", "))
	q.countsByKind, q.maxDelay = map[string]requestCounts{}, 0
	return total, description
}

// queuedConnection is one node's path to the leaderQueue.
type queuedConnection struct {
	memstore.Connection
	queue                             *leaderQueue
	isCutOff, hasExited, dropsCommits atomic.Bool
}

func (c *queuedConnection) enqueue(kind string, byteCount int) *memstore.Connection {
	delivery := memstore.Delivery{DropsRequest: true}
	if !c.isCutOff.Load() && (kind != commitKind || !c.dropsCommits.Load()) {
		delivery = memstore.Delivery{RequestDelay: networkDelay + c.queue.addWork(kind, requestCounts{1, byteCount}), ReplyDelay: networkDelay}
	}
	return &memstore.Connection{Store: c.Store, PlanDelivery: func() memstore.Delivery { return delivery }}
}

func getRequestKind(request []byte) string {
	var parser wire.Parser
	operation, err := parser.Parse(wire.KindTxn, request)
	if err != nil || parser.HasWrites || len(operation.Success) == 0 {
		return commitKind
	}
	return "read:" + strings.TrimPrefix(operation.Success[0].Key, kv.GetVolumePrefix(""))[:1]
}

func (c *queuedConnection) Txn(ctx context.Context, request []byte, timeout time.Duration) ([]byte, error) {
	kind := getRequestKind(request)
	response, err := c.enqueue(kind, len(request)).Txn(ctx, request, timeout)
	c.queue.addWork(kind, requestCounts{byteCount: len(response)})
	return response, err
}

func (c *queuedConnection) GrantLease(ctx context.Context, ttl time.Duration) (int64, error) {
	return c.enqueue("grant", 0).GrantLease(ctx, ttl)
}

func (c *queuedConnection) RenewLease(ctx context.Context, id int64) error {
	return c.enqueue("renew", 0).RenewLease(ctx, id)
}

func (c *queuedConnection) ReadLeaseAge(ctx context.Context, id int64) (time.Duration, error) {
	return c.enqueue("age", 0).ReadLeaseAge(ctx, id)
}

func (c *queuedConnection) RevokeLease(ctx context.Context, id int64) error {
	return c.enqueue("revoke", 0).RevokeLease(ctx, id)
}
