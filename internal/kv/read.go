package kv

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/leasefs/leasefs/internal/kvproto/wire"
	"github.com/leasefs/leasefs/internal/metrics"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// Reads wait while this many requests are in flight, and then share one. The requests of a multiplexed
	// connection share system calls without waiting.
	readConcurrency            = 2
	multiplexedReadConcurrency = 16

	scanPageSize = 1024
)

// Query selects keys. A Limit of 0 means all of them.
type Query struct {
	Span      Span
	Limit     int
	KeysOnly  bool
	CountOnly bool
	// IsUntracked keeps the result out of Operation.GetReaders.
	IsUntracked bool
	LeaseScope  LeaseScope
	// LeaseSubject, unless it is 0, replaces LeaseScope. It asks for a lease if the key exists, which AskForFormerHolders finds under this subject.
	LeaseSubject uint64
}

// Get returns the query for one key.
func Get(key string) Query { return Query{Span: Key(key)} }

// List returns the query for all keys with a prefix.
func List(prefix string) Query { return Query{Span: Prefix(prefix)} }

// Pair is a stored key and its value. The zero Pair stands for an absent key.
type Pair struct {
	Key            string
	Value          []byte
	CreateRevision int64
	ModRevision    int64
}

// Exists reports whether the key is present.
func (p Pair) Exists() bool { return p.ModRevision != 0 }

// Result answers one Query. Count is valid only for a query without a Limit.
type Result struct {
	Pairs []Pair
	Count int64
	More  bool
	Lease ReadLease
}

// GetFirst returns the first pair, or the zero Pair.
func (r Result) GetFirst() Pair {
	if len(r.Pairs) == 0 {
		return Pair{}
	}
	return r.Pairs[0]
}

// Snapshot holds the results of queries that were all answered at Revision.
type Snapshot struct {
	Results  []Result
	Revision int64
}

type pendingRead struct {
	queries  []Query
	snapshot Snapshot
	err      error
	done     chan struct{}
	// enqueuedAt is a monotonic time.
	enqueuedAt time.Duration
}

// readQueue holds the reads that are not yet sent. A sender removes reads before it sends them, so
// a read never joins a request that is already in flight.
type readQueue struct {
	client  *Client
	mutex   sync.Mutex
	pending []*pendingRead
	// senderCount is the number of requests in flight. While pending is not empty, it is positive or the pacer is armed.
	senderCount int
	idleBuffers [][]byte
}

// linearizingQuery fills a transaction without operations. Any member of etcd answers such a one from its own state, whose
// conditions can be stale, and whose older revision would pass for a rollback.
var linearizingQuery = Query{Span: Key("\x00"), CountOnly: true}

// Read answers up to MaxWidth queries atomically, in a request that concurrent callers may share.
func (c *Client) Read(ctx context.Context, queries ...Query) (Snapshot, error) {
	buffer, read := c.reads.takeBufferOrEnqueue(queries, c.getReadConcurrency())
	if read != nil {
		return c.waitForRead(ctx, read)
	}
	snapshot, err := c.sendQueries(ctx, queries, &buffer)
	if batch := c.reads.takeBatchOrReturn(buffer, c.getReadConcurrency()); len(batch) > 0 {
		c.startReads(batch, buffer)
	}
	return snapshot, err
}

func (c *Client) waitForRead(ctx context.Context, read *pendingRead) (Snapshot, error) {
	select {
	case <-read.done:
		return read.snapshot, read.err
	case <-c.lifetime.Done():
		return Snapshot{}, c.lifetime.Err()
	case <-ctx.Done():
		c.reads.mutex.Lock()
		c.reads.pending = slices.DeleteFunc(c.reads.pending, func(other *pendingRead) bool { return other == read })
		c.reads.mutex.Unlock()
		return Snapshot{}, fmt.Errorf("read from the key store: %w", ctx.Err())
	}
}

// ReadKey returns the pair of one key.
func (c *Client) ReadKey(ctx context.Context, key string) (Pair, error) {
	snapshot, err := c.Read(ctx, Get(key))
	if err != nil {
		return Pair{}, err
	}
	return snapshot.Results[0].GetFirst(), nil
}

// ReadAlone is Read in a request of its own to the leader, for large results and for reads that must not queue.
func (c *Client) ReadAlone(ctx context.Context, queries ...Query) (Snapshot, error) {
	c.pacer.noteUnpacedSend()
	return c.sendQueries(ctx, queries, new([]byte))
}

// ReadWithoutQueue is Read in a request of its own, unless the leader paces its clients.
func (c *Client) ReadWithoutQueue(ctx context.Context, queries ...Query) (Snapshot, error) {
	if c.IsCongested() {
		return c.Read(ctx, queries...)
	}
	return c.sendQueries(ctx, queries, new([]byte))
}

