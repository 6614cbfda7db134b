package vfs_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

func TestOnlyACtimeChangeByItsWriterWaitsForTheCloseOfANewFile(t *testing.T) {
	owner := vfs.Caller{PID: 7}
	for name, test := range map[string]struct {
		change     vfs.AttributeChange
		isDeferred bool
	}{
		"the same mode":  {vfs.AttributeChange{Caller: owner, Mode: new(uint32(0o644))}, true},
		"another thread": {vfs.AttributeChange{Caller: vfs.Caller{PID: 8}, Mode: new(uint32(0o644))}, false},
		"another mode":   {vfs.AttributeChange{Caller: owner, Mode: new(uint32(0o600))}, false},
		"another owner":  {vfs.AttributeChange{Caller: owner, UID: new(uint32(1))}, false},
		"another mtime":  {vfs.AttributeChange{Caller: owner, ModifyTime: new(int64(1))}, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				v, ctx := memvolume.Format(t, 4), t.Context()
				writer, reader := startNode(t, v, nil), startNode(t, v, nil)
				handle, file, err := writer.Create(ctx, describeFile("file"), vfs.OpenOptions{IsWritable: true, PID: owner.PID})
				require.NoError(t, err)
				defer handle.Close()
				time.Sleep(time.Millisecond)
				changed, err := writer.SetAttributes(ctx, file.Inode, test.change)
				require.NoError(t, err)
				require.Greater(t, changed.ChangeTime, file.ChangeTime)

				beforeClose, err := reader.GetAttributes(ctx, file.Inode)
				require.NoError(t, err)
				require.Equal(t, test.isDeferred, beforeClose != changed)
				require.NoError(t, handle.Flush(ctx, 0))
				afterClose, err := reader.GetAttributes(ctx, file.Inode)
				require.NoError(t, err)
				require.Equal(t, changed, afterClose)
			})
		})
	}
}
