// Package records reads the records of a live volume without joining it: whole key classes in
// parallel, one file consistently, and the paths of inodes.
package records

import (
	"context"
	"math/big"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/kv"
)

const (
	scanConcurrency = 16
	// After a page with more than scanPageBytes, the next ones of that scan are shorter than scanPageSize.
	scanPageSize  = 1024
	scanPageBytes = 4 << 20
	// A page that has not arrived after pageTimeout may be too large for the store or the network. It is read
	// again with minPageSize, at which even the largest inodes take about scanPageBytes.
	pageTimeout = 3 * time.Second
	minPageSize = 32
	// midpointBytes is the length of the key prefix that a span is split on.
	midpointBytes = 40
)

// Scan passes the pairs that query selects to visit, in pages, concurrently and in no order. A key
// that exists throughout the call is visited exactly once.
//
// The rest of a span is halved after each page. That spreads the work without knowledge of the key
// distribution, and keeps spans narrow for etcd, which counts a limited range to its end.
func Scan(ctx context.Context, client *kv.Client, query kv.Query, visit func([]kv.Pair) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(scanConcurrency)
	var pageSize atomic.Int64
	pageSize.Store(scanPageSize)
	var scanSpan func(span kv.Span) error
	scanSpan = func(span kv.Span) error {
		for pending := []kv.Span{span}; len(pending) > 0; {
			span, pending = pending[len(pending)-1], pending[:len(pending)-1]
			snapshot, err := readPage(ctx, client, kv.Query{Span: span, Limit: int(pageSize.Load()), KeysOnly: query.KeysOnly})
			if err != nil {
				return err
			}
			page := snapshot.Results[0]
			if page.More {
				pageSize.Store(int64(fitPageSize(page.Pairs)))
				for _, half := range splitSpan(span.After(page.Pairs[len(page.Pairs)-1].Key)) {
					if !group.TryGo(func() error { return scanSpan(half) }) {
						pending = append(pending, half)
					}
				}
			}
			if err := visit(page.Pairs); err != nil {
				return err
			}
		}
		return nil
	}
	group.Go(func() error { return scanSpan(query.Span) })
	return group.Wait()
}

func readPage(ctx context.Context, client *kv.Client, query kv.Query) (kv.Snapshot, error) {
	pageContext, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	if snapshot, err := client.ReadAlone(pageContext, query); err == nil || pageContext.Err() == nil {
		return snapshot, err
	}
	query.Limit = minPageSize
	return client.ReadAlone(ctx, query)
}

// fitPageSize returns the size of a page of pairs like those of page, which is not empty. It grows gradually, because
// a short page may end just before large values.
func fitPageSize(page []kv.Pair) int {
	byteCount := 1
	for _, pair := range page {
		byteCount += len(pair.Value)
	}
	return min(1+len(page)*scanPageBytes/byteCount, 2*len(page), scanPageSize)
}

func splitSpan(span kv.Span) []kv.Span {
	sum := new(big.Int)
	for _, key := range []string{span.Start, span.End} {
		padded := make([]byte, midpointBytes)
		copy(padded, key)
		sum.Add(sum, new(big.Int).SetBytes(padded))
	}
	midpoint := string(sum.Rsh(sum, 1).FillBytes(make([]byte, midpointBytes)))
	if midpoint <= span.Start || midpoint >= span.End {
		return []kv.Span{span}
	}
	return []kv.Span{{Start: span.Start, End: midpoint}, {Start: midpoint, End: span.End}}
}

// ScanEach is Scan with one call of visit for each pair.
func ScanEach(ctx context.Context, client *kv.Client, query kv.Query, visit func(kv.Pair) error) error {
	return Scan(ctx, client, query, func(pairs []kv.Pair) error {
		for _, pair := range pairs {
			if err := visit(pair); err != nil {
				return err
			}
		}
		return nil
	})
}

// ReadKeys returns the pair of each key, all at one revision. It takes up to kv.MaxWidth keys.
func ReadKeys(ctx context.Context, client *kv.Client, keys ...string) ([]kv.Pair, error) {
	queries := make([]kv.Query, len(keys))
	for index, key := range keys {
		queries[index] = kv.Get(key)
	}
	snapshot, err := client.ReadAlone(ctx, queries...)
	pairs := make([]kv.Pair, len(snapshot.Results))
	for index, result := range snapshot.Results {
		pairs[index] = result.GetFirst()
	}
	return pairs, err
}
