package workload

import (
	"cmp"
	"time"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/history"
)

// The Locks workload reads and overwrites a value inside critical sections. Each file is guarded
// by one kind of advisory lock.

const (
	lockedValueLength = 64
	lockBurstLength   = 10
)

// lockKind is one locking interface. setLock takes F_RDLCK, F_WRLCK or F_UNLCK.
type lockKind struct {
	suffix  string
	setLock func(fd int, lockType int16, isBlocking bool) error
}

const flockKind = 0

// The last kind belongs to the process, so only one client per process uses it.
var lockKinds = []lockKind{
	{".flock", setFlock},
	{".ofd", newRecordLocker(unix.F_OFD_SETLK, unix.F_OFD_SETLKW)},
	{".fcntl", newRecordLocker(unix.F_SETLK, unix.F_SETLKW)},
}

func setFlock(fd int, lockType int16, isBlocking bool) error {
	how := map[int16]int{unix.F_RDLCK: unix.LOCK_SH, unix.F_WRLCK: unix.LOCK_EX, unix.F_UNLCK: unix.LOCK_UN}[lockType]
	if !isBlocking {
		how |= unix.LOCK_NB
	}
	return unix.Flock(fd, how)
}

func newRecordLocker(command, blockingCommand int) func(int, int16, bool) error {
	return func(fd int, lockType int16, isBlocking bool) error {
		lock := &unix.Flock_t{Type: lockType, Len: lockedValueLength}
		if isBlocking {
			return unix.FcntlFlock(uintptr(fd), blockingCommand, lock)
		}
		return unix.FcntlFlock(uintptr(fd), command, lock)
	}
}

func prepareLocks(directory string, group int) error {
	for _, kind := range lockKinds {
		if err := createInitialFile(directory, formatGroup(history.Locks, group)+kind.suffix, lockedValueLength); err != nil {
			return err
		}
	}
	return nil
}

func newLocksStep(c *client) func() {
	kinds := lockKinds
	if c.index != 0 && c.Instance == 0 || c.LocalMutex != nil {
		kinds = kinds[:len(kinds)-1]
	}
	return func() {
		group, kind, sectionCount := c.chooseGroup(), c.random.IntN(len(kinds)), 1
		isReadOnly := false
		if c.chooseOneIn(15) { // A node keeps the locks of such a burst in memory.
			sectionCount, isReadOnly = lockBurstLength, c.chooseOneIn(3)
		}
		for ; sectionCount > 0 && !c.hasFailed; sectionCount-- {
			action := history.LockExclusive
			if isReadOnly || c.chooseOneIn(3) {
				action = history.LockShared
			}
			c.runSection(group, kind, action, c.chooseOneIn(2))
		}
	}
}

// auditLocks takes every lock, and so blocks if one has leaked.
func auditLocks(c *client) {
	for _, group := range c.listGroups() {
		for kind := range lockKinds {
			c.runSection(group, kind, history.LockExclusive, true)
		}
	}
}

// runSection takes the lock lockKinds[kind].
func (c *client) runSection(group string, kind int, action history.Action, isBlocking bool) {
	request := operation{Object: group + lockKinds[kind].suffix, Action: action, Section: c.newStamp(), IsBlocking: isBlocking}
	lockType := map[history.Action]int16{history.LockShared: unix.F_RDLCK, history.LockExclusive: unix.F_WRLCK}[action]
	var file *lockedFile
	locked := c.record(request, func(result *operation) (err error) {
		if file, err = c.openLockedFile(request.Object, unix.O_RDWR, result); err != nil {
			return err
		}
		if err = file.run(lockCall{Step: stepLock, Kind: kind, LockType: lockType, IsBlocking: isBlocking}, result); isBlocking {
			return err
		}
		return acceptAnswer(result, err, unix.EAGAIN)
	})
	if file == nil {
		return
	}
	file.isLocked = !locked.HasFailed() && locked.Answer == ""
	request.IsBlocking, request.HasAdvisoryLock = false, file.isLocked
	defer func(request operation) {
		if file != nil {
			c.recordLockedClose(request, file)
		}
	}(request)
	if !request.HasAdvisoryLock {
		return
	}

	time.Sleep(time.Duration(c.random.ExpFloat64() * float64(10*time.Millisecond)))
	request.Action, request.OpenedAt, request.Length = history.Read, locked.Call, lockedValueLength
	if c.record(request, func(result *operation) error { return file.run(lockCall{Step: stepRead}, result) }).HasFailed() {
		return
	}
	if action == history.LockExclusive && !c.isAudit {
		// There is no fsync: the unlock or close must publish the value.
		request.Action, request.Stamp = history.Write, c.newStamp()
		c.record(request, func(result *operation) error {
			release := lockCall{Step: stepLock, Kind: kind, LockType: unix.F_UNLCK}
			if c.chooseOneIn(2) {
				defer func() { file = nil }()
				release = lockCall{Step: stepClose}
			}
			return cmp.Or(file.run(lockCall{Step: stepWrite}, result), file.run(release, result))
		})
	}
}
