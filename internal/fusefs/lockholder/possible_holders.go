package lockholder

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/leasefs/leasefs/internal/fusefs/mountstate"
	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// releaseTimeout follows the exit of the killed holders. The release of their description then shows that no other process had it.
	releaseTimeout = 500 * time.Millisecond
	// exitTimeout is for a killed process that is frozen, or waits for a page fill that the search delays.
	exitTimeout = 10 * time.Second
)

// MappableFile is an open file description through which a process can store to a shared mapping.
type MappableFile struct {
	Inode uint64
	// Opener is the thread, which may not have got its descriptor yet.
	Opener uint32
}

// KillPossibleHolders follows KillMappingHolders. It kills each process that CheckCaller would refuse, and that can store to a mapping,
// which needs no request. mappable must have each such file whose open has passed CheckCaller.
func (k *Killer) KillPossibleHolders(mappable []MappableFile) error {
	files := k.listUnreleased()
	if len(files) == 0 || len(mappable) == 0 {
		return nil
	}
	waitForRelease, lockByProcess := sync.OnceFunc(func() { k.waitForRelease(files, releaseTimeout) }), map[uint32]*mountstate.File{}
	findInheritedLock := func(process uint32) (*mountstate.File, error) {
		for _, ancestor := range procinfo.Host.ListLineage(process) {
			file, isKnown := lockByProcess[ancestor]
			if !isKnown || (file != nil && !k.state.IsOpen(*file)) {
				var err error
				if file, err = k.findPossibleLock(ancestor, files); err != nil {
					return nil, err
				}
				lockByProcess[ancestor] = file
			}
			if file != nil {
				return file, nil
			}
		}
		return nil, nil
	}
	return k.newSearch(files).killHolders(func(process uint32) (*mountstate.File, error) {
		if k.IsKilled(process) || !slices.ContainsFunc(files, k.state.IsOpen) {
			return nil, nil
		} else if file, err := findInheritedLock(process); file == nil || err != nil {
			return nil, err
		} else if canStore, err := k.canStore(process, mappable); !canStore || err != nil {
			return nil, err
		}
		waitForRelease()
		return findInheritedLock(process)
	})
}

// canStore follows a description from its open to its descriptor and to its mapping, so that a process cannot overtake it.
func (k *Killer) canStore(process uint32, mappable []MappableFile) (bool, error) {
	threads, err := procinfo.Host.ListThreads(process)
	inodes := map[uint64]bool{}
	for _, file := range mappable {
		if inodes[file.Inode] = true; slices.Contains(threads, file.Opener) {
			return true, nil
		}
	}
	if err != nil {
		return false, err
	}
	open, err := procinfo.Host.ListOpenFiles(process, k.state.GetDevice(), inodes)
	if err != nil || slices.ContainsFunc(open, func(file procinfo.OpenFile) bool { return file.IsReadWrite }) {
		return err == nil, err
	}
	return procinfo.Host.HasWritableMapping(process, k.state.GetDevice())
}

// waitForRelease starts timeout once all killed processes have exited. The kernel frees their memory before it closes their files.
func (k *Killer) waitForRelease(files []mountstate.File, timeout time.Duration) {
	start := wait.GetBootTime()
	for exitedAt := start; slices.ContainsFunc(files, k.state.IsOpen) && wait.GetBootTime() < exitedAt+timeout; {
		if k.exitingCount.Load() > 0 {
			exitedAt = min(wait.GetBootTime(), start+exitTimeout)
		}
		_ = wait.Sleep(context.Background(), verdictPollInterval) // The context does not end.
	}
}

// ForgetUnheldLocks follows KillMappingHolders after the end of the node, which may have read a release that it has not recorded. It leaves
// the next mount only the locks that a living process may keep.
func (k *Killer) ForgetUnheldLocks() error {
	if k.IsInitAHolder() || k.isReadOnly() {
		return nil
	}
	k.waitForRelease(k.listUnreleased(), 2*releaseTimeout)
	for _, file := range k.listUnreleased() {
		processes, err := procinfo.Host.ListAllProcesses()
		if err != nil {
			return err
		} else if process, err := k.findPossibleHolder(processes, []mountstate.File{file}); err != nil {
			return err
		} else if process == 0 {
			k.state.GetEntry(file).SetLocks(nil)
		}
	}
	return nil
}
