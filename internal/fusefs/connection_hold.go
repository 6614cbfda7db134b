package fusefs

import (
	"errors"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// An unmount ends the connection like an abort, and discards the RELEASE requests in its queue. The node could then not tell
// a file that was unmapped from one whose dirty pages are lost, and would mark both. So while a file may have a writable
// mapping, the node keeps a reference to the superblock. An unmount then succeeds, and the connection ends after the RELEASE.

const (
	connectionHoldPollInterval = 100 * time.Millisecond
	// callerSearchTimeout limits a request's wait for a search, which may need the mmap lock that the request's caller holds.
	callerSearchTimeout = time.Second
)

type connectionHold struct {
	mutex sync.Mutex
	// conditions has the isNeeded of each inode. releaseConnectionHold runs while it is not nil.
	conditions map[uint64]func() bool
	// reference is a descriptor that pins the superblock, if hasReference.
	reference    int
	hasReference bool
	// searchedInodes has the inodes that holdConnectionThroughCaller has tried. It is nil unless that may provide the missing reference.
	searchedInodes map[uint64]bool
}

// HoldConnection implements vfs.Kernel.
func (s *Server) HoldConnection(inode uint64, isNeeded func() bool) {
	h := &s.connectionHold
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.conditions == nil {
		h.conditions = map[uint64]func() bool{}
		s.openMountReference(true)
		go s.releaseConnectionHold()
	}
	h.conditions[inode] = isNeeded
	if s.device.RefusesSharedMappings {
		return
	}
	s.trackStores(inode)
	if err := s.registry.NoteWritableFill(); err != nil {
		slog.Error("a read from another mount into a mapping of this one can lose its data", "error", err)
	}
}

// listInodes returns the files that may have a writable mapping.
func (h *connectionHold) listInodes() []uint64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Collect(maps.Keys(h.conditions))
}

// holdConnectionBeforeUnmount needs no privilege, because the node's own unmount also detaches a busy mount.
func (s *Server) holdConnectionBeforeUnmount() {
	h := &s.connectionHold
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.conditions != nil && !h.hasReference {
		s.openMountReference(false)
	}
}

// openMountReference requires the mutex of connectionHold.
func (s *Server) openMountReference(isCloned bool) {
	reference, err := s.device.OpenMountReference(isCloned)
	if err != nil {
		slog.Debug("cannot hold the FUSE connection; an unmount right after munmap can mark the file", "error", err)
	}
	s.connectionHold.reference, s.connectionHold.hasReference = reference, err == nil
	if s.connectionHold.searchedInodes = nil; isCloned && err != nil && !errors.Is(err, unix.EPERM) {
		s.connectionHold.searchedInodes = map[uint64]bool{}
	}
}

// holdConnectionThroughCaller precedes the reply to a page fill or fsync of thread. It provides the reference if the mount
// point no longer leads to the mount, as after a lazy unmount.
func (s *Server) holdConnectionThroughCaller(thread uint32, inode uint64) {
	h := &s.connectionHold
	h.mutex.Lock()
	needsSearch := thread != 0 && h.searchedInodes != nil && !h.searchedInodes[inode] && h.conditions[inode] != nil
	if needsSearch {
		h.searchedInodes[inode] = true
	}
	if h.mutex.Unlock(); !needsSearch {
		return
	}
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		if reference, err := s.openCallerMountReference(thread, inode); err != nil {
			slog.Debug("cannot hold the FUSE connection through a caller", "error", err)
		} else if !h.trySetReference(reference) {
			_ = unix.Close(reference) // An O_PATH descriptor has nothing to flush.
		}
	}()
	select {
	case <-finished:
	case <-time.After(callerSearchTimeout):
	}
}

// getRootPath returns the mount point, or a path to the hold's reference if the mount has left that. The reference can be
// closed at any time, so the caller must check what it opens.
func (s *Server) getRootPath() string {
	if readKernelCopy(s.mountPoint).device == s.device.Number {
		return s.mountPoint
	}
	h := &s.connectionHold
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.hasReference {
		return s.mountPoint
	}
	return s.proc.GetDescriptorPath(uint32(os.Getpid()), h.reference)
}

// trySetReference takes ownership of reference if the hold is active and has none.
func (h *connectionHold) trySetReference(reference int) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.conditions == nil || h.hasReference {
		return false
	}
	h.reference, h.hasReference, h.searchedInodes = reference, true, nil
	return true
}

// releaseConnectionHold closes the reference once no inode needs it, or the device has stopped.
func (s *Server) releaseConnectionHold() {
	h := &s.connectionHold
	for {
		time.Sleep(connectionHoldPollInterval)
		hasEnded := s.device.HasEnded()
		h.mutex.Lock()
		for inode, isNeeded := range h.conditions {
			if hasEnded || !isNeeded() {
				delete(h.conditions, inode)
				s.untrackStores(inode)
			}
		}
		if len(h.conditions) == 0 {
			break
		}
		h.mutex.Unlock()
	}
	_ = s.registry.Unregister() // A remaining entry only slows some reads.
	reference, hasReference := h.reference, h.hasReference
	h.conditions, h.hasReference, h.searchedInodes = nil, false, nil
	if h.mutex.Unlock(); hasReference {
		_ = unix.Close(reference) // A descriptor of open_tree has nothing to flush.
	}
}
