package state

import (
	"sync"

	"github.com/leasefs/leasefs/internal/kvproto/wire"
)

const (
	// maxPreloadCount bounds the records that are loaded ahead for one gap in a range without a limit.
	maxPreloadCount = 4096
	// One goroutine reads each rangesPerReader ranges of a load, up to maxReaderCount goroutines.
	rangesPerReader = 16
	maxReaderCount  = 16
	// One goroutine searches each bytesPerFinder of a follower's commands for cold keys. The leader does that on its event
	// loops, so with one goroutine a follower would be the slower.
	bytesPerFinder = 256 << 10
	maxFinderCount = 6
)

// storedRange is a part of an unknown gap of the cache: from start up to the first key that is at
// least end, up to gapEnd, or maxCount records. An empty end or gapEnd is no bound.
//
// It is read without Engine.mutex. The invariant of cache makes it valid for whatever part is still
// unknown when it is inserted, provided that the cache still refers to snapshot.
type storedRange struct {
	start, end, gapEnd string
	maxCount           int

	snapshot *diskSnapshot
	// records starts with the one of start. gapKnown in the last one refers to gapEnd.
	records []*record
}

// readRecords leaves records empty after an error.
func (loaded *storedRange) readRecords(disk *diskReader) {
	loaded.snapshot = disk.snapshot
	if loaded.start == loaded.end { // unlike a seek, this uses the Bloom filters
		if stored := disk.getRecord(loaded.start); stored != nil && disk.err == nil {
			loaded.records = []*record{stored}
			return
		}
	}
	records := []*record{newRecord(loaded.start, "")}
	reachedGapEnd := disk.scanRecords(loaded.start, loaded.gapEnd, func(stored *record) bool {
		if stored.getKey() == loaded.start {
			records[0] = stored
		} else {
			records[len(records)-1].gapKnown = true
			records = append(records, stored)
		}
		return (loaded.end == "" || stored.getKey() < loaded.end) && len(records) <= loaded.maxCount
	})
	if records[len(records)-1].gapKnown = reachedGapEnd; disk.err == nil {
		loaded.records = records
	}
}

// readRanges reads ranges concurrently. It ignores errors, which Apply gets again from its own read.
func readRanges(snapshot *diskSnapshot, ranges []storedRange) {
	readerCount := min((len(ranges)+rangesPerReader-1)/rangesPerReader, maxReaderCount)
	runTasks(readerCount, func(reader int) {
		disk := diskReader{snapshot: snapshot}
		defer disk.closeIterator()
		for index := reader; index < len(ranges); index += readerCount {
			ranges[index].readRecords(&disk)
		}
	})
}

// missFinder collects the parts of unknown gaps that requests may access, in any branch.
type missFinder struct {
	parser wire.Parser
	root   snapshot
	// skipsReads is set where nobody waits for the response.
	skipsReads bool
	misses     []storedRange
	missedKeys map[string]struct{}
}

var missFinders = sync.Pool{New: func() any { return &missFinder{missedKeys: map[string]struct{}{}} }}

// findMisses returns ranges whose bounds alias the commands.
func findMisses(root snapshot, commands []pendingCommand, skipsReads bool) []storedRange {
	finder := missFinders.Get().(*missFinder)
	finder.root, finder.skipsReads = root, skipsReads
	for _, command := range commands {
		finder.parser.Reset()
		if request := command.getParsedRequest(); request != nil {
			finder.visitOperation(request)
		} else if request, err := finder.parser.ParseNext(command.Kind, command.Payload, command.outcomes); err == nil {
			finder.visitOperation(request)
		}
	}
	misses := finder.misses
	finder.root, finder.misses = snapshot{}, nil
	clear(finder.missedKeys)
	missFinders.Put(finder)
	return misses
}

func (finder *missFinder) visitOperation(operation *wire.Operation) {
	switch {
	case operation.Kind == wire.KindTxn:
		for index := range operation.Compares {
			finder.visitSpan(operation.Compares[index].Span, maxLoadCount)
		}
		for _, branch := range [...][]wire.Operation{operation.Success, operation.Failure} {
			for index := range branch {
				finder.visitOperation(&branch[index])
			}
		}
	case operation.Kind == wire.KindRange && finder.skipsReads:
	case operation.Limit > 0 && operation.Limit < maxPreloadCount:
		finder.visitSpan(operation.Span, int(operation.Limit)+1)
	default:
		finder.visitSpan(operation.Span, maxPreloadCount)
	}
}

