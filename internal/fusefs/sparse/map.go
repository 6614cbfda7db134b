// Package sparse has a map for the state of rare events.
package sparse

import (
	"sync"
	"sync/atomic"
)

// Map is a concurrent map that is usually empty, and then costs one flag test. Its mutex is a leaf.
type Map[Key, Value comparable] struct {
	hasEntries atomic.Bool
	mutex      sync.Mutex
	entries    map[Key]Value
}

// Get returns the zero Value for an absent key.
func (m *Map[Key, Value]) Get(key Key) (value Value) {
	if m.hasEntries.Load() {
		m.mutex.Lock()
		value = m.entries[key]
		m.mutex.Unlock()
	}
	return value
}

// Set stores value under key.
func (m *Map[Key, Value]) Set(key Key, value Value) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.entries == nil {
		m.entries = map[Key]Value{}
	}
	m.entries[key] = value
	m.hasEntries.Store(true)
}

// Remove deletes key if it has value.
func (m *Map[Key, Value]) Remove(key Key, value Value) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.entries[key] == value {
		delete(m.entries, key)
	}
	m.hasEntries.Store(len(m.entries) > 0)
}
