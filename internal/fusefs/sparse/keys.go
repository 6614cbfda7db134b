package sparse

import "maps"

// Clone returns the entries.
func (m *Map[Key, Value]) Clone() map[Key]Value {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return maps.Clone(m.entries)
}
