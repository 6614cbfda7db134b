package vfs

import (
	"context"
	"errors"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/revocation"
)

func (s *session) describeForRevocation() revocation.Session {
	return revocation.Session{Incarnation: s.Incarnation, Table: s.fs.table.Table, Transactions: s.transactions, AppendLog: s.appendLog}
}

// takeOverPins makes next pin every open file in the background, and then release the pins of earlier incarnations.
func (fs *FileSystem) takeOverPins(next *session) {
	isDone, r, session := false, &fs.retained, next.describeForRevocation()
	next.Repeat("pin open files again", maintenanceInterval, func(ctx context.Context) error {
		if isDone {
			return nil
		}
		err := next.runOnMatchingInodes(func(n *inode) bool { return n.open.countHandles() > 0 }, func(n *inode) error {
			if err := next.pins.Pin(ctx, &n.pin); !metacache.IsGone(err) && !errors.Is(err, meta.ErrCorrupt) {
				return err
			}
			return nil
		})
		if err == nil {
			err = r.StoreLosses(ctx, session)
		}
		if err == nil {
			err = r.ReleaseBefore(ctx, session)
		}
		isDone = err == nil && !r.HasEarlier(session)
		return err
	})
}
