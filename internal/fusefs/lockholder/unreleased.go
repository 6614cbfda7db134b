package lockholder

import (
	"context"
	"errors"
	"log/slog"
	"slices"

	"github.com/leasefs/leasefs/internal/fusefs/mountstate"
	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/wait"
)

// The kernel releases a description once its last holder has exited. One that outlasts the search can have a holder for which there is
// no proof, because that has only a mapping or a descriptor that cannot be duplicated, or because the description was in the queue of a socket.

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

// CheckCaller precedes a change by thread. If it or an ancestor may hold a lost lock, CheckCaller waits for the release of the
// locked description, and returns ErrPossibleHolder after verdictTimeout. It can wait for any page fault of those processes.
func (k *Killer) CheckCaller(ctx context.Context, thread uint32) error {
	files := k.listUnreleased()
	if len(files) == 0 {
		return nil
	}
	for deadline := wait.GetBootTime() + verdictTimeout; len(files) > 0 && !k.IsKilled(thread); files = k.listUnreleased() {
		if process, err := k.findPossibleHolder(procinfo.Host.ListLineage(thread), files); process == 0 || (err != nil && !errors.Is(err, procinfo.ErrBlocked)) {
			return err
		} else if wait.GetBootTime() > deadline {
			slog.Warn("refused a change, because its caller or an ancestor may hold a lost advisory lock", "pid", process)
			return ErrPossibleHolder
		} else if err := wait.Sleep(ctx, verdictPollInterval); err != nil {
			return err
		}
	}
	return nil
}

// findPossibleHolder returns the first of processes for which findPossibleLock has a result or an error, or 0.
func (k *Killer) findPossibleHolder(processes []uint32, files []mountstate.File) (uint32, error) {
	for _, process := range processes {
		if file, err := k.findPossibleLock(process, files); file != nil || err != nil {
			return process, err
		}
	}
	return 0, nil
}

// findPossibleLock returns one of files that process may have, unless that has been killed. It follows a description from a socket to its
// descriptor and to its mapping, so that a process cannot overtake it.
func (k *Killer) findPossibleLock(process uint32, files []mountstate.File) (*mountstate.File, error) {
	if k.IsKilled(process) || k.isOwnProcess(process) {
		return nil, nil
	} else if file, err := findQueuedLock(process, files); file != nil || err != nil {
		return file, err
	}
	inodes := collectInodes(files)
	openFiles, err := procinfo.Host.ListOpenFiles(process, k.state.GetDevice(), inodes)
	if err != nil {
		return nil, err
	}
	for _, open := range openFiles {
		handle, isKnown, err := k.findHandle(process, open)
		isUnprovable := errors.Is(err, errNoDuplicate)
		if err != nil && !isUnprovable {
			return nil, err
		} else if file := k.findOpenFile(files, func(file mountstate.File) bool {
			return file.Inode == open.Inode && (isUnprovable || (isKnown && file.Handle == handle))
		}); file != nil {
			return file, nil
		}
	}
	mapped, err := procinfo.Host.ListMappedInodes(process, k.state.GetDevice(), inodes)
	return k.findOpenFile(files, func(file mountstate.File) bool { return slices.Contains(mapped, file.Inode) }), err
}

func (k *Killer) findOpenFile(files []mountstate.File, isSelected func(mountstate.File) bool) *mountstate.File {
	if index := slices.IndexFunc(files, func(file mountstate.File) bool { return isSelected(file) && k.state.IsOpen(file) }); index >= 0 {
		return &files[index]
	}
	return nil
}

// findQueuedLock returns one of files whose lock process has requested, if one of its sockets or io_uring instances may have that description.
func findQueuedLock(process uint32, files []mountstate.File) (*mountstate.File, error) {
	for index := range files {
		if !files[index].IsDescriptionTheOwner {
			continue
		} else if file, err := selectIfRequester(&files[index], process); err != nil {
			return nil, err
		} else if file == nil {
			continue
		} else if isQueued, err := procinfo.Host.HasQueuedDescriptors(process); !isQueued {
			return nil, err
		}
		return &files[index], nil
	}
	return nil, nil
}
