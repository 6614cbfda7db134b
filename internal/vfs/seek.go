package vfs

import (
	"context"
	"errors"
	"syscall"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// FindBoundary returns the first offset from offset on that holds data, or if not seeksData that
// lies in a hole or at the end of the file. Holes are whole chunks. It returns syscall.ENXIO if
// there is none.
func (h *Handle) FindBoundary(ctx context.Context, offset uint64, seeksData bool) (uint64, error) {
	s, err := h.getSession(ctx)
	if err != nil {
		return 0, err
	}
	if err := s.publishOwnStores(h.inode); err != nil {
		return 0, err
	}
	if err := h.publishWrites(ctx); err != nil {
		return 0, err
	}
	attributes, err := s.getAttributesWithStores(ctx, h.inode)
	if err != nil {
		return 0, err
	} else if offset >= attributes.Size {
		return 0, syscall.ENXIO
	}
	if record := h.inode.record.Load(); record.Size == attributes.Size {
		if boundary, err := s.findBoundary(ctx, record, offset, seeksData); !errors.Is(err, kv.ErrConflict) {
			return boundary, err
		}
	}
	// The file is changing. Reporting all of it as data is always right.
	if seeksData {
		return offset, nil
	}
	return attributes.Size, nil
}

// findBoundary returns kv.ErrConflict if record stops being the current version.
func (s *session) findBoundary(ctx context.Context, record *meta.Inode, offset uint64, seeksData bool) (uint64, error) {
	pages := []meta.Page{record.FirstPage}
	pageIndexes := []uint64{0}
	index, end := offset/meta.ChunkSize, (record.Size+meta.ChunkSize-1)/meta.ChunkSize
	for index < end {
		pageIndex := index / meta.ChunksPerPage
		for len(pages) > 0 && pageIndexes[0] < pageIndex {
			pages, pageIndexes = pages[1:], pageIndexes[1:]
		}
		if len(pages) == 0 {
			var err error
			if pages, pageIndexes, err = s.readNextPages(ctx, record, pageIndex); err != nil {
				return 0, err
			}
		}
		isStored := len(pages) > 0 && pageIndexes[0] == pageIndex
		switch {
		case (isStored && !pages[0].GetChunk(index).IsHole()) == seeksData:
			return max(offset, index*meta.ChunkSize), nil
		case isStored:
			index++
		case len(pages) > 0:
			index = pageIndexes[0] * meta.ChunksPerPage
		default:
			index = end
		}
	}
	if seeksData {
		return 0, syscall.ENXIO
	}
	return record.Size, nil
}

func (s *session) readNextPages(ctx context.Context, record *meta.Inode, firstPage uint64) (pages []meta.Page, indexes []uint64, err error) {
	if firstPage >= record.PageLimit {
		return nil, nil, nil
	}
	query := listPages(record.Number, firstPage, record.PageLimit)
	query.Limit = 4 * pagesPerRead
	snapshot, err := s.Client.Read(ctx, kv.Query{Span: kv.Key(meta.ClassInode.Key(record.Number)), KeysOnly: true}, query)
	if err != nil {
		return nil, nil, err
	} else if snapshot.Results[0].GetFirst().ModRevision != record.Revision {
		return nil, nil, kv.ErrConflict
	}
	for _, pair := range snapshot.Results[1].Pairs {
		page, err := meta.DecodePage(pair)
		if err != nil {
			return nil, nil, err
		}
		pages, indexes = append(pages, page), append(indexes, meta.GetKeyNumber(pair.Key, 1))
	}
	return pages, indexes, nil
}
