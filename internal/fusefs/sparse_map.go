package fusefs

import (
	"sync"
	"sync/atomic"
)

// sparseMap is a concurrent map that is usually empty, and then costs one flag test. Its mutex is a leaf.
type sparseMap[Key, Value comparable] struct {
	hasEntries atomic.Bool
	mutex      sync.Mutex
	entries    map[Key]Value
}

// get returns the zero Value for an absent key.
func (m *sparseMap[Key, Value]) get(key Key) (value Value) {
	if m.hasEntries.Load() {
		m.mutex.Lock()
		value = m.entries[key]
		m.mutex.Unlock()
	}
	return value
}

func (m *sparseMap[Key, Value]) set(key Key, value Value) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.entries == nil {
		m.entries = map[Key]Value{}
	}
	m.entries[key] = value
	m.hasEntries.Store(true)
}

// remove deletes key if it has value.
func (m *sparseMap[Key, Value]) remove(key Key, value Value) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.entries[key] == value {
		delete(m.entries, key)
	}
	m.hasEntries.Store(len(m.entries) > 0)
}
