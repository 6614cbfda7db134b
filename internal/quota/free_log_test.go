package quota_test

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

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/quota"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// pagingBackend fails the test after a response with the whole free log, and calls afterFullPage after each full page of it.
type pagingBackend struct {
	memstore.Connection
	t             *testing.T
	afterFullPage func()
}

func (b *pagingBackend) Txn(ctx context.Context, request []byte, timeout time.Duration) ([]byte, error) {
	response, err := b.Connection.Txn(ctx, request, timeout)
	recordCount := bytes.Count(response, []byte(kv.GetVolumePrefix("")+meta.ClassFreeLog.Key()))
	if assert.LessOrEqual(b.t, recordCount, meta.FreeLogPageSize); recordCount == meta.FreeLogPageSize {
		b.afterFullPage()
	}
	return response, err
}

// A snapshot holds the freed blocks, which fill most of the volume. Most of them are on the second page of the log.
func TestFreeLogOfSeveralPagesCountsAsUsed(t *testing.T) {
	for _, mergesBetweenPages := range []bool{false, true} {
		t.Run(fmt.Sprint("merge between pages ", mergesBetweenPages), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const areaBlocks, freedAreaCount = 1024, 100
				v := memvolume.FormatWithAreaBlocks(t, 128, areaBlocks)
				apply := func(plan func(*kv.Operation)) {
					var operation kv.Operation
					plan(&operation)
					_, err := v.Client.Apply(t.Context(), &operation)
					assert.NoError(t, err)
				}
				for index := range uint64(meta.FreeLogPageSize + freedAreaCount) {
					run := meta.Run{Block: v.GetFirstBlock(freedAreaCount) + index, Count: 1}
					if index >= meta.FreeLogPageSize {
						run = meta.Run{Block: v.GetFirstBlock(index - meta.FreeLogPageSize), Count: areaBlocks}
					}
					apply(func(o *kv.Operation) { o.Put(meta.ClassFreeLog.Key(1, index), meta.EncodeRuns([]meta.Run{run})) })
				}
				apply(func(o *kv.Operation) {
					o.Put(meta.ClassMergeState.Key(), meta.MergeState{HoldCount: 1}.Encode())
					o.Put(meta.ClassPreallocation.Key(), nil)
				})
				config, isAdmitting := v.NewConfig(nil, nil), false
				config.Client = kv.NewClient(&pagingBackend{memstore.Connection{Store: v.Store}, t, func() {
					if mergesBetweenPages && isAdmitting {
						apply(func(o *kv.Operation) {
							o.DeleteSpan(meta.ClassFreeLog.GetSpan())
							o.Put(meta.ClassMergeState.Key(), meta.MergeState{HoldCount: 1, HeldBlocks: meta.FreeLogPageSize + freedAreaCount*areaBlocks}.Encode())
						})
					}
				}}, "")
				defer config.Client.Close()
				member := v.Join(config)
				alloc.NewHorizon(member)
				tracker, err := quota.Start(t.Context(), member, quota.Publisher{PublishInodes: func(context.Context, []uint64) {}})
				require.NoError(t, err)
				isAdmitting = true
				require.ErrorIs(t, tracker.Admit(t.Context(), quota.Request{Resource: quota.Blocks, Amount: 50 * areaBlocks}), syscall.ENOSPC)
				require.NoError(t, tracker.Admit(t.Context(), quota.Request{Resource: quota.Blocks, Amount: 5 * areaBlocks}))
			})
		})
	}
}
