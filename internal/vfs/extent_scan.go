package vfs

import (
	"context"

	"github.com/leasefs/leasefs/internal/meta"
)

// visitExtentBlocks calls visit for the stored extent blocks of record from index first up to but excluding end.
// Holes cost nothing. It returns kv.ErrConflict if record stops being the current version, but visit may replace
// *record with a version that differs in no later extent block.
func (s *session) visitExtentBlocks(ctx context.Context, record *meta.Inode, first, end uint64, visit func(uint64, meta.ExtentBlock) error) error {
	n := s.fs.table.acquire(record.Number)
	defer s.fs.table.release(n)
	if first == 0 && end > 0 {
		if err := visit(0, record.FirstExtentBlock); err != nil {
			return err
		}
	}
	for next := max(first, 1); next < end; {
		bounded := *record
		bounded.ExtentBlockLimit = min(end, record.ExtentBlockLimit)
		extentBlocks, indexes, err := s.readNextExtentBlocks(ctx, &bounded, next)
		if err != nil || len(indexes) == 0 {
			return err
		}
		for position, index := range indexes {
			if err := visit(index, extentBlocks[position]); err != nil {
				return err
			}
			s.noteProgress(n)
		}
		next = indexes[len(indexes)-1] + 1
	}
	return nil
}

// noteProgress follows each step of work whose duration grows with the extents of n. It extends the deadline of a
// recall that waits for that work.
func (s *session) noteProgress(n *inode) {
	if n.recallCount.Load() > 0 {
		s.hasReleaseProgress.Store(true)
	}
}
