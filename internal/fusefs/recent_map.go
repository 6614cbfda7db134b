package fusefs

// maxRecentKeys is the number of other keys that a recentMap can store before it may drop one.
const maxRecentKeys = 1 << 14

// recentMap is a map of bounded size, for keys whose end no request announces. Its zero value is empty.
type recentMap[Key comparable, Value any] struct{ current, older map[Key]Value }

func (m *recentMap[Key, Value]) get(key Key) Value {
	if value, exists := m.current[key]; exists {
		return value
	}
	return m.older[key]
}

func (m *recentMap[Key, Value]) set(key Key, value Value) {
	m.setWithCapacity(key, value, maxRecentKeys)
}

// setWithCapacity is set with capacity in place of maxRecentKeys.
func (m *recentMap[Key, Value]) setWithCapacity(key Key, value Value, capacity int) {
	if m.current == nil || len(m.current) >= capacity {
		m.older, m.current = m.current, map[Key]Value{}
	}
	m.current[key] = value
}

func (m *recentMap[Key, Value]) remove(key Key) {
	delete(m.current, key)
	delete(m.older, key)
}
