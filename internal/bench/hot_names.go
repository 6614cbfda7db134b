package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// Recreate has all threads repeatedly create, append to and unlink one name.
type Recreate struct {
	WorkerCount int
}

func (Recreate) getName() string { return "recreate" }

func (r Recreate) validate() error {
	return checkRequirements(requireRange("worker count", r.WorkerCount, 1, maxThreadCount))
}

// ignoreErrnos returns nil if err is one of expected.
func ignoreErrnos(err error, expected ...unix.Errno) error {
	if errno, isErrno := errors.AsType[unix.Errno](err); isErrno && slices.Contains(expected, errno) {
		return nil
	}
	return err
}

func (r Recreate) execute(ctx context.Context, current *run) error {
	const recordSize = 100
	record := current.content.getBytes(0, 0, recordSize)
	return current.runTimed(func(measured window) error {
		opens, appends := current.addOperation("open", measured), current.addOperation("append", measured)
		closes, unlinks := current.addOperation("close", measured), current.addOperation("unlink", measured)
		return runWorkers(r.WorkerCount, func(index int) error {
			mountIndex := index % len(current.roots)
			for path := current.getPath(mountIndex, hotName); measured.isActive(ctx); {
				start := readClock()
				output, err := openFile(path, unix.O_WRONLY|unix.O_CREAT|unix.O_APPEND)
				if !opens.record(mountIndex, start, 0, err) {
					break
				}
				appends.measure(mountIndex, func() (int64, error) { return recordSize, output.write(record) })
				closes.measure(mountIndex, func() (int64, error) { return 0, output.close() })
				unlinks.measure(mountIndex, func() (int64, error) { return 0, ignoreErrnos(unlinkPath(path), unix.ENOENT) })
			}
			return nil
		})
	})
}

// Renames has all threads move a few files and directories at random between a few parents. In the end each
// must be in exactly one.
type Renames struct {
	WorkerCount, DirectoryCount, EntryCount int
}

func (Renames) getName() string { return "renames" }

func (r Renames) validate() error {
	return checkRequirements(
		requireRange("worker count", r.WorkerCount, 1, maxThreadCount),
		requireAtLeast("directory count", r.DirectoryCount, 2),
		requireAtLeast("entry count", r.EntryCount, 1),
	)
}

func getRenamedName(directoryIndex, entryIndex int) string {
	return fmt.Sprintf("%d/%d", directoryIndex, entryIndex)
}

func (r Renames) execute(ctx context.Context, current *run) error {
	if err := r.createEntries(current); err != nil {
		return err
	}
	err := current.runClosedLoop(ctx, "rename", r.WorkerCount, func(index int, repeat repeatFunc) error {
		mountIndex, random := index%len(current.roots), rand.New(rand.NewPCG(current.Seed, uint64(index)))
		repeat(mountIndex, func() (int64, error) {
			entryIndex, source := random.IntN(r.EntryCount), random.IntN(r.DirectoryCount)
			target := (source + 1 + random.IntN(r.DirectoryCount-1)) % r.DirectoryCount
			err := renamePath(current.getPath(mountIndex, getRenamedName(source, entryIndex)), current.getPath(mountIndex, getRenamedName(target, entryIndex)))
			return 0, ignoreErrnos(err, unix.ENOENT)
		})
		return nil
	})
	verifications := current.startPhase("verify")
	for entryIndex := 0; entryIndex < r.EntryCount && err == nil; entryIndex++ {
		verifications.measure(0, func() (int64, error) { return 0, r.verifyEntry(current, entryIndex) })
	}
	return err
}

// createEntries makes every second entry a directory.
func (r Renames) createEntries(current *run) (err error) {
	for index := 0; index < r.DirectoryCount && err == nil; index++ {
		err = os.Mkdir(current.getPath(0, fmt.Sprint(index)).String(), 0o755)
	}
	for index := 0; index < r.EntryCount && err == nil; index++ {
		if path := current.getPath(0, getRenamedName(0, index)); index%2 == 0 {
			err = current.content.createFile(path, 0, pageSize, current.Fsync)
		} else {
			err = os.Mkdir(path.String(), 0o755)
		}
	}
	return err
}

func (r Renames) verifyEntry(current *run, entryIndex int) error {
	nameCount := 0
	for directoryIndex := range r.DirectoryCount {
		if _, err := os.Lstat(current.getPath(0, getRenamedName(directoryIndex, entryIndex)).String()); err == nil {
			nameCount++
		} else if !errors.Is(err, unix.ENOENT) {
			return err
		}
	}
	if nameCount != 1 {
		return newWrongAnswer(current.getPath(0, getRenamedName(0, entryIndex)), "the entry is in %d directories", nameCount)
	}
	return nil
}
