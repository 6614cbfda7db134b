package state

import (
	"slices"
	"sync/atomic"

	"github.com/leasefs/leasefs/internal/kvproto/wire"
)

// writer modifies a cache and records an event for each change. One goroutine at a time uses it.
type writer struct {
	cache  cache
	events []event
	// tombstoneBytes is the result of the next TakeTombstoneBytes.
	tombstoneBytes atomic.Int64
}

// putKey applies put at revision and returns the previous record, or nil if the key did not exist.
func (current *writer) putKey(put *wire.Operation, revision int64) *record {
	written, replaced := current.cache.putKey(put.Key, put.Value, put.Lease, revision)
	change := event{revision: revision, subject: written, previous: replaced}
	current.events = append(current.events, change)
	return change.getPrevious()
}

// deleteKey returns the previous record, or nil if key did not exist.
func (current *writer) deleteKey(key string, revision int64) *record {
	previous := current.cache.resolveKey(key)
	if !previous.exists() || previous.getKey() != key {
		return nil
	}
	current.cache.deleteAtPosition(previous, revision)
	deletion := event{revision: revision, subject: previous, previous: previous, isDelete: true}
	if previous.modRevision == revision { // this transaction has put the key
		for _, earlier := range slices.Backward(current.events) {
			if earlier.revision != revision {
				break
			} else if earlier.subject.getKey() == previous.getKey() {
				deletion.previous = earlier.previous
			}
		}
	}
	current.events = append(current.events, deletion)
	return previous
}
