package kernelcopy

import (
	"context"

	"github.com/leasefs/leasefs/internal/vfs/monotonic"
)

// NoteForeignRaise records that another process may have raised the kernel's size of the file. It does not block. A fill then
// lowers that size, and so does the next maintenance pass.
func (n *File) NoteForeignRaise() {
	n.size.foreignRaiseCount.Add(1)
	n.size.confirmed.Store(0)
	n.mayBeRaised.Store(true)
}

// UndoForeignRaises returns once the kernel's size is from after the last NoteForeignRaise.
func (m *Manager) UndoForeignRaises(ctx context.Context, n *File) error {
	raiseCount := n.size.foreignRaiseCount.Load()
	if n.size.undoneRaiseCount.Load() >= raiseCount {
		return nil
	} else if err := m.Refresh(ctx, n); err != nil {
		return err
	}
	monotonic.RaiseTo(&n.size.undoneRaiseCount, raiseCount)
	return nil
}
