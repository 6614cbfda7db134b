package vfs

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/vfs/execution"
	"github.com/leasefs/leasefs/internal/vfs/lockrange"
)

// openState tracks the handles of an inode.
type openState struct {
	locks lockrange.Table
	// isLinkable means that the file was created without a name, and has not had one since.
	isLinkable atomic.Bool
	openCount  atomic.Uint64
	// hasInformedWriters means that the last call of informOutputWriters has seen an output's entry in a shared log.
	hasInformedWriters atomic.Bool
	// temporaryWriter is an ended incarnation whose unfinished handles of the unlinked file have lost nothing, or 0.
	temporaryWriter atomic.Uint64
	executions      execution.File
	writerProbes    writerProbes

	mutex   sync.Mutex
	handles handleSet
	// handlesArray backs handles until there are two.
	handlesArray       [1]*Handle
	writerCount        int
	closingWriterCount int
	isMapped           bool
}

func (o *openState) countHandles() int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return len(o.handles)
}

func (o *openState) countWriters() int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.writerCount
}

// startClosingWriter reports whether all other writable handles are closing too.
func (o *openState) startClosingWriter(h *Handle) (isLast bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	h.isClosing, o.closingWriterCount = true, o.closingWriterCount+1
	return o.closingWriterCount == o.writerCount
}

func (o *openState) hasHandle(matches func(*Handle) bool) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return slices.ContainsFunc(o.handles, matches)
}

func (o *openState) hasWriter(pid uint32) bool {
	return pid != 0 && o.hasHandle(func(h *Handle) bool { return h.options.IsWritable && h.options.PID == pid })
}

// hasMapping reports whether a page was faulted in since the file was opened.
func (o *openState) hasMapping() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.isMapped
}

// markMapped notes a page fill through an open handle.
func (o *openState) markMapped() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.isMapped = true
}

// failWriters fails every writable handle, because they share one buffer.
func (n *inode) failWriters(cause error) {
	n.open.mutex.Lock()
	defer n.open.mutex.Unlock()
	for _, h := range n.open.handles {
		if h.options.IsWritable {
			h.fail(cause)
		}
	}
}

func (n *inode) listHandles() []*Handle {
	n.open.mutex.Lock()
	defer n.open.mutex.Unlock()
	return slices.Clone(n.open.handles)
}

// failWritersAmong is failWriters for a caller without the inode's mutex, which the next incarnation can overtake with new handles.
func (n *inode) failWritersAmong(handles []*Handle, cause error) {
	n.open.mutex.Lock()
	defer n.open.mutex.Unlock()
	for _, h := range n.open.handles {
		if h.options.IsWritable && slices.Contains(handles, h) {
			h.fail(cause)
		}
	}
}

// dropOpenState forgets the hold, pin and advisory locks of a lost session.
func (n *inode) dropOpenState() {
	o := &n.open
	o.mutex.Lock()
	defer o.mutex.Unlock()
	n.pin.Drop()
	// An fcntl lock belongs to a process, which can use the file through any of its handles.
	o.locks.Drop(func() {
		for _, h := range o.handles {
			h.fail(errAdvisoryLockLost)
		}
	})
}

// registerHandle requires open.mutex, under which package pin has counted the handle.
func (s *session) registerHandle(h *Handle) {
	o := &h.inode.open
	if o.handles == nil {
		o.handles = o.handlesArray[:0]
	}
	o.handles.add(h)
	if h.options.IsWritable {
		o.writerCount++
	}
	s.fs.table.retain(h.inode)
}

// addHandle registers a handle once the inode is protected from reclamation.
func (s *session) addHandle(ctx context.Context, h *Handle) error {
	if isAdded, err := s.tryAddHandle(h); isAdded || err != nil {
		return err
	}
	if _, err := s.getRecord(ctx, h.inode); err != nil {
		return err
	}
	if isAdded, err := s.tryAddHandle(h); isAdded || err != nil {
		return err
	}
	h.inode.open.mutex.Lock()
	s.pins.OpenUnprotected(&h.inode.pin)
	s.registerHandle(h)
	h.inode.open.mutex.Unlock()
	err := s.pins.Pin(ctx, &h.inode.pin)
	if err != nil {
		s.fs.removeHandle(h)
	}
	return err
}

func (s *session) tryAddHandle(h *Handle) (bool, error) {
	o := &h.inode.open
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if s.Lifetime.Err() != nil {
		return false, kv.ErrFenced
	}
	if !s.pins.TryOpen(&h.inode.pin) {
		return false, nil
	}
	s.registerHandle(h)
	return true, nil
}

func (fs *FileSystem) removeHandle(h *Handle) {
	o := &h.inode.open
	o.mutex.Lock()
	o.handles.remove(h)
	if h.options.IsWritable {
		o.writerCount--
	}
	if h.isClosing {
		o.closingWriterCount--
	}
	if h.inode.pin.Close(); len(o.handles) == 0 {
		o.isMapped = false
		h.inode.split.Forget()
	}
	o.mutex.Unlock()
	fs.table.release(h.inode)
}
