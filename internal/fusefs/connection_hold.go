package fusefs

import (
	"log/slog"
	"maps"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// An unmount ends the connection like an abort, and discards the RELEASE requests in its queue. The node could then not tell
// a file that was unmapped from one whose dirty pages are lost, and would mark both. So while a file may have a writable
// mapping, the node keeps a reference to the superblock. An unmount then succeeds, and the connection ends after the RELEASE.

const connectionHoldPollInterval = 100 * time.Millisecond

type connectionHold struct {
	mutex sync.Mutex
	// conditions has the isNeeded of each inode. releaseConnectionHold runs while it is not nil.
	conditions map[uint64]func() bool
	// reference is a descriptor of the mount's root, if hasReference.
	reference    int
	hasReference bool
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
}

// releaseConnectionHold closes the reference once no inode needs it, or the device has stopped.
func (s *Server) releaseConnectionHold() {
	h := &s.connectionHold
	for {
		time.Sleep(connectionHoldPollInterval)
		hasEnded := s.device.HasEnded()
		h.mutex.Lock()
		maps.DeleteFunc(h.conditions, func(_ uint64, isNeeded func() bool) bool { return hasEnded || !isNeeded() })
		if len(h.conditions) == 0 {
			break
		}
		h.mutex.Unlock()
	}
	reference, hasReference := h.reference, h.hasReference
	h.conditions, h.hasReference = nil, false
	if h.mutex.Unlock(); hasReference {
		_ = unix.Close(reference) // A descriptor of open_tree has nothing to flush.
	}
}
