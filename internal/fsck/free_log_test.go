package fsck_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/fsck"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

const longLogRecordCount = meta.FreeLogPageSize + 100

// longFreeLog is a volume of two usage pages. Each used block has an unmerged free, except for unreferenced.
type longFreeLog struct {
	*memvolume.Volume
	t            *testing.T
	merger       *alloc.Merger
	memberID     uint64
	unreferenced meta.Run
}

func newLongFreeLog(t *testing.T) *longFreeLog {
	v := memvolume.Format(t, 2*meta.AreasPerUsagePage)
	member := v.Join(v.NewConfig(nil, nil))
	alloc.NewHorizon(member)
	l := &longFreeLog{Volume: v, t: t, merger: alloc.NewMerger(member, v.Volume), memberID: member.ID, unreferenced: meta.Run{Block: v.GetFirstBlock(1), Count: 1}}
	runs := make([]meta.Run, longLogRecordCount)
	for index := range uint64(len(runs)) {
		runs[index] = meta.Run{Block: v.GetFirstBlock(index%128*16) + index/128, Count: 1}
	}
	l.putRuns(meta.ClassAllocationLog, 0, slices.Concat(runs, []meta.Run{l.unreferenced})...)
	l.mergeLogs()
	for index, run := range runs {
		l.putRuns(meta.ClassFreeLog, index, run)
	}
	return l
}

func (l *longFreeLog) putRuns(class meta.Class, sequence int, runs ...meta.Run) {
	var operation kv.Operation
	operation.Put(class.Key(l.memberID, uint64(sequence)), meta.EncodeRuns(runs))
	_, err := l.Client.Apply(l.t.Context(), &operation)
	assert.NoError(l.t, err)
}

func (l *longFreeLog) mergeLogs() {
	for l.CountKeys(meta.ClassFreeLog)+l.CountKeys(meta.ClassAllocationLog) > 0 && assert.NoError(l.t, l.merger.MergeLogs(l.t.Context())) {
		time.Sleep(alloc.MergeInterval)
	}
}

// interceptingBackend calls intercept before each transaction, and fails the test after a response with the whole free log.
type interceptingBackend struct {
	memstore.Connection
	t         *testing.T
	intercept func(request []byte)
}

func getClassPrefix(class meta.Class) []byte { return []byte(kv.GetVolumePrefix("") + class.Key()) }

func (b *interceptingBackend) Txn(ctx context.Context, request []byte, timeout time.Duration) ([]byte, error) {
	b.intercept(request)
	response, err := b.Connection.Txn(ctx, request, timeout)
	assert.LessOrEqual(b.t, bytes.Count(response, getClassPrefix(meta.ClassFreeLog)), meta.FreeLogPageSize)
	return response, err
}

func (l *longFreeLog) runCheck(intercept func(request []byte)) fsck.Report {
	client := kv.NewClient(&interceptingBackend{memstore.Connection{Store: l.Store}, l.t, intercept}, "")
	defer client.Close()
	report, err := fsck.Check(l.t.Context(), client, nil, fsck.Options{})
	require.NoError(l.t, err)
	return report
}

func TestLeakIsFoundBesideAFreeLogOfSeveralPages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		report := newLongFreeLog(t).runCheck(func([]byte) {})
		require.Len(t, report.Violations, 1)
		require.Equal(t, "1 blocks in area 1 are recorded as used, but no file refers to them", report.Violations[0].Message)
		require.Zero(t, report.UndecidedBlocks)
	})
}

// The file of the unreferenced block is deleted as the scan of the inodes starts.
func TestFreesThatAreMergedBetweenTwoPagesAreNoLeak(t *testing.T) {
	const logReadCount = 7
	for mergingRead := range logReadCount {
		t.Run(fmt.Sprint(mergingRead), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l, readCount := newLongFreeLog(t), 0
				var deletion sync.Once
				report := l.runCheck(func(request []byte) {
					if bytes.Contains(request, getClassPrefix(meta.ClassFreeLog)) {
						if readCount++; readCount == mergingRead+1 {
							l.mergeLogs()
						}
					} else if readCount > 0 && bytes.Contains(request, getClassPrefix(meta.ClassSpilledRange)) {
						deletion.Do(func() { l.putRuns(meta.ClassFreeLog, longLogRecordCount, l.unreferenced) })
					}
				})
				require.Greater(t, readCount, mergingRead)
				require.Empty(t, report.Violations)
			})
		})
	}
}
