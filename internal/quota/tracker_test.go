package quota_test

import (
	"context"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/quota"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

func TestOvercommitIsDetectedBeforeTheCountIsMerged(t *testing.T) {
	for name, startsDuringCount := range map[string]bool{"start during the count": true, "start after the count": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				v, ctx := memvolume.FormatWithAreaBlocks(t, 32, 1024), t.Context()
				member, err := membership.Join(ctx, v.NewConfig(nil, nil), v.Volume)
				require.NoError(t, err)
				defer func() { require.NoError(t, member.Close(ctx)) }()
				putKey := func(key string, value []byte) {
					var operation kv.Operation
					operation.Put(key, value)
					_, err := v.Client.Apply(ctx, &operation)
					require.NoError(t, err)
				}
				blockCount := int64(v.CountBlocks()) * 2 / 3
				completeCount := func() {
					change := meta.UsageChange{Delta: meta.AccountUsage{Blocks: blockCount, UnwrittenBlocks: blockCount}}
					putKey(meta.ClassUsageLog.Key(member.ID, 1), meta.EncodeUsageLog([]meta.UsageChange{change}))
					putKey(meta.ClassUsageState.Key(), meta.EncodeNumber(meta.CountComplete))
				}
				putKey(meta.ClassMergeState.Key(), meta.MergeState{HoldCount: 2, HeldBlocks: uint64(blockCount)}.Encode())
				putKey(meta.ClassUsageState.Key(), meta.EncodeNumber(0))
				if !startsDuringCount {
					completeCount()
				}
				tracker, err := quota.Start(ctx, member, quota.Publisher{PublishInodes: func(context.Context, []uint64) {}})
				require.NoError(t, err)
				if startsDuringCount {
					completeCount()
				}

				request := quota.Request{Resource: quota.Blocks, Amount: blockCount, IsPreallocated: true}
				for range 3 {
					require.ErrorIs(t, tracker.Admit(ctx, request), syscall.ENOSPC)
					time.Sleep(time.Second)
				}
				putKey(meta.ClassMergeState.Key(), meta.MergeState{HoldCount: 1}.Encode())
				time.Sleep(time.Second)
				require.False(t, tracker.MayBeOvercommitted())
				require.NoError(t, tracker.Admit(ctx, request))
			})
		})
	}
}
