package writeowner

import "sync"

// Locks has the inodes on which each lock owner holds an fcntl lock. Its mutex is a leaf.
type Locks struct {
	mutex         sync.Mutex
	inodesByOwner map[uint64]map[uint64]bool
}

// SetHolder follows each grant and release.
func (l *Locks) SetHolder(owner, inode uint64, isHolder bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !isHolder {
		if delete(l.inodesByOwner[owner], inode); len(l.inodesByOwner[owner]) == 0 {
			delete(l.inodesByOwner, owner)
		}
		return
	}
	if l.inodesByOwner == nil {
		l.inodesByOwner = map[uint64]map[uint64]bool{}
	}
	if l.inodesByOwner[owner] == nil {
		l.inodesByOwner[owner] = map[uint64]bool{}
	}
	l.inodesByOwner[owner][inode] = true
}

// HasLock reports whether owner has a lock on any inode.
func (l *Locks) HasLock(owner uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.inodesByOwner[owner] != nil
}
