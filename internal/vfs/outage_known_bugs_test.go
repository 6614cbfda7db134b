package vfs_test

import (
	"bytes"
	"context"
	"fmt"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/chunkio"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
	"github.com/leasefs/leasefs/test/simulation/model"
)

// startAdjustedNode starts a node with the configuration that adjust leaves.
func startAdjustedNode(t *testing.T, v *memvolume.Volume, adjust func(*vfs.Config)) *vfs.FileSystem {
	config := vfs.Config{Membership: v.NewConfig(nil, nil), Volume: v.Volume, Disk: v.Disk, Kernel: cachelessKernel{}, WallClock: time.Now}
	adjust(&config)
	fs, err := vfs.Start(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, fs.Close(context.Background())) })
	return fs
}

// diskWithMediumError fails each read that has badContent.
type diskWithMediumError struct {
	chunkio.Disk
	badContent []byte
}

func (d diskWithMediumError) ReadAt(buffer []byte, offset int64) error {
	err := d.Disk.ReadAt(buffer, offset)
	if err == nil && bytes.Contains(buffer, d.badContent) {
		return syscall.ENODATA
	}
	return err
}

func TestReadsBeforeAnUnreadableBlockDoNotWait(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const size, badOffset, callSize = 4 << 20, 2<<20 - meta.ChunkSize, 4096
		v, content, badContent := memvolume.Format(t, 64), bytes.Clone(model.GetData(1, size)), []byte("the unreadable block")
		copy(content[badOffset:], badContent)
		output, inode := createFile(t, startNode(t, v, nil), "file")
		require.NoError(t, output.Write(t.Context(), 0, content, vfs.WriteOptions{}))
		require.NoError(t, output.Flush(t.Context(), 0))
		reader := startAdjustedNode(t, v, func(config *vfs.Config) { config.Disk = diskWithMediumError{v.Disk, badContent} })
		input := openFile(t, reader, inode, vfs.OpenOptions{})
		var violation error
		for offset := 0; offset < badOffset && violation == nil; offset += callSize {
			start := time.Now()
			requireContent(t, input, offset, content[offset:offset+callSize])
			if duration := time.Since(start); duration > time.Second {
				violation = fmt.Errorf("the read of intact bytes at offset %d has taken %v", offset, duration)
			}
		}
		require.NoError(t, violation)
	})
}
