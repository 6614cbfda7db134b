package pin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/txn"
)

// Two calls of Pin commit, the later one's key is deleted at a close, and the file is opened again before the earlier call returns.
func TestDeletedPinDoesNotProtectALaterOpen(t *testing.T) {
	newRevision := func(value int64) txn.Revision { return txn.GetRecordRevision(&meta.Inode{Revision: value}) }
	keeper := NewKeeper(&membership.Incarnation{Lifetime: t.Context()}, Config{})
	file := File{deletedRevision: newRevision(602)}
	keeper.OpenUnprotected(&file)
	keeper.notePin(&file, newRevision(601))
	require.True(t, file.pinRevision.IsZero())
	keeper.notePin(&file, newRevision(604))
	require.Equal(t, newRevision(604), file.pinRevision)
}
