package sparse

import "maps"

// Clone returns the entries.
func (m *Map[Key, Value]) Clone() map[Key]Value {
	if !m.hasEntries.Load() {
		return nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return maps.Clone(m.entries)
}
