package retry

import (
	"context"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/vfs"
)

func TestRemovalGetsNoRefusalOfAnotherCall(t *testing.T) {
	t.Parallel()
	const unlinkOpcode, rmdirOpcode, checkedInode = 10, 11, 5
	name := vfs.Name{Parent: 1, Name: "name"}
	pending := &Pending{opcode: unlinkOpcode, scope: vfs.Scope{Source: name, Target: name}}
	pending.remove = func(context.Context, vfs.Scope, vfs.RemovalOptions) error { return syscall.EISDIR }
	require.False(t, pending.CanRemove(t.Context(), name, checkedInode))
	getRefusal := func(opcode uint32) error {
		_, err := pending.GetRefusal(Change{Header: &fuse.InHeader{Opcode: opcode}, Scope: pending.scope})
		return err
	}
	require.ErrorIs(t, getRefusal(unlinkOpcode), syscall.EISDIR)
	require.ErrorIs(t, getRefusal(rmdirOpcode), vfs.ErrRebound)
}
