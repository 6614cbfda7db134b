package vfs_test

import (
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// The times of the second directory are read along with those of the first, and change before the reply arrives.
func TestALateBatchOfDirectoryTimesHidesNoChange(t *testing.T) {
	for name, test := range map[string]struct {
		replyDelay time.Duration
		isExplicit bool
	}{
		"own utimens within the lifetime":       {100 * time.Millisecond, true},
		"remote create, reply after its expiry": {350 * time.Millisecond, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				v, ctx := memvolume.Format(t, 4), t.Context()
				var nextReplyDelay atomic.Int64
				remote, local := startNode(t, v, nil), startNode(t, v, func() memstore.Delivery {
					return memstore.Delivery{ReplyDelay: time.Duration(nextReplyDelay.Swap(0))}
				})
				getModifyTime := func(directory uint64) int64 {
					attributes, err := local.GetAttributes(ctx, directory)
					assert.NoError(t, err)
					return attributes.ModifyTime
				}
				var directories []uint64
				for _, name := range []string{"first", "second"} {
					attributes, err := local.Make(ctx, vfs.NewInode{Parent: meta.RootInode, Name: name, Mode: syscall.S_IFDIR | 0o755})
					require.NoError(t, err)
					directories = append(directories, attributes.Inode)
				}
				for range 3 {
					getModifyTime(directories[1])
					time.Sleep(311 * time.Millisecond)
				}
				nextReplyDelay.Store(int64(test.replyDelay))
				go getModifyTime(directories[0])
				time.Sleep(time.Millisecond)

				var changed vfs.Attributes
				var err error
				if test.isExplicit {
					changed, err = local.SetAttributes(ctx, directories[1], vfs.AttributeChange{ModifyTime: new(int64(1e9))})
				} else {
					changed, err = remote.Make(ctx, vfs.NewInode{Parent: directories[1], Name: "file", Mode: syscall.S_IFREG | 0o644})
				}
				require.NoError(t, err)
				time.Sleep(test.replyDelay)
				require.Equal(t, changed.ModifyTime, getModifyTime(directories[1]))
			})
		})
	}
}
