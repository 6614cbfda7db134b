package bench

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// LockWaiters has many threads wait for one exclusive flock, and each close the file once it has the lock. It
// measures unrelated creates before and during that wait, and each grant from the first holder's release.
type LockWaiters struct {
	WaiterCount int
	HoldTime    time.Duration
}

func (LockWaiters) getName() string { return "lock-waiters" }

func (l LockWaiters) validate() error {
	return checkRequirements(requireRange("waiter count", l.WaiterCount, 1, maxThreadCount), requireAtLeast("hold time", l.HoldTime, 0))
}

// exclusionCheck detects overlapping holders of an exclusive lock.
type exclusionCheck struct{ holderCount atomic.Int64 }

// runExclusively calls criticalSection, unless another call is running.
func (e *exclusionCheck) runExclusively(locked file, criticalSection func() error) error {
	defer e.holderCount.Add(-1)
	if holderCount := e.holderCount.Add(1); holderCount != 1 {
		return newWrongAnswer(locked.path, "exclusive flock has %d holders", holderCount)
	}
	return criticalSection()
}

func (l LockWaiters) execute(ctx context.Context, current *run) error {
	var exclusion exclusionCheck
	var opened, finished sync.WaitGroup
	var grants atomic.Pointer[operationRecorder]
	var waiterErr error
	waitForLock := func(index int) error {
		mountIndex, markOpened := index%len(current.roots), sync.OnceFunc(opened.Done)
		defer markOpened()
		return withFile(current.getPath(mountIndex, hotName), unix.O_RDWR, func(locked file) error {
			markOpened()
			if err := locked.flock(unix.LOCK_EX); err != nil {
				return err
			}
			return exclusion.runExclusively(locked, func() error {
				grants.Load().record(mountIndex, grants.Load().window.start, 0, nil)
				return nil
			})
		})
	}
	err := withFile(current.getPath(0, hotName), unix.O_RDWR|unix.O_CREAT, func(locked file) error {
		if err := locked.flock(unix.LOCK_EX); err != nil {
			return err
		}
		return exclusion.runExclusively(locked, func() error {
			l.measureCreates(ctx, current, "create-before")
			opened.Add(l.WaiterCount)
			finished.Go(func() { waiterErr = runWorkers(l.WaiterCount, waitForLock) })
			opened.Wait()
			l.measureCreates(ctx, current, "create-during")
			grants.Store(current.startPhase("grant"))
			return nil
		})
	})
	finished.Wait()
	return errors.Join(err, waiterErr)
}

func (l LockWaiters) measureCreates(ctx context.Context, current *run, name string) {
	creates, measured := current.startPhase(name), window{end: readClock() + l.HoldTime}
	for index := 0; index == 0 || measured.isActive(ctx); index++ {
		mountIndex := index % len(current.roots)
		creates.measure(mountIndex, func() (int64, error) {
			return pageSize, current.content.createFile(current.getPath(mountIndex, name+strconv.Itoa(index)), 0, pageSize, current.Fsync)
		})
	}
}
