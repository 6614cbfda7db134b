package fence

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/wait"
)

// progressUnit is the time for which one byte of a progressFile stands.
const progressUnit = 100 * time.Millisecond

// progressFile is an open file description of the lock file that all Writers with one agent program and node name share,
// whatever their options. Different options can select one switch, which only a write can disprove: one that succeeds while
// a switch is off does not pass that switch.
//
// attachOffset is locked during an Attach. Each Writer locks, shared, all bytes from the start time of its last successful write.
type progressFile struct {
	claimFile
	firstLocked atomic.Int64
}

func openProgressFile(agentPath, nodeName string) (*progressFile, error) {
	file, err := openLockFile(nodeName, fmt.Sprintf("%q %q", agentPath, nodeName))
	return &progressFile{claimFile: file}, err
}

func getProgressOffset() int64 { return attachOffset + 1 + int64(wait.GetBootTime()/progressUnit) }

// runAttach calls switchOn, which must switch the name on only if mayCallOn is true, and then adds the lock of a Writer.
func (f *progressFile) runAttach(ctx context.Context, agent *agentProgram, nodeName string, switchOn func(mayCallOn bool) error) error {
	lockContext, cancel := context.WithTimeout(ctx, processExitTimeout+agent.timeout)
	defer cancel()
	if err := f.waitForLock(lockContext, attachOffset); err != nil {
		return fmt.Errorf("another process that has %s open is switching node %q on: %w", f.Name(), nodeName, err)
	}
	mayCallOn, err := f.waitForOtherWriters(ctx, agent, nodeName)
	if err == nil {
		err = switchOn(mayCallOn)
	}
	if err == nil {
		err = unix.FcntlFlock(f.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK, Start: getProgressOffset()})
	}
	return errors.Join(err, f.setLock(unix.F_UNLCK, attachOffset))
}

// waitForOtherWriters returns true once "on" cannot restore the access of another Writer, and false if the name is already on.
func (f *progressFile) waitForOtherWriters(ctx context.Context, agent *agentProgram, nodeName string) (mayCallOn bool, err error) {
	if err := f.checkUnlocked(math.MaxInt64 - 1); !errors.Is(err, errDiskClaimed) {
		return true, err
	} else if state, err := agent.getState(ctx, nodeName); err != nil || state == stateOn {
		return false, err
	}
	offOffset := getProgressOffset() + 1 // The clocks of two processes can differ slightly.
	ctx, cancel := context.WithTimeout(ctx, processExitTimeout)
	defer cancel()
	if err := retryWhileClaimed(ctx, func() error { return f.checkUnlocked(offOffset) }); err != nil {
		return false, fmt.Errorf("node name %q stays off until each process that has %s open writes, notices its fence or exits: %w", nodeName, f.Name(), err)
	}
	return true, nil
}

func (f *progressFile) checkUnlocked(offset int64) error {
	lock := newByteLock(offset)
	if err := unix.FcntlFlock(f.Fd(), unix.F_OFD_GETLK, lock); err != nil || lock.Type == unix.F_UNLCK {
		return err
	}
	return errDiskClaimed
}

// progressWriter reports its successful writes to file.
type progressWriter struct {
	*writer
	file *progressFile
}

func (w progressWriter) Write(offset int64, segments [][]byte) error {
	start := getProgressOffset()
	err := w.writer.Write(offset, segments)
	if err == nil && w.file.firstLocked.Swap(start) < start {
		// After a failure, which a concurrent Close causes, the lock only covers more.
		if connection, err := w.file.SyscallConn(); err == nil {
			_ = connection.Control(func(descriptor uintptr) {
				_ = unix.FcntlFlock(descriptor, unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_UNLCK, Len: start})
			})
		}
	}
	return err
}

func (w progressWriter) Close() error {
	err := w.writer.Close()
	_ = w.file.Close() // It fails only if it is closed.
	return err
}
