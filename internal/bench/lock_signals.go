package bench

import (
	"context"
	"errors"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// LockSignals has threads contend for one exclusive flock, while signals restart the calls of the first.
type LockSignals struct {
	WorkerCount              int
	SignalInterval, HoldTime time.Duration
}

func (LockSignals) getName() string { return "lock-signals" }

func (l LockSignals) validate() error {
	return checkRequirements(
		requireRange("worker count", l.WorkerCount, 1, maxThreadCount),
		requireAtLeast("signal interval", l.SignalInterval, time.Microsecond),
		requireAtLeast("hold time", l.HoldTime, 0),
	)
}

func (l LockSignals) execute(ctx context.Context, current *run) error {
	var exclusion exclusionCheck
	holdLock := func(locked file) error {
		if err := locked.flock(unix.LOCK_EX); err != nil {
			return err
		}
		return errors.Join(exclusion.runExclusively(locked, func() error {
			time.Sleep(l.HoldTime)
			return nil
		}), locked.flock(unix.LOCK_UN))
	}
	return current.runTimed(func(measured window) error {
		operations := []*operationRecorder{current.addOperation("lock-signaled", measured), current.addOperation("lock-others", measured)}
		return runWorkers(l.WorkerCount, func(index int) error {
			mountIndex := index % len(current.roots)
			return withFile(current.getPath(mountIndex, hotName), unix.O_RDWR|unix.O_CREAT, func(locked file) error {
				if index == 0 {
					defer startSignalingThread(l.SignalInterval)()
				}
				for measured.isActive(ctx) && operations[min(index, 1)].measure(mountIndex, func() (int64, error) { return 0, holdLock(locked) }) {
					continue
				}
				return nil
			})
		})
	})
}

// startSignalingThread sends SIGALRM to the calling thread every interval. The runtime's handler has SA_RESTART, and ignores it.
func startSignalingThread(interval time.Duration) (stop func()) {
	runtime.LockOSThread()
	thread, ticker, stopped := unix.Gettid(), time.NewTicker(interval), make(chan struct{})
	go func() {
		for {
			select {
			case <-ticker.C:
				_ = unix.Tgkill(unix.Getpid(), thread, unix.SIGALRM) // The thread exists until stop returns.
			case <-stopped:
				return
			}
		}
	}()
	return func() {
		stopped <- struct{}{}
		runtime.UnlockOSThread()
	}
}
