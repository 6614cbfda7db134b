package state

import "slices"

// speculation is an entry that has been executed in the cache, but is not known to be committed.
type speculation struct {
	index, term uint64
	result      version
	events      []event
}

// Speculate executes entry before it is committed, so that execution overlaps replication. It sets entry.Results,
// which the caller must not reveal until Apply has returned for the same entry. Nothing else is visible until then: not
// to readers, watches or checkpoints. Apply discards the effects if it gets another entry for that index.
//
// It returns false, without an effect on the state, unless entry follows the last executed one and has only
// requests for keys.
func (engine *Engine) Speculate(entry Entry) bool {
	engine.mutex.cache.Lock()
	defer engine.mutex.cache.Unlock()
	defer engine.clearCommands()
	if engine.queueCommands(entry) != nil || slices.ContainsFunc(engine.commands, pendingCommand.isForLease) || !engine.beginSpeculation(entry.Index) {
		return false
	}
	engine.executeCommands(false)
	engine.mutex.applied.Lock()
	defer engine.mutex.applied.Unlock()
	engine.speculations = append(engine.speculations, speculation{entry.Index, entry.Term, engine.takeVersion(), engine.events})
	engine.events, engine.spareEvents = engine.spareEvents, nil
	if engine.cache.disk.err != nil { // Apply reports it.
		engine.discardSpeculations()
	}
	return len(engine.speculations) > 0
}

// beginSpeculation reports whether the entry at index is the next one to execute. The caller holds mutex.cache.
func (engine *Engine) beginSpeculation(index uint64) bool {
	engine.mutex.applied.Lock()
	defer engine.mutex.applied.Unlock()
	if engine.failure != nil || index != engine.metadata.Index+uint64(len(engine.speculations))+1 {
		return false
	}
	if engine.published.Load() == nil {
		engine.publishView() // It sets engine.applied.
	}
	return true
}

// commitSpeculations applies the first entries, as far as Speculate has executed them, and returns the others. The
// caller holds mutex.applied.
func (engine *Engine) commitSpeculations(entries []Entry) []Entry {
	for ; len(entries) > 0 && len(engine.speculations) > 0 && engine.failure == nil; entries = entries[1:] {
		oldest := engine.speculations[0]
		if oldest.index != entries[0].Index || oldest.term != entries[0].Term {
			break
		}
		engine.speculations = slices.Delete(engine.speculations, 0, 1)
		engine.metadata.Index, engine.metadata.Term = oldest.index, oldest.term
		engine.updateLeaseKeys(oldest.events)
		engine.publishVersion(oldest.result)
		engine.spareEvents = engine.publishEvents(oldest.events, oldest.result.revision)
	}
	return entries
}

// discardSpeculations returns the cache to the applied state. The caller holds mutex.
func (engine *Engine) discardSpeculations() {
	if len(engine.speculations) == 0 {
		return
	}
	engine.speculations = nil
	engine.cache.revertTo(engine.applied.root)
	engine.cache.recordBytes, engine.cache.revision = engine.applied.recordBytes, engine.applied.revision
}
