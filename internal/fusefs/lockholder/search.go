package lockholder

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/childcall"
	"github.com/leasefs/leasefs/internal/fusefs/mountstate"
	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
)

// maxListingCount ends the listings of a machine that starts processes faster than they can be inspected.
const maxListingCount = 50

// search finds and kills the holders of some lost locks.
type search struct {
	*Killer
	files  []mountstate.File
	inodes map[uint64]bool
	// sharedInodes had other descriptions than files at the start.
	sharedInodes map[uint64]bool
	// hasDescriptor has the handles of the files of which a descriptor was found.
	hasDescriptor map[uint64]bool

	isInspected map[uint32]bool
	children    map[uint32][]uint32
	victims     map[uint32]*victim
	// blockedErr is the failure of an inspection that an execve has blocked. It delays the kill of no other holder.
	blockedErr error
}

func (k *Killer) newSearch(files []mountstate.File) *search {
	s := &search{
		Killer: k, files: files, inodes: collectInodes(files), sharedInodes: map[uint64]bool{}, hasDescriptor: map[uint64]bool{},
		isInspected: map[uint32]bool{}, children: map[uint32][]uint32{}, victims: map[uint32]*victim{},
	}
	s.noteSharedInodes()
	return s
}

func collectInodes(files []mountstate.File) map[uint64]bool {
	inodes := map[uint64]bool{}
	for _, file := range files {
		inodes[file.Inode] = true
	}
	return inodes
}

func (s *search) noteSharedInodes() {
	for _, open := range s.state.ListFiles() {
		isLost := func(file mountstate.File) bool {
			return file.Handle == open.Handle && file.IsDescriptionTheOwner && s.state.IsOpen(file)
		}
		if s.inodes[open.Inode] && !slices.ContainsFunc(s.files, isLost) {
			s.sharedInodes[open.Inode] = true
		}
	}
}

// lockFinder returns a file of which process holds a lost lock, or nil.
type lockFinder func(process uint32) (*mountstate.File, error)

// killHolders repeats its search until that finds nobody, because a holder can fork until it gets the signal.
func (s *search) killHolders(findLock lockFinder) error {
	s.running.Lock()
	defer s.running.Unlock()
	for {
		err := s.inspectNewProcesses(findLock)
		if err == nil {
			err = s.addDescendants()
		}
		if s.connection.HasEnded() {
			err = ErrConnectionEnded
		}
		victims := s.takeVictims()
		for _, v := range victims {
			if err == nil {
				err = s.kill(v)
			} else {
				_ = unix.Close(v.pidfd) // A pidfd has nothing to flush.
			}
		}
		if err != nil || len(victims) == 0 {
			return cmp.Or(err, s.blockedErr)
		}
	}
}

// inspectNewProcesses lists the processes until no new one appears. That finds the child of a holder that has exited meanwhile.
func (s *search) inspectNewProcesses(findLock lockFinder) error {
	for range maxListingCount {
		processes, err := procinfo.Host.ListAllProcesses()
		if processes = slices.DeleteFunc(processes, func(id uint32) bool { return s.isInspected[id] }); err != nil || len(processes) == 0 {
			return err
		}
		for _, process := range processes {
			if err := s.inspectProcess(process, findLock); errors.Is(err, procinfo.ErrBlocked) {
				s.blockedErr = fmt.Errorf("inspect process %d: %w", process, err)
			} else if err != nil {
				return fmt.Errorf("inspect process %d: %w", process, err)
			}
		}
	}
	return nil
}

// inspectProcess omits this process and the node. So their children, such as the watchdog, do not count as descendants of a holder.
// It also omits the children of package childcall, one of which has each probe's duplicate until it has closed that.
func (s *search) inspectProcess(process uint32, findLock lockFinder) error {
	if s.isInspected[process] = true; s.isOwnProcess(process) {
		return nil
	}
	parent, err := procinfo.Host.ReadParent(process)
	if err != nil {
		return err
	}
	s.children[parent] = append(s.children[parent], process)
	return s.addIfProven(process, func() (*victim, error) {
		file, err := findLock(process)
		if file == nil || err != nil || !s.state.IsOpen(*file) {
			return nil, err
		} else if process == initProcess {
			s.noteFileOfInit(*file)
			return nil, nil
		}
		return &victim{holder: process, file: *file}, nil
	})
}

func (k *Killer) isOwnProcess(process uint32) bool {
	return int(process) == os.Getpid() || int(process) == k.sparedProcess || childcall.ResolveThread(process) != process
}

// addIfProven opens the pidfd before it calls prove. If the id is reused after that, the signal reaches nobody.
func (s *search) addIfProven(process uint32, prove func() (*victim, error)) error {
	pidfd, err := unix.PidfdOpen(int(process), 0)
	// The last two mean that the process is being reaped, or that the id now belongs to a thread.
	if errors.Is(err, unix.ESRCH) || errors.Is(err, unix.EINVAL) || errors.Is(err, unix.ENOENT) {
		return nil
	} else if err != nil {
		return os.NewSyscallError("pidfd_open", err)
	}
	v, err := prove()
	if v == nil || err != nil {
		return errors.Join(err, unix.Close(pidfd))
	}
	v.id, v.pidfd, s.victims[process] = process, pidfd, v
	return nil
}

