package lock

// HideActivity keeps the expiry from returning the delegation, as a pause of the process would. The
// result restores the delegation.
func (a Advisory) HideActivity() (restore func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	hidden := a.activities[a.inode]
	delete(a.activities, a.inode)
	return func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.activities[a.inode] = hidden
	}
}
