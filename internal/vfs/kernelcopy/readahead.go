package kernelcopy

import (
	"context"
	"errors"
	"time"

	"github.com/leasefs/leasefs/internal/vfs/pageset"
)

// Readahead shares the kernel's background slots with writeback and RELEASE, so fills that wait for a dead node could block
// those of all other files. The node therefore refuses some readahead. The kernel ignores that error, and reads such a page
// again, without a slot, when a program needs it.

const (
	// maxWaitingFills is below any kernel's number of slots. Further readahead is refused after excessFillTimeout.
	maxWaitingFills   = 192
	excessFillTimeout = 100 * time.Millisecond
)

// RunFill fills a range of n by calling read, which may refuse readahead with ErrRefusedReadahead.
func (t *Table) RunFill(ctx context.Context, n *File, fill pageset.Range, read func(ctx context.Context, isReadahead bool) (int, error)) (int, error) {
	defer t.runningFillCount.Add(-1)
	fillContext, isReadahead := ctx, n.StartFill(fill)
	if t.runningFillCount.Add(1) > maxWaitingFills && isReadahead {
		var cancel context.CancelFunc
		fillContext, cancel = context.WithTimeout(ctx, excessFillTimeout)
		defer cancel()
	}
	length, err := read(fillContext, isReadahead)
	if errors.Is(err, ErrRefusedReadahead) || (err != nil && fillContext.Err() != nil && ctx.Err() == nil) {
		n.NoteRefusedFill(fill)
		return 0, ErrRefusedReadahead
	}
	return length, err
}