func (s *search) addDescendants() error {
	for queue := slices.Collect(maps.Values(s.victims)); len(queue) > 0; queue = queue[1:] {
		parent := queue[0]
		for _, child := range s.children[parent.id] {
			if s.victims[child] != nil {
				continue
			}
			err := s.addIfProven(child, func() (*victim, error) {
				currentParent, err := procinfo.Host.ReadParent(child)
				if currentParent != parent.id || parent.isReaped() {
					return nil, err
				}
				return &victim{holder: parent.holder, file: parent.file}, nil
			})
			if err != nil {
				return fmt.Errorf("inspect process %d: %w", child, err)
			} else if v := s.victims[child]; v != nil {
				queue = append(queue, v)
			}
		}
	}
	return nil
}

// takeVictims returns each parent before its children, so that no shell sees a child's death and runs its next command.
func (s *search) takeVictims() []*victim {
	depths := map[uint32]int{}
	var deepen func(process uint32)
	deepen = func(process uint32) {
		for _, child := range s.children[process] {
			if s.victims[child] != nil && depths[child] <= depths[process] && depths[process] < len(s.victims) {
				depths[child] = depths[process] + 1
				deepen(child)
			}
		}
	}
	for process := range s.victims {
		deepen(process)
	}
	defer clear(s.victims)
	return slices.SortedFunc(maps.Values(s.victims), func(a, b *victim) int { return cmp.Compare(depths[a.id], depths[b.id]) })
}

func (s *search) findLockByDescriptor(process uint32) (*mountstate.File, error) {
	openFiles, err := procinfo.Host.ListOpenFiles(process, s.state.GetDevice(), s.inodes)
	if err != nil {
		return nil, err
	}
	var found *mountstate.File
	for _, open := range openFiles {
		handle, isKnown, err := s.findHandle(process, open)
		var file *mountstate.File
		switch index := slices.IndexFunc(s.files, func(file mountstate.File) bool { return file.Handle == handle }); {
		case errors.Is(err, errNoDuplicate):
			file, err = s.findLockByInode(process, open.Inode)
		case isKnown && index >= 0:
			s.hasDescriptor[handle] = true
			file, err = selectIfHolder(&s.files[index], process)
		}
		if found = cmp.Or(found, file); err != nil {
			return nil, err
		}
	}
	return found, nil
}

// selectIfHolder returns file if process, which has that description, holds one of its locks.
func selectIfHolder(file *mountstate.File, process uint32) (*mountstate.File, error) {
	if file.IsDescriptionTheOwner {
		return file, nil
	}
	return selectIfRequester(file, process)
}

func selectIfRequester(file *mountstate.File, process uint32) (*mountstate.File, error) {
	if !slices.Contains(file.Requesters, process) {
		return nil, nil
	} else if isSameProcess, err := procinfo.Host.HasStartedBy(process, file.LockedAt); !isSameProcess {
		return nil, err
	}
	return file, nil
}

// findLockByInode is for a process that refers to inode through an unknown description.
func (s *search) findLockByInode(process uint32, inode uint64) (*mountstate.File, error) {
	s.noteSharedInodes() // The process may have opened the file after the start of the search.
	for index := range s.files {
		if file := &s.files[index]; file.Inode != inode || !s.state.IsOpen(*file) {
			continue
		} else if !s.sharedInodes[inode] {
			return file, nil
		} else if file, err := selectIfRequester(file, process); file != nil || err != nil {
			return file, err
		}
	}
	return nil, nil
}

// listFilesWithPossibleMappers omits fcntl locks, which end with a close. It keeps only the requesters of a file that has a
// descriptor, which saves a search of all mappings on the machine.
func (s *search) listFilesWithPossibleMappers() (files []mountstate.File) {
	for _, file := range s.files {
		file.Requesters = slices.DeleteFunc(slices.Clone(file.Requesters), s.IsKilled)
		isSearched := len(file.Requesters) > 0 || !s.hasDescriptor[file.Handle]
		if file.IsDescriptionTheOwner && isSearched && s.state.IsOpen(file) {
			file.IsDescriptionTheOwner = !s.hasDescriptor[file.Handle]
			files = append(files, file)
		}
	}
	return files
}

func (s *search) findLockByMapping(process uint32) (*mountstate.File, error) {
	mayHold := func(file mountstate.File) bool {
		return s.state.IsOpen(file) && (!s.sharedInodes[file.Inode] || slices.Contains(file.Requesters, process))
	}
	if !slices.ContainsFunc(s.files, mayHold) || s.IsKilled(process) {
		return nil, nil
	}
	inodes, err := procinfo.Host.ListMappedInodes(process, s.state.GetDevice(), s.inodes)
	for _, inode := range inodes {
		if file, err := s.findLockByInode(process, inode); file != nil || err != nil {
			return file, err
		}
	}
	return nil, err
}