// Scan yields the pairs of span in key order. Each page is a separate read, so it is not a snapshot.
func (c *Client) Scan(ctx context.Context, span Span) iter.Seq2[Pair, error] {
	return func(yield func(Pair, error) bool) {
		for remaining := span; ; {
			snapshot, err := c.ReadAlone(ctx, Query{Span: remaining, Limit: scanPageSize})
			if err != nil {
				yield(Pair{}, err)
				return
			}
			page := snapshot.Results[0]
			for _, pair := range page.Pairs {
				if !yield(pair, nil) {
					return
				}
			}
			if !page.More {
				return
			}
			remaining = span.After(page.Pairs[len(page.Pairs)-1].Key)
		}
	}
}

// startReads sends batch, and further batches until no read is pending.
func (c *Client) startReads(batch []*pendingRead, buffer []byte) {
	wait.Go(func() {
		for batch, buffer := batch, buffer; len(batch) > 0; batch = c.reads.takeBatchOrReturn(buffer, c.getReadConcurrency()) {
			c.sendBatch(batch, &buffer)
		}
	})
}

func (c *Client) sendBatch(batch []*pendingRead, buffer *[]byte) {
	var queries []Query
	start := wait.GetMonotonicTime()
	for _, read := range batch {
		queries = append(queries, read.queries...)
		metrics.StoreReadWait.Observe((start - read.enqueuedAt).Seconds())
	}
	snapshot, err := c.sendQueries(c.lifetime, queries, buffer)
	for _, read := range batch {
		if read.snapshot, read.err = snapshot, err; err == nil {
			read.snapshot.Results, snapshot.Results = slices.Clip(snapshot.Results[:len(read.queries)]), snapshot.Results[len(read.queries):]
			for index := range read.snapshot.Results {
				read.snapshot.Results[index].Lease.addQueueTime(start - read.enqueuedAt)
			}
		}
		close(read.done)
	}
}

// takeBufferOrEnqueue returns the queued read, or nil if the caller has become a sender.
func (q *readQueue) takeBufferOrEnqueue(queries []Query, maxSenders int) (buffer []byte, read *pendingRead) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.senderCount >= maxSenders || !q.client.pacer.maySend(q) {
		read = &pendingRead{queries: append([]Query(nil), queries...), done: make(chan struct{}), enqueuedAt: wait.GetMonotonicTime()}
		q.pending = append(q.pending, read)
		return nil, read
	}
	return q.addSender(), nil
}

// addSender requires mutex.
func (q *readQueue) addSender() (buffer []byte) {
	q.senderCount++
	if last := len(q.idleBuffers) - 1; last >= 0 {
		buffer, q.idleBuffers = q.idleBuffers[last], q.idleBuffers[:last]
	}
	return buffer
}

func (q *readQueue) sendPaced() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.pending) > 0 && q.senderCount < q.client.getReadConcurrency() && q.client.pacer.maySend(q) {
		q.client.startReads(q.cutBatch(), q.addSender())
	}
}

// takeBatchOrReturn takes buffer back if no read is pending, or the other senders suffice.
func (q *readQueue) takeBatchOrReturn(buffer []byte, maxSenders int) []*pendingRead {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.pending) == 0 || q.senderCount > maxSenders || !q.client.pacer.maySend(q) {
		q.senderCount--
		q.idleBuffers = append(q.idleBuffers, buffer)
		return nil
	}
	return q.cutBatch()
}

// cutBatch requires mutex.
func (q *readQueue) cutBatch() []*pendingRead {
	readCount, queryCount := 0, 0
	for _, read := range q.pending {
		if queryCount += len(read.queries); queryCount > maxTransactionWidth && readCount > 0 {
			break
		}
		readCount++
	}
	batch := q.pending[:readCount:readCount]
	q.pending = q.pending[readCount:]
	return batch
}

// sendQueries encodes the request in buffer, which it may grow.
func (c *Client) sendQueries(ctx context.Context, queries []Query, buffer *[]byte) (Snapshot, error) {
	if len(queries) == 0 {
		snapshot, err := c.sendQueries(ctx, []Query{linearizingQuery}, buffer)
		return Snapshot{Revision: snapshot.Revision}, err
	}
	request := txnEncoder{wire.Encoder{Buffer: (*buffer)[:0]}, c.prefix}
	for _, query := range queries {
		request.appendQuery(txnSuccess, query)
	}
	start, mark := wait.GetMonotonicTime(), c.holder.writes.GetMark()
	c.appendLeaseHolder(&request)
	*buffer = request.Buffer
	response, err := c.transact(ctx, &request, queries...)
	latency := wait.GetMonotonicTime() - start
	c.holder.readLatency.addSample(latency)
	metrics.StoreReadDuration.Observe(latency.Seconds())
	metrics.StoreQueries.Add(float64(len(queries)))
	if err != nil {
		return Snapshot{}, err
	} else if len(response.results) != len(queries) {
		return Snapshot{}, fmt.Errorf("the store answered %d of %d queries", len(response.results), len(queries))
	}
	response.setLeases(queries, mark)
	return Snapshot{Results: response.results, Revision: response.revision}, nil
}
