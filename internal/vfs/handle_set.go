package vfs

import (
	"slices"

	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/meta"
)

// handleSet is the handles of one inode. Each knows its index, so a removal takes constant time.
type handleSet []*Handle

func (s *handleSet) add(h *Handle) { h.index, *s = len(*s), append(*s, h) }

func (s *handleSet) remove(h *Handle) {
	handles, last := *s, len(*s)-1
	handles[h.index], handles[last].index = handles[last], h.index
	handles[last], *s = nil, handles[:last]
}

type lockOwner struct {
	id      uint64
	isFlock bool
}

func getLockOwner(request meta.AdvisoryLock) lockOwner {
	return lockOwner{request.Owner, request.IsFlock}
}

// addRange moves the range of request to h from the other handles of its owner. It requires mutex.
func (o *openState) addRange(h *Handle, request meta.AdvisoryLock) {
	if o.forgetRanges(meta.AdvisoryLocks{request}); o.lockingHandles == nil {
		o.lockingHandles = map[lockOwner][]*Handle{}
	}
	if owner := getLockOwner(request); !lock.HasOwner(h.lockedRanges, request) {
		o.lockingHandles[owner] = append(o.lockingHandles[owner], h)
	}
	h.lockedRanges = lock.AddRange(h.lockedRanges, request)
	h.notifyLockObserver()
}

// forgetRanges requires mutex.
func (o *openState) forgetRanges(ranges meta.AdvisoryLocks) {
	for index, removed := range ranges {
		owner := getLockOwner(removed)
		remaining := slices.DeleteFunc(o.lockingHandles[owner], func(h *Handle) bool {
			h.lockedRanges = lock.RemoveRanges(h.lockedRanges, ranges[index:index+1])
			h.notifyLockObserver()
			return !lock.HasOwner(h.lockedRanges, removed)
		})
		if len(remaining) > 0 {
			o.lockingHandles[owner] = remaining
		} else {
			delete(o.lockingHandles, owner)
		}
	}
}

func (o *openState) isLockOwner(request meta.AdvisoryLock) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return len(o.lockingHandles[getLockOwner(request)]) > 0
}
