package subscription

// NeedsKey reports whether the file has a reader whose subscription is deferred.
func (m *Manager) NeedsKey(n *File) bool { return m.needsSubscription(n) }
