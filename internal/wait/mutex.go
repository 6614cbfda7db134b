package wait

import (
	"context"
	"slices"
	"sync"
)

// Mutex is a first-come, first-served mutex that may be held across I/O. The zero value is unlocked.
type Mutex struct {
	mutex    sync.Mutex
	isLocked bool
	// waiters has a channel for each blocked caller, which is closed when that one owns the mutex.
	waiters []chan struct{}
}

// Lock acquires the mutex, or returns the error of ctx when it ends first.
func (m *Mutex) Lock(ctx context.Context) error {
	m.mutex.Lock()
	if !m.isLocked {
		m.isLocked = true
		m.mutex.Unlock()
		return nil
	}
	granted := make(chan struct{})
	m.waiters = append(m.waiters, granted)
	m.mutex.Unlock()
	select {
	case <-granted:
		return nil
	case <-ctx.Done():
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if index := slices.Index(m.waiters, granted); index >= 0 {
		m.waiters = slices.Delete(m.waiters, index, index+1)
		return ctx.Err()
	}
	return nil
}

// MustLock acquires the mutex and cannot be cancelled.
func (m *Mutex) MustLock() { _ = m.Lock(context.Background()) }

// TryLock acquires the mutex if it is free.
func (m *Mutex) TryLock() (isAcquired bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	isAcquired, m.isLocked = !m.isLocked, true
	return isAcquired
}

// Unlock releases the mutex. Any goroutine may call it.
func (m *Mutex) Unlock() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isLocked = len(m.waiters) > 0; m.isLocked {
		close(m.waiters[0])
		m.waiters[0], m.waiters = nil, m.waiters[1:]
	}
}
