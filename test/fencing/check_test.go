package fencing

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/test/harness"
)

func TestCheckLeavesDiskUnchanged(t *testing.T) {
	path := filepath.Join(t.TempDir(), "disk")
	require.NoError(t, disk.CreateFile(path, 4<<20, false))
	require.Contains(t, harness.Run(t, "fence", "check", "--disk", path).RequireSuccess(t), "The file fence works")

	require.NoError(t, openDisk(t, path).WriteSuperblock(disk.Superblock{UUID: uuid.New(), FormatVersion: 1}))
	before, err := os.ReadFile(path)
	require.NoError(t, err)
	harness.Run(t, "fence", "check", "--disk", path).RequireSuccess(t)
	after, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, bytes.Equal(before, after))

	require.NoError(t, os.WriteFile(path, bytes.Repeat([]byte("other data"), 1000), 0o600))
	harness.Run(t, "fence", "check", "--disk", path).RequireFailure(t, "found non-zero data")
}
