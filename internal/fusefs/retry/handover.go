package retry

import (
	"context"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/vfs"
)

// PendingState is a Pending for another process.
type PendingState struct {
	Thread, Opcode uint32
	Scope          vfs.Scope
}

// HasPending reports whether the next requests of thread may belong to a retry.
func (t *Table) HasPending(thread uint32) bool { return t.byThread.Get(thread) != nil }

// Export returns the argument for Import.
func (t *Table) Export() (states []PendingState) {
	for thread, p := range t.byThread.Clone() {
		states = append(states, PendingState{thread, p.opcode, p.scope})
	}
	return states
}

// Import keeps the retries of states from getting a second ESTALE.
func (t *Table) Import(states []PendingState) {
	for _, state := range states {
		t.expectRetry(context.Background(), Change{Header: &fuse.InHeader{Opcode: state.Opcode, Caller: fuse.Caller{Pid: state.Thread}}, Scope: state.Scope}, false)
	}
}
