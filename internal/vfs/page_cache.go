package vfs

import (
	"context"
	"maps"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

const (
	pagesPerRead = 16
	// memoryPerPage is the share of the memory limit that allows one cached page, of about 4 KiB.
	memoryPerPage = 32 << 10
)

// getCachedPage returns a published page. It requires the inode's mutex and a lock.
func (s *session) getCachedPage(ctx context.Context, n *inode, index uint64) (meta.Page, error) {
	record := n.record.Load()
	if index == 0 {
		return record.FirstPage, nil
	}
	if page, isCached := n.pages[index]; isCached || index >= record.PageLimit {
		return page, nil
	}
	firstPage := index - index%pagesPerRead
	v, err := s.fs.readView(ctx, n, firstPage, firstPage+pagesPerRead)
	if err != nil {
		return nil, err
	} else if v.record.Revision != record.Revision {
		return nil, kv.ErrFenced // Only a fence lets a locked inode change.
	}
	pages := make(map[uint64]meta.Page, pagesPerRead)
	for pageIndex := firstPage; pageIndex < firstPage+pagesPerRead; pageIndex++ {
		pages[pageIndex] = v.pages[pageIndex]
	}
	s.cachePages(n, pages)
	return pages[index], nil
}

// cachePages requires the inode's mutex and a lock. While the node is at its limit, an inode keeps
// only the pages that it added last.
func (s *session) cachePages(n *inode, pages map[uint64]meta.Page) {
	if n.pages == nil || s.cachedPageCount.Load() > s.fs.config.MemoryLimit/memoryPerPage {
		s.dropPages(n)
		n.pages = map[uint64]meta.Page{}
	}
	previousCount := len(n.pages)
	maps.Copy(n.pages, pages)
	s.cachedPageCount.Add(int64(len(n.pages) - previousCount))
}

// dropPages requires the inode's mutex.
func (s *session) dropPages(n *inode) {
	s.cachedPageCount.Add(-int64(len(n.pages)))
	n.pages = nil
}
