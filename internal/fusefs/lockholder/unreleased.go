package lockholder

import (
	"context"
	"log/slog"
	"slices"

	"github.com/leasefs/leasefs/internal/fusefs/mountstate"
	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/wait"
)

// The kernel releases a description once its last holder has exited. One that outlasts the search can have a holder for which there is
// no proof, because that has only a mapping. Any process that maps the inode may be that holder.

// noteUnreleased follows the search for the holders of files.
func (k *Killer) noteUnreleased(files []mountstate.File) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for _, file := range files {
		if file.IsDescriptionTheOwner {
			k.unreleasedFiles = append(k.unreleasedFiles, file)
		}
	}
	k.hasUnreleasedFiles.Store(len(k.unreleasedFiles) > 0)
	k.finishedSearchCount.Add(1)
}

func (k *Killer) listUnreleased() []mountstate.File {
	if !k.hasUnreleasedFiles.Load() {
		return nil
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.unreleasedFiles = slices.DeleteFunc(k.unreleasedFiles, func(file mountstate.File) bool { return !k.state.IsOpen(file) })
	k.hasUnreleasedFiles.Store(len(k.unreleasedFiles) > 0)
	return slices.Clone(k.unreleasedFiles)
}

// CountFinishedSearches returns a number that changes when an earlier result of CheckCaller becomes outdated.
func (k *Killer) CountFinishedSearches() uint64 { return k.finishedSearchCount.Load() }

// CheckCaller precedes a change by thread. If it or an ancestor maps the inode of a lost lock, CheckCaller waits for the release of the
// locked description, and returns ErrPossibleHolder after verdictTimeout. It can wait for any page fault of those processes.
func (k *Killer) CheckCaller(ctx context.Context, thread uint32) error {
	files := k.listUnreleased()
	if len(files) == 0 {
		return nil
	}
	for deadline := wait.GetBootTime() + verdictTimeout; len(files) > 0 && !k.IsKilled(thread); files = k.listUnreleased() {
		if process, err := k.findMapper(procinfo.Host.ListLineage(thread), files); process == 0 || err != nil {
			return err
		} else if wait.GetBootTime() > deadline {
			slog.Warn("refused a change, because its caller or an ancestor maps a file whose lost advisory lock still has a holder", "pid", process)
			return ErrPossibleHolder
		} else if err := wait.Sleep(ctx, verdictPollInterval); err != nil {
			return err
		}
	}
	return nil
}

// findMapper returns one of processes that maps the inode of one of files and has not been killed, or 0.
func (k *Killer) findMapper(processes []uint32, files []mountstate.File) (uint32, error) {
	inodes := collectInodes(files)
	for _, process := range processes {
		if mapped, err := k.listMappedInodes(process, inodes); len(mapped) > 0 || err != nil {
			return process, err
		}
	}
	return 0, nil
}

func (k *Killer) listMappedInodes(process uint32, inodes map[uint64]bool) ([]uint64, error) {
	if k.IsKilled(process) || int(process) == k.sparedProcess {
		return nil, nil
	}
	return procinfo.Host.ListMappedInodes(process, k.state.GetDevice(), inodes)
}
