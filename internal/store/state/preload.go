package state

import (
	"slices"
	"sync"

	"github.com/leasefs/leasefs/internal/store/wire"
)

const (
	maxPreloadWorkers = 8
	missesPerWorker   = 4
)

// collectMisses appends the first keys of the spans that operation may access and whose state the
// cache does not know.
func collectMisses(misses []string, root *node, operation *wire.Operation) []string {
	addKey := func(key string) {
		if floor := root.findFloor(key); floor.key != key && !floor.gapKnown {
			misses = append(misses, key)
		}
	}
	addKey(operation.Key) // a transaction has the empty key, which is always cached
	for index := range operation.Compares {
		addKey(operation.Compares[index].Key)
	}
	for index := range operation.Success {
		misses = collectMisses(misses, root, &operation.Success[index])
	}
	return misses
}

// preloadEntries reads in parallel, and in key order, what applying entries would otherwise read
// from Pebble one seek at a time. It changes only the cache. The caller holds mutex.
func (engine *Engine) preloadEntries(entries []Entry) {
	root := engine.cache.root
	var misses []string
	for _, entry := range entries {
		for remaining := entry.Commands; len(remaining) > 0; {
			var command Command
			command, remaining, _ = cutCommand(remaining) // applyEntry reports all errors
			if operation, err := engine.parser.Parse(command.Kind, command.Payload); err == nil {
				misses = collectMisses(misses, root, operation)
			}
		}
	}
	slices.Sort(misses)
	misses = slices.Compact(misses)
	loaded := make([][]*record, len(misses))
	readers := make([]diskReader, min(len(misses)/missesPerWorker, maxPreloadWorkers))
	var workers sync.WaitGroup
	for worker := range readers {
		workers.Go(func() {
			reader := &readers[worker]
			reader.snapshot = engine.cache.disk.snapshot
			for index := worker * len(misses) / len(readers); index < (worker+1)*len(misses)/len(readers); index++ {
				loaded[index] = readGap(root, reader, misses[index], misses[index])
			}
			reader.closeIterator()
		})
	}
	workers.Wait()
	for _, reader := range readers {
		engine.cache.disk.recordError(reader.err)
	}
	// In ascending order, an insertion either resolves a later key or leaves its gap's end unchanged.
	for index, records := range loaded {
		if floor := engine.cache.root.findFloor(misses[index]); records != nil && floor.key != misses[index] && !floor.gapKnown {
			engine.cache.missCount++
			engine.cache.insertLoaded(records)
		}
	}
}
