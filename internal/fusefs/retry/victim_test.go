package retry

import (
	"context"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/vfs"
)

func TestHiddenRemovalGetsNoRefusalOfAnotherCall(t *testing.T) {
	t.Parallel()
	const unlinkOpcode, rmdirOpcode, checkedInode, otherInode = 10, 11, 5, 6
	name := vfs.Name{Parent: 1, Name: "name"}
	pending := &Pending{opcode: unlinkOpcode, scope: vfs.Scope{Source: name, Target: name}}
	pending.remove = func(context.Context, vfs.Scope, vfs.RemovalOptions) error { return syscall.EISDIR }
	require.False(t, pending.CanRemove(t.Context(), name, checkedInode))
	getRefusal := func(opcode uint32, kernelVictim uint64) error {
		_, err := pending.GetRefusal(Change{Header: &fuse.InHeader{Opcode: opcode}, Scope: pending.scope}, []uint64{kernelVictim})
		return err
	}
	require.ErrorIs(t, getRefusal(unlinkOpcode, checkedInode), syscall.EISDIR)
	require.ErrorIs(t, getRefusal(rmdirOpcode, checkedInode), vfs.ErrRebound)
	require.NoError(t, getRefusal(unlinkOpcode, otherInode))
}
