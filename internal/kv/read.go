package kv

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/leasefs/leasefs/internal/metrics"
	"github.com/leasefs/leasefs/internal/store/wire"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	readConcurrency = 2
	scanPageSize    = 1024
)

// Query selects keys. A Limit of 0 means all of them.
type Query struct {
	Span      Span
	Limit     int
	KeysOnly  bool
	CountOnly bool
	// AsksForLease asks for a ReadLease on a single key.
	AsksForLease bool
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
	Lease    ReadLease
}

type pendingRead struct {
	queries  []Query
	snapshot Snapshot
	err      error
	done     chan struct{}
}

// readQueue holds the reads that are not yet sent. A sender removes reads before it sends them, so
// a read never joins a request that is already in flight.
type readQueue struct {
	mutex   sync.Mutex
	pending []*pendingRead
	// idleBuffers has a buffer for each further request that may be in flight. While it has any,
	// pending is empty.
	idleBuffers [][]byte
}

// Read answers up to MaxWidth queries atomically, in a request shared with concurrent callers.
func (c *Client) Read(ctx context.Context, queries ...Query) (Snapshot, error) {
	read := &pendingRead{queries: queries}
	if buffer, isIdle := c.reads.takeBufferOrEnqueue(read); isIdle {
		buffer = c.sendReads(ctx, []*pendingRead{read}, buffer)
		if batch := c.reads.takeBatchOrReturn(buffer); len(batch) > 0 {
			wait.Go(func() { c.serveReads(batch, buffer) })
		}
		return read.snapshot, read.err
	}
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

// ReadAlone is Read in a request of its own, for large results and for reads that must not queue.
func (c *Client) ReadAlone(ctx context.Context, queries ...Query) (Snapshot, error) {
	read := &pendingRead{queries: queries}
	c.sendReads(ctx, []*pendingRead{read}, nil)
	return read.snapshot, read.err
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

func (c *Client) serveReads(batch []*pendingRead, buffer []byte) {
	for ; len(batch) > 0; batch = c.reads.takeBatchOrReturn(buffer) {
		buffer = c.sendReads(c.lifetime, batch, buffer)
		for _, read := range batch {
			close(read.done)
		}
	}
}

func (q *readQueue) takeBufferOrEnqueue(read *pendingRead) (buffer []byte, isIdle bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if last := len(q.idleBuffers) - 1; last >= 0 {
		buffer, q.idleBuffers = q.idleBuffers[last], q.idleBuffers[:last]
		return buffer, true
	}
	read.done, q.pending = make(chan struct{}), append(q.pending, read)
	return nil, false
}

// takeBatchOrReturn takes buffer back if no read is pending.
func (q *readQueue) takeBatchOrReturn(buffer []byte) []*pendingRead {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.pending) == 0 {
		q.idleBuffers = append(q.idleBuffers, buffer)
		return nil
	}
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

// sendReads encodes the request in buffer, and returns that for reuse.
func (c *Client) sendReads(ctx context.Context, batch []*pendingRead, buffer []byte) []byte {
	request := txnEncoder{wire.Encoder{Buffer: buffer[:0]}, c.prefix}
	queryCount := 0
	for _, read := range batch {
		for _, query := range read.queries {
			request.appendQuery(txnSuccess, query)
		}
		queryCount += len(read.queries)
	}
	start, mark := time.Now(), c.holder.writes.GetMark()
	request.AppendInteger(wire.FieldReadLease, int64(c.holder.id.Load()))
	response, err := c.transact(ctx, &request)
	metrics.StoreReadDuration.Observe(time.Since(start).Seconds())
	metrics.StoreQueries.Add(float64(queryCount))
	if err == nil && len(response.results) != queryCount {
		err = fmt.Errorf("the store answered %d of %d queries", len(response.results), queryCount)
	}
	for _, read := range batch {
		if read.err = err; err == nil {
			read.snapshot = Snapshot{Results: response.results[:len(read.queries)], Revision: response.revision, Lease: ReadLease{response.leaseDuration, mark}}
			response.results = response.results[len(read.queries):]
		}
	}
	return request.Buffer
}
