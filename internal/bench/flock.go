package bench

import (
	"context"
	"errors"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// Flock has each mount repeatedly take an exclusive flock on one file, verify the previous holder's
// data, replace it and unlock.
type Flock struct{}

const flockDataSize = 64

func (Flock) getName() string { return "flock" }

func (Flock) validate() error { return nil }

// flockRun is the state of one Flock run. The flock under test is all that serializes updateData;
// the fields are atomic so that a violation is detected without a data race.
type flockRun struct {
	*run
	exclusionCheck
	version   atomic.Uint64 // The content key of the file.
	isUnknown atomic.Bool   // Set after a failed write.
}

func (Flock) execute(ctx context.Context, current *run) error {
	state := &flockRun{run: current}
	if err := current.content.createFile(current.getPath(0, hotName), 0, flockDataSize, current.Fsync); err != nil {
		return err
	}
	return current.runClosedLoop(ctx, "locked-update", len(current.roots), func(mountIndex int, repeat repeatFunc) error {
		return withFile(current.getPath(mountIndex, hotName), unix.O_RDWR, func(locked file) error {
			repeat(mountIndex, func() (int64, error) {
				if err := locked.flock(unix.LOCK_EX); err != nil {
					return 0, err
				}
				return flockDataSize, errors.Join(state.updateData(locked), locked.flock(unix.LOCK_UN))
			})
			return nil
		})
	})
}

func (f *flockRun) updateData(locked file) error {
	return f.runExclusively(locked, func() error { return f.replaceData(locked) })
}

func (f *flockRun) replaceData(locked file) error {
	if f.isUnknown.Load() {
		return errUnknownContent
	}
	var buffer [flockDataSize]byte
	if err := f.content.verifyRange(locked, f.version.Load(), 0, buffer[:]); err != nil {
		return err
	}
	err := locked.writeAtAndSync(f.content.getBytes(f.version.Add(1), 0, flockDataSize), 0, f.Fsync)
	f.isUnknown.Store(err != nil)
	return err
}
