package state

import (
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/leasefs/leasefs/internal/store/wire"
)

const (
	// partitionCount exceeds maxWorkerCount, so that workers even out partitions of different cost.
	partitionCount = 12
	// One of about sampleInterval written keys is sampled, and sampleSize samples give new split keys.
	sampleInterval = 64
	sampleSize     = 16 * partitionCount
	// maxSampleBytes is the length to which a sampled key is truncated.
	maxSampleBytes = 128
)

// partitionSet splits a cache into key ranges that separate goroutines can write, and joins them again.
// The ranges follow the recent writes. They differ between replicas and have no effect on results.
type partitionSet struct {
	writers [partitionCount]writer
	// active is the partitions between splitCache and joinCache, in key order. startKeys has their first keys.
	active    []*writer
	startKeys []string

	sample    []string
	splitKeys [partitionCount]string
}

// sampleEvents moves the split keys to the quantiles of the written keys.
func (set *partitionSet) sampleEvents(events []event) {
	interval := sampleInterval
	if set.splitKeys[partitionCount-1] == "" {
		interval = 1
	}
	for index := rand.N(interval); index < len(events); index += 1 + rand.N(2*interval-1) {
		key := events[index].subject.getKey()
		if set.sample = append(set.sample, strings.Clone(key[:min(len(key), maxSampleBytes)])); len(set.sample) < sampleSize {
			continue
		}
		slices.Sort(set.sample)
		for quantile := 1; quantile < partitionCount; quantile++ {
			set.splitKeys[quantile] = set.sample[quantile*sampleSize/partitionCount]
		}
		set.sample = set.sample[:0]
		return
	}
}

// splitCache moves the records of whole to partitions that start at the floors of the sorted splitKeys.
// whole must not be used until joinCache.
func (set *partitionSet) splitCache(whole *cache, splitKeys *[partitionCount]string) {
	set.active, set.startKeys = set.active[:0], set.startKeys[:0]
	endKey := ""
	for index, splitKey := range slices.Backward(splitKeys[:]) {
		root := whole.root
		if index > 0 {
			if endKey != "" && splitKey >= endKey { // it has the same floor as the next split key
				continue
			} else if root = whole.detachFromFloor(splitKey); root == nil {
				continue
			}
		}
		part := &set.writers[index].cache
		part.root, part.startKey, part.endKey = root, root.records[0].getKey(), endKey
		part.generation, part.epoch, part.frozenRevision = whole.generation, whole.epoch, whole.frozenRevision
		part.disk.snapshot = whole.disk.snapshot
		part.collapseRoot()
		set.active, set.startKeys, endKey = append(set.active, &set.writers[index]), append(set.startKeys, part.startKey), part.startKey
	}
	slices.Reverse(set.active)
	slices.Reverse(set.startKeys)
}

func (set *partitionSet) joinCache(whole *cache) {
	for index, partition := range set.active {
		part := &partition.cache
		if index == 0 {
			whole.root = part.root
		} else {
			whole.appendTree(part.root)
		}
		part.disk.closeIterator()
		whole.disk.recordError(part.disk.err)
		whole.recordBytes, whole.missCount = whole.recordBytes+part.recordBytes, whole.missCount+part.missCount
		part.root, part.disk.snapshot, part.recordBytes, part.missCount = nil, nil, 0, 0
	}
}

// advanceView is recycler.advanceView for the partitions of the last split since the previous call. For the
// others, the reuse of nodes is only postponed.
func (set *partitionSet) advanceView(firstFreeGeneration uint64) {
	for _, partition := range set.active {
		partition.cache.recycler.advanceView(firstFreeGeneration)
	}
	set.active = set.active[:0]
}

// findPartition returns the index in active of the partition that holds span.Key, and whether it holds all of span.
func (set *partitionSet) findPartition(span wire.Span) (index int, isContained bool) {
	for end := len(set.startKeys); end-index > 1; {
		if middle := (index + end) / 2; set.startKeys[middle] <= span.Key {
			index = middle
		} else {
			end = middle
		}
	}
	if span.End == "" || index == len(set.startKeys)-1 {
		return index, true
	}
	_, endKey := span.Bounds()
	return index, endKey != "" && endKey <= set.startKeys[index+1]
}
