package lockholder

import (
	"context"
	"slices"
	"time"

	"github.com/leasefs/leasefs/internal/fusefs/mountstate"
	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/wait"
)

// releaseTimeout lets the killed holders exit. The release of their description then shows that no other process had it.
const releaseTimeout = 500 * time.Millisecond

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
	s, deadline, mappedByProcess := k.newSearch(files), wait.GetBootTime()+releaseTimeout, map[uint32][]uint64{}
	findMappedLock := func(process uint32) (*mountstate.File, error) {
		for _, ancestor := range procinfo.Host.ListLineage(process) {
			mapped, isKnown := mappedByProcess[ancestor]
			if !isKnown {
				var err error
				if mapped, err = k.listMappedInodes(ancestor, s.inodes); err != nil {
					return nil, err
				}
				mappedByProcess[ancestor] = mapped
			}
			if index := slices.IndexFunc(files, func(file mountstate.File) bool { return slices.Contains(mapped, file.Inode) && k.state.IsOpen(file) }); index >= 0 {
				return &files[index], nil
			}
		}
		return nil, nil
	}
	return s.killHolders(func(process uint32) (*mountstate.File, error) {
		if k.IsKilled(process) || !slices.ContainsFunc(files, k.state.IsOpen) {
			return nil, nil
		} else if file, err := findMappedLock(process); file == nil || err != nil {
			return nil, err
		} else if canStore, err := k.canStore(process, mappable); !canStore || err != nil {
			return nil, err
		}
		k.waitForRelease(files, deadline)
		return findMappedLock(process)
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

func (k *Killer) waitForRelease(files []mountstate.File, deadline time.Duration) {
	for slices.ContainsFunc(files, k.state.IsOpen) && wait.GetBootTime() < deadline {
		_ = wait.Sleep(context.Background(), verdictPollInterval) // The context does not end.
	}
}

// ForgetUnheldLocks follows KillMappingHolders after the end of the node, which may have read a release that it has not recorded. It leaves
// the next mount only the locks that a living process may keep through a mapping.
func (k *Killer) ForgetUnheldLocks() error {
	if k.IsInitAHolder() || k.isReadOnly() {
		return nil
	}
	k.waitForRelease(k.listUnreleased(), wait.GetBootTime()+2*releaseTimeout)
	for _, file := range k.listUnreleased() {
		processes, err := procinfo.Host.ListAllProcesses()
		if err != nil {
			return err
		} else if process, err := k.findMapper(processes, []mountstate.File{file}); err != nil {
			return err
		} else if process == 0 {
			k.state.GetEntry(file).SetLocks(nil)
		}
	}
	return nil
}
