package kernelcopy

import (
	"io"

	"github.com/leasefs/leasefs/internal/sqlitewal"
)

// repairState follows a mapped file that has lost stores, and that its program rebuilds if the content shows a crash.
type repairState struct{ index sqlitewal.IndexRecovery }

// StartRepair precedes a fill at offset of the file name, and reports whether that needs RepairFill. It calls hasLostWrites only
// if a program could rebuild that file.
func (r *repairState) StartRepair(name string, offset uint64, hasLostWrites func() bool) bool {
	return r.index.Start(name, offset, hasLostWrites)
}

// RepairFill changes data, the first pages of the file name, so that they show the crash, unless the rebuild would lose data.
// openSibling is called at most once, for another name of the same directory.
func (n *File) RepairFill(name string, data []byte, content io.ReaderAt, openSibling func(name string) (io.ReaderAt, error)) error {
	return n.indexCheck.InvalidateUnlessNeeded(name, data, content, openSibling)
}

// CancelRepair follows another loss of writes.
func (r *repairState) CancelRepair() { r.index.Cancel() }

// TryFinishRepair follows the writeback of data at offset, and reports whether its publication can remove the file's mark.
func (r *repairState) TryFinishRepair(offset uint64, data []byte) bool {
	return r.index.TryFinish(offset, data)
}
