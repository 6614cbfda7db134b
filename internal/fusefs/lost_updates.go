package fusefs

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/leasefs/leasefs/internal/fusefs/mountstate"
	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/vfs"
)

// A loss fails every writable descriptor of its file. But the processes of a forking server, such as PostgreSQL, share their state in
// memory and open files on their own. One that opened the file afterwards would build on the old content, without any error.

type lostUpdates struct {
	// mutex is a leaf.
	mutex   sync.Mutex
	byInode map[uint64][]mountstate.LostUpdate
	// roots has each Root in byInode.
	roots map[procinfo.ForkRoot]bool
}

// add reports whether the root of update is new.
func (l *lostUpdates) add(inode uint64, update mountstate.LostUpdate) (isNewRoot bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.byInode == nil {
		l.byInode, l.roots = map[uint64][]mountstate.LostUpdate{}, map[procinfo.ForkRoot]bool{}
	}
	if !slices.Contains(l.byInode[inode], update) {
		l.byInode[inode] = append(l.byInode[inode], update)
	}
	isNewRoot, l.roots[update.Root] = !l.roots[update.Root], true
	return isNewRoot
}

func (l *lostUpdates) list(inode uint64) []mountstate.LostUpdate {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.byInode[inode])
}

func (l *lostUpdates) export() map[uint64][]mountstate.LostUpdate {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	exported := maps.Clone(l.byInode)
	for inode, updates := range exported {
		exported[inode] = slices.Clone(updates)
	}
	return exported
}

// removeExitedRoots bounds the table by the programs that still run.
func (l *lostUpdates) removeExitedRoots(proc *procinfo.Reader) {
	l.mutex.Lock()
	exited := maps.Clone(l.roots)
	l.mutex.Unlock()
	if maps.DeleteFunc(exited, func(root procinfo.ForkRoot, _ bool) bool { return !proc.HasRootExited(root) }); len(exited) == 0 {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	maps.DeleteFunc(l.roots, func(root procinfo.ForkRoot, _ bool) bool { return exited[root] })
	for inode, updates := range l.byInode {
		if l.byInode[inode] = slices.DeleteFunc(updates, func(update mountstate.LostUpdate) bool { return exited[update.Root] }); len(l.byInode[inode]) == 0 {
			delete(l.byInode, inode)
		}
	}
}

// NoteLostUpdate implements vfs.Kernel. The program of a killed lock holder recovers as after a crash.
func (s *Server) NoteLostUpdate(inode uint64, users []uint32) {
	if slices.ContainsFunc(users, s.lostLocks.killer.IsKilled) {
		return
	}
	for _, thread := range users {
		if update, isKnown := mountstate.IdentifyLostUpdate(s.proc, thread); isKnown {
			if update.Save(s.Volume.UUID, inode); s.lostUpdates.add(inode, update) {
				s.lostUpdates.removeExitedRoots(s.proc)
				mountstate.LoadLostUpdates(s.proc, s.Volume.UUID) // It removes their files.
			}
			return
		}
	}
}

// loadLostUpdates follows mountstate.ListOthers, and precedes the first request. It adds the losses of this machine's earlier nodes.
func (s *Server) loadLostUpdates() {
	for inode, updates := range mountstate.LoadLostUpdates(s.proc, s.Volume.UUID) {
		for _, update := range updates {
			s.lostUpdates.add(inode, update)
		}
	}
}

// checkLostUpdates follows the open of handle, which a later loss fails. It refuses O_RDWR on a marked file to the other processes of a
// program that has lost writes to it.
func (s *Server) checkLostUpdates(ctx context.Context, handle *vfs.Handle) error {
	if !handle.IsMappableForWriting() {
		return nil
	}
	inode, opener := handle.Identify()
	updates := s.lostUpdates.list(inode)
	if len(updates) == 0 {
		return nil
	}
	process := s.proc.ReadProcessID(opener)
	root := s.proc.ReadForkRoot(process)
	if !slices.ContainsFunc(updates, func(update mountstate.LostUpdate) bool { return update.Root == root && update.Process != process }) {
		return nil
	} else if err := handle.CheckNotMarked(ctx); err != nil {
		return fmt.Errorf("the program of process %d has lost writes to this file, and must be restarted: %w", root.Process, err)
	}
	return nil
}

// NoteFinalPublication follows the publication of all buffers at a stop, after which the end of this process loses no update.
func (s *Server) NoteFinalPublication() { s.state.Settle() }
