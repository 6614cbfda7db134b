package vfs_test

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// A store request takes 1 ms, so the delays start the fill before, during and after each commit of the Close.
func TestFillBesideTheLastMappableCloseLeavesNoMappedWriter(t *testing.T) {
	t.Parallel()
	for _, hasAppender := range []bool{false, true} {
		for fillDelay := -4 * time.Millisecond; fillDelay <= 4*time.Millisecond; fillDelay += 250 * time.Microsecond {
			t.Run(fmt.Sprintf("appender %t delay %s", hasAppender, fillDelay), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					v, ctx := memvolume.Format(t, 4), t.Context()
					fs := startNode(t, v, nil)
					mappable, inode := createFile(t, fs, "file")
					writeByte(t, mappable, false)
					reader := openFile(t, fs, inode, vfs.OpenOptions{})
					if hasAppender {
						openFile(t, fs, inode, vfs.OpenOptions{IsWritable: true, IsWriteOnly: true, IsAppend: true})
					}
					require.NoError(t, mappable.Flush(ctx, 0))

					var closing sync.WaitGroup
					closing.Go(func() { time.Sleep(-fillDelay); mappable.Close() })
					time.Sleep(fillDelay)
					_, err := reader.ReadPages(ctx, 0, make([]byte, 4096))
					closing.Wait()
					require.NoError(t, err)
					require.Zero(t, readRecord(t, v, inode).GetMappedWriter())
				})
			})
		}
	}
}
