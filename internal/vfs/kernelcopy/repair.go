package kernelcopy

import "github.com/leasefs/leasefs/internal/sqlitewal"

// repairState follows a mapped file that has lost stores, and that its program rebuilds if the content shows a crash.
type repairState struct{ index sqlitewal.IndexRecovery }

// Repair is the change to one fill that shows that crash. The zero value changes nothing.
type Repair struct{ invalidatesIndex bool }

// StartRepair precedes a fill at offset of the file name. It calls hasLostWrites only if a program could rebuild that file.
func (r *repairState) StartRepair(name string, offset uint64, hasLostWrites func() bool) Repair {
	return Repair{r.index.Start(name, offset, hasLostWrites)}
}

// Apply changes the data of the fill.
func (r Repair) Apply(data []byte) {
	if r.invalidatesIndex {
		sqlitewal.InvalidateIndex(data)
	}
}

// CancelRepair follows another loss of writes.
func (r *repairState) CancelRepair() { r.index.Cancel() }

// TryFinishRepair follows the writeback of data at offset, and reports whether its publication can remove the file's mark.
func (r *repairState) TryFinishRepair(offset uint64, data []byte) bool {
	return r.index.TryFinish(offset, data)
}
