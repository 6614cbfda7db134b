package vfs

// handleSet is the handles of one inode. Each knows its index, so a removal takes constant time.
type handleSet []*Handle

func (s *handleSet) add(h *Handle) { h.index, *s = len(*s), append(*s, h) }

func (s *handleSet) remove(h *Handle) {
	handles, last := *s, len(*s)-1
	handles[h.index], handles[last].index = handles[last], h.index
	handles[last], *s = nil, handles[:last]
}
