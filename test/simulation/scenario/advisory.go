package scenario

import (
	"context"
	"math"
	"slices"
	"syscall"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/simulation/model"
	"github.com/leasefs/leasefs/test/simulation/random"
)

// heldLock is an advisory lock between the return of its grant and the call of its release.
type heldLock struct {
	meta.AdvisoryLock
	inode, incarnation uint64
}

func (c *client) writeUnderLock(f *openFile) {
	c.runUnderLock(f, func() bool {
		c.writeBatch(f, random.Choose(c.random, model.Write, model.Append))
		return !c.random.DrawBool(0.3)
	})
}

// runUnderLock holds one lock at a time, so a blocking request must end. If action returns false, the lock
// is released by closing the file. The result tells whether the file is still open and has not failed.
func (c *client) runUnderLock(f *openFile, action func() (keepsOpen bool)) bool {
	request := meta.AdvisoryLock{Owner: c.getOwner(), End: math.MaxInt64, IsExclusive: c.random.DrawBool(0.7), IsFlock: c.random.DrawBool(0.4)}
	if !request.IsFlock && c.random.DrawBool(0.5) {
		request.Start = c.random.Uint64N(4)
		request.End = request.Start + c.random.Uint64N(3)
	}
	from, isBlocking := f.getOrigin(), c.random.DrawBool(0.7)
	var interval model.Interval
	err := c.invoke(&interval, func(ctx context.Context) error { return f.handle.Lock(ctx, request, isBlocking) })
	c.logf("client%d: %v lock %x %+v error=%v", c.index, interval, f.inode, request, err)
	result := f.classify(err, callName("lock"), syscall.EAGAIN)
	if result == rejected && isBlocking {
		c.failf("a blocking request for %+v failed: %v", request, err)
	}
	if f.hasFailed = result == failed; result != succeeded {
		return !f.hasFailed
	}
	if from.incarnationID == f.incarnation.Load() {
		f.lock = &heldLock{request, f.inode, from.incarnationID}
		c.addLock(f.lock)
	}
	keepsOpen := action()
	if c.waitBetweenCalls(); !keepsOpen || f.hasFailed {
		c.closeFile(f)
		return false
	}
	c.forgetLock(f)
	f.hasFailed = f.classify(f.handle.Unlock(request), callName("unlock")) == failed
	return !f.hasFailed
}

// lockRepeatedly makes enough requests for the node to take the file's delegation.
func (c *client) lockRepeatedly(f *openFile) {
	for range 8 {
		if !c.runUnderLock(f, func() bool { return true }) {
			return
		}
	}
}

func (s *simulation) addLock(granted *heldLock) {
	s.monitor.mutex.Lock()
	defer s.monitor.mutex.Unlock()
	for _, held := range s.heldLocks {
		if held.inode == granted.inode && held.IsFlock == granted.IsFlock && (held.IsExclusive || granted.IsExclusive) &&
			held.Start <= granted.End && granted.Start <= held.End && s.isMember[held.incarnation] && s.isMember[granted.incarnation] {
			s.failf("advisory lock %+v was granted while %+v is held", *granted, *held)
		}
	}
	s.heldLocks = append(s.heldLocks, granted)
}

func (m *monitor) forgetLock(f *openFile) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.heldLocks, f.lock = slices.DeleteFunc(m.heldLocks, func(held *heldLock) bool { return held == f.lock }), nil
}
