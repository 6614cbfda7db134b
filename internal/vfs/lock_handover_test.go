package vfs_test

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

func TestQueuedWritersNeedNoRecalls(t *testing.T) {
	t.Parallel()
	for name, isSynced := range map[string]bool{"with fsync": true, "without fsync": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				const nodeCount = 8
				v, ctx := memvolume.Format(t, 32), t.Context()
				var recallCount atomic.Int64
				v.Store.OnCommit = func(_ int64, changes []memstore.Change) {
					for _, change := range changes {
						if !change.IsDelete && len(change.Value) > 0 && strings.HasPrefix(string(change.Key), kv.GetVolumePrefix("")+meta.ClassRecall.Key()) {
							recallCount.Add(1)
						}
					}
				}
				creator := startNode(t, v, nil)
				holder, inode := createFile(t, creator, "file")
				require.NoError(t, holder.Write(ctx, 0, make([]byte, nodeCount), synchronousWrite))
				var handles []*vfs.Handle
				for range nodeCount {
					handles = append(handles, openFile(t, startNode(t, v, nil), inode, writeOnly))
				}
				start := time.Now()
				var writers sync.WaitGroup
				for index, handle := range handles {
					writers.Go(func() {
						if assert.NoError(t, handle.Write(ctx, uint64(index), []byte("x"), vfs.WriteOptions{})); isSynced {
							assert.NoError(t, handle.Sync(ctx))
						}
					})
				}
				writers.Wait()
				require.Less(t, time.Since(start), 390*time.Millisecond, "no writer may depend on a poll")
				require.EqualValues(t, 1, recallCount.Load(), "only the creator's lock needs a recall")
				for _, handle := range handles {
					require.NoError(t, handle.Sync(ctx))
				}
				content := make([]byte, nodeCount)
				_, err := holder.Read(ctx, 0, content)
				require.NoError(t, err)
				require.Equal(t, strings.Repeat("x", nodeCount), string(content))
			})
		})
	}
}
