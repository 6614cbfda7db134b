package fusefs

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/vfs"
)

func TestImportKeepsALockRequestThatOnlyTheFileStateHas(t *testing.T) {
	for _, hasRequestedLock := range []bool{false, true} {
		exported := FileState{HasRequestedLock: hasRequestedLock, Handle: vfs.HandleState{Options: vfs.OpenOptions{IsWritable: true}}}
		require.Equal(t, hasRequestedLock, exported.completeHandle().Writer.HasRequestedLock)
	}
}