// visitSpan covers the first maxCount existing keys of span.
func (finder *missFinder) visitSpan(span wire.Span, maxCount int) {
	if span.End == "" {
		finder.visitKey(span.Key)
		return
	}
	start, end := span.Bounds()
	var beforeGap *record // the previous record, if an unknown gap follows it
	addGap := func(gapEnd string) {
		if beforeGap == nil {
			return
		}
		if gapStart := max(start, beforeGap.getKey()+"\x00"); isBelowBound(gapStart, gapEnd) && isBelowBound(gapStart, end) {
			finder.misses = append(finder.misses, storedRange{start: gapStart, end: end, gapEnd: gapEnd, maxCount: maxCount})
		}
	}
	visitCount := 0
	if finder.root.ascendFromFloor(start, func(cached *record) bool {
		addGap(cached.getKey())
		if beforeGap = cached; cached.gapKnown {
			beforeGap = nil
		}
		if visitCount++; cached.exists() && cached.getKey() >= start {
			maxCount--
		}
		return isBelowBound(cached.getKey(), end) && maxCount > 0 && visitCount < maxInlineVisits
	}) {
		addGap("")
	}
}

func (finder *missFinder) visitKey(key string) {
	if finder.root.isCached(key) {
		return
	}
	if _, isRepeated := finder.missedKeys[key]; !isRepeated {
		finder.missedKeys[key] = struct{}{}
		finder.misses = append(finder.misses, storedRange{start: key, end: key, gapEnd: finder.root.findSuccessorKey(key), maxCount: 1})
	}
}

// isBelowBound reports whether key precedes bound. An empty bound follows all keys.
func isBelowBound(key, bound string) bool { return bound == "" || key < bound }

// loadQueue holds the ranges that were read for the cache until somebody has Engine.mutex.
type loadQueue struct {
	mutex  sync.Mutex
	ranges []storedRange
}

func (queue *loadQueue) pushRanges(ranges []storedRange) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	for _, loaded := range ranges {
		loaded.start, loaded.end = "", "" // they alias a request
		queue.ranges = append(queue.ranges, loaded)
	}
}

func (queue *loadQueue) takeRanges() (ranges []storedRange) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	ranges, queue.ranges = queue.ranges, nil
	return ranges
}

// HasColdKeys reports, without blocking, whether Apply may have to read the disk for command.
// result is the one that Apply will get.
func (engine *Engine) HasColdKeys(command Command, result *Result) bool {
	if command.Kind >= kindGrantLease {
		return false
	}
	current, err := engine.acquireView(false)
	if err != nil {
		return true
	}
	defer current.release()
	return current.root.unknownGaps != 0 && len(findMisses(current.root, []pendingCommand{{Command: command, result: result}}, false)) > 0
}

// LoadKeys reads the cold keys of command for the next call of Apply. It delays neither Apply nor readers, and
// changes no result: Apply itself reads whatever is missing by then.
func (engine *Engine) LoadKeys(command Command, result *Result) {
	for range 2 { // a checkpoint can invalidate the first attempt
		current, err := engine.acquireView(true)
		if err != nil {
			return
		}
		misses := findMisses(current.root, []pendingCommand{{Command: command, result: result}}, result == nil)
		readRanges(current.disk, misses)
		engine.loads.pushRanges(misses)
		current.release()
		if !current.disk.isReplaced.Load() {
			return
		}
	}
}

// loadForeignKeys caches the cold keys of the commands that another replica has proposed. Its disk
// reads overlap, while those of execution would follow each other. The caller holds mutex.
func (engine *Engine) loadForeignKeys(commands []pendingCommand) {
	if engine.cache.root.unknownGaps == 0 || len(commands) == 0 || commands[0].result != nil {
		return
	}
	size := 0
	for _, command := range commands {
		size += len(command.Payload)
	}
	var misses [maxFinderCount][]storedRange
	taskCount := min(1+size/bytesPerFinder, maxFinderCount)
	runTasks(taskCount, func(task int) {
		misses[task] = findMisses(engine.cache.root, commands[task*len(commands)/taskCount:(task+1)*len(commands)/taskCount], true)
		readRanges(engine.cache.disk.snapshot, misses[task])
	})
	for _, ranges := range misses {
		engine.cache.insertRanges(ranges)
	}
}

// admitRange caches the first keys of [start, end), which a reader of current has missed. Without it, a key or an empty
// range that is often read but never written would stay uncached for good after an eviction or a restart.
func (engine *Engine) admitRange(current *view, start, end string) {
	ranges := []storedRange{{start: start, end: end, gapEnd: current.root.findSuccessorKey(start), maxCount: maxLoadCount}}
	readRanges(current.disk, ranges)
	if engine.loads.pushRanges(ranges); !engine.mutex.TryLock() {
		return
	}
	defer engine.mutex.Unlock()
	if engine.failure == nil {
		engine.cache.insertRanges(engine.loads.takeRanges())
		engine.publishView()
	}
}
