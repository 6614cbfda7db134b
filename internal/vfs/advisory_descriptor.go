package vfs

import (
	"github.com/leasefs/leasefs/internal/kv"
)

func (s *session) serveAdvisoryRecall(number uint64, recall kv.Pair) {
	n := s.fs.table.acquire(number)
	defer s.fs.table.release(n)
	if s.getAdvisory(n).ServeRecall(recall); n.open.locks.StartChange(s.Lifetime) != nil {
		return
	}
	defer n.open.locks.FinishChange()
	if marked := n.open.locks.MarkDescriptors(); len(marked) > 0 {
		_ = s.getAdvisory(n).MarkDescriptors(s.Lifetime, marked) // The next recall tries again.
	}
}

func (h *Handle) unmarkDescriptor() error {
	if !h.locks.NoteFlush() {
		return nil
	}
	h.inode.open.locks.MustStartChange()
	defer h.inode.open.locks.FinishChange()
	s := h.fs.session.Load()
	err := s.getAdvisory(h.inode).MarkDescriptors(s.Lifetime, nil)
	if err == nil {
		h.locks.NoteUnmarked()
	}
	return err
}
