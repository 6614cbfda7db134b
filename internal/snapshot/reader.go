package snapshot

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

const (
	cachedSegmentCount = 512
	segmentKeysPerRead = 256
	// readTimeout ends the wait for a quorum.
	readTimeout = 30 * time.Second
)

// Reader is the Source of a stored snapshot. It is safe for concurrent use.
type Reader struct {
	Record meta.Snapshot

	client      *kv.Client
	segmentKeys []string
	// incompleteClasses are those that a missing segment may belong to.
	incompleteClasses []meta.Class
	// cache is direct-mapped by the index in segmentKeys.
	cache [cachedSegmentCount]atomic.Pointer[segment]
}

type segment struct {
	index int
	pairs []kv.Pair
}

// Open returns a Reader of the complete snapshot with that name.
func Open(ctx context.Context, client *kv.Client, name string) (*Reader, error) {
	record, err := findRecord(ctx, client, name)
	if err != nil {
		return nil, err
	}
	return OpenRecord(ctx, client, record)
}

func findRecord(ctx context.Context, client *kv.Client, name string) (meta.Snapshot, error) {
	c, err := readCatalog(ctx, client)
	if err != nil {
		return meta.Snapshot{}, err
	}
	return c.findComplete(name)
}

// OpenRecord returns a Reader of the snapshot with the id of record, or ErrNotFound unless that is complete.
func OpenRecord(ctx context.Context, client *kv.Client, record meta.Snapshot) (*Reader, error) {
	r, err := listSegments(ctx, client, record)
	if err != nil {
		return nil, err
	} else if err := r.checkSegmentCount(ctx); err != nil {
		return nil, err
	}
	return r, nil
}

func listSegments(ctx context.Context, client *kv.Client, record meta.Snapshot) (*Reader, error) {
	r := &Reader{Record: record, client: client}
	for remaining, hasMore := meta.ClassSnapshotSegment.GetSpan(r.Record.ID), true; hasMore; {
		state, err := client.ReadAlone(ctx, kv.Query{Span: remaining, Limit: segmentKeysPerRead, KeysOnly: true})
		if err != nil {
			return nil, err
		}
		for _, pair := range state.Results[0].Pairs {
			r.segmentKeys, remaining = append(r.segmentKeys, pair.Key), remaining.After(pair.Key)
		}
		hasMore = state.Results[0].More
	}
	return r, nil
}

func (r *Reader) checkSegmentCount(ctx context.Context) error {
	if !r.Record.IsComplete {
		return fmt.Errorf("snapshot %q: %w", r.Record.Name, ErrNotFound)
	} else if err := r.CheckExists(ctx); err != nil {
		return err
	} else if len(r.segmentKeys) != r.Record.SegmentCount {
		return fmt.Errorf("snapshot %q has %d segments, expected %d: %w", r.Record.Name, len(r.segmentKeys), r.Record.SegmentCount, meta.ErrCorrupt)
	}
	return nil
}

// CheckExists returns nil if the snapshot's blocks were held at least until the call.
func (r *Reader) CheckExists(ctx context.Context) error {
	return checkComplete(ctx, r.client, r.Record)
}

func checkComplete(ctx context.Context, client *kv.Client, record meta.Snapshot) error {
	pair, err := readStoredKey(ctx, client, meta.ClassSnapshot.Key(record.ID))
	if current, _ := meta.DecodeSnapshot(pair); err == nil && !current.IsComplete {
		return fmt.Errorf("snapshot %q was deleted: %w", record.Name, ErrNotFound)
	}
	return err
}

func readStoredKey(ctx context.Context, client *kv.Client, key string) (kv.Pair, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	return client.ReadKey(ctx, key)
}

// Scan implements Source. The values must not be modified.
func (r *Reader) Scan(ctx context.Context, span kv.Span) iter.Seq2[kv.Pair, error] {
	return func(yield func(kv.Pair, error) bool) {
		for index, _ := slices.BinarySearch(r.segmentKeys, meta.ClassSnapshotSegment.Key(r.Record.ID)+span.Start); index < len(r.segmentKeys); index++ {
			pairs, err := r.readSegment(ctx, index)
			if err == nil {
				err = r.checkGap(span, index, pairs[0].Key)
			}
			if err != nil {
				yield(kv.Pair{}, err)
				return
			}
			first, _ := slices.BinarySearchFunc(pairs, span.Start, func(pair kv.Pair, key string) int { return strings.Compare(pair.Key, key) })
			for _, pair := range pairs[first:] {
				if pair.Key >= span.End || !yield(pair, nil) {
					return
				}
			}
		}
		if err := r.checkGap(span, len(r.segmentKeys), span.End); err != nil {
			yield(kv.Pair{}, err)
		}
	}
}

// VerifySegments returns meta.ErrCorrupt if any segment fails its checksum.
func (r *Reader) VerifySegments(ctx context.Context) error {
	return r.VerifyRecords(ctx, func(kv.Pair) error { return nil })
}

// VerifyRecords is VerifySegments that also returns the first error of checkRecord.
func (r *Reader) VerifyRecords(ctx context.Context, checkRecord func(kv.Pair) error) error {
	for index := range r.segmentKeys {
		pairs, err := r.readSegment(ctx, index)
		for position := 0; position < len(pairs) && err == nil; position++ {
			err = checkRecord(pairs[position])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *Reader) readSegment(ctx context.Context, index int) ([]kv.Pair, error) {
	slot := &r.cache[index%cachedSegmentCount]
	if cached := slot.Load(); cached != nil && cached.index == index {
		return cached.pairs, nil
	}
	stored, err := readStoredKey(ctx, r.client, r.segmentKeys[index])
	if err != nil {
		return nil, err
	}
	pairs, err := meta.DecodeSegment(stored)
	if err != nil {
		return nil, cmp.Or(r.CheckExists(ctx), err)
	}
	slot.Store(&segment{index, pairs})
	return pairs, nil
}
