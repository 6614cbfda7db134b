package vfs_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

func TestEntriesOfTwoAppenders(t *testing.T) {
	t.Parallel()
	const retryThread = 7
	syncFirst := func(t *testing.T, first *vfs.Handle) { require.NoError(t, first.Sync(t.Context())) }
	closeFirst := func(t *testing.T, first *vfs.Handle) {
		require.NoError(t, first.Flush(t.Context(), 0))
		first.NoteRelease()
	}
	for name, testCase := range map[string]struct {
		prepareFirst  func(*testing.T, *vfs.Handle)
		truncates     bool
		expectedKinds [2]meta.WriterKind
	}{
		"both unfinished":              {nil, false, [2]meta.WriterKind{meta.Update, meta.Update}},
		"first synced":                 {syncFirst, false, [2]meta.WriterKind{meta.Finished, meta.Update}},
		"first closed":                 {closeFirst, false, [2]meta.WriterKind{meta.Finished, meta.Output}},
		"retry beside an idle attempt": {nil, true, [2]meta.WriterKind{meta.Finished, meta.Output}},
		"retry beside a synced one":    {syncFirst, true, [2]meta.WriterKind{meta.Finished, meta.Output}},
	} {
		for _, openDelay := range []time.Duration{0, time.Second, time.Minute} {
			t.Run(name+" after "+openDelay.String(), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					v := memvolume.Format(t, 16)
					var nodes [2]*vfs.FileSystem
					for index, nodeName := range []string{"first", "second"} {
						nodes[index] = startAdjustedNode(t, v, func(config *vfs.Config) { config.Membership.NodeName = nodeName })
					}
					file, err := nodes[0].Make(t.Context(), describeFile("log"))
					require.NoError(t, err)
					first := openFile(t, nodes[0], file.Inode, appendOnly)
					require.NoError(t, first.Write(t.Context(), 0, []byte("first"), bufferedAppend))
					if testCase.prepareFirst != nil {
						testCase.prepareFirst(t, first)
					}
					time.Sleep(openDelay)
					options := appendOnly
					options.PID = retryThread
					second := openFile(t, nodes[1], file.Inode, options)
					if testCase.truncates {
						_, err = nodes[1].SetAttributes(t.Context(), file.Inode, vfs.AttributeChange{Size: new(uint64), Caller: vfs.Caller{PID: retryThread}})
						require.NoError(t, err)
					}
					require.NoError(t, second.Write(t.Context(), 0, []byte("second"), bufferedAppend))
					time.Sleep(time.Minute)
					record := readRecord(t, v, file.Inode)
					kinds := [2]meta.WriterKind{completeness.GetEntry(record, nodes[0].GetIncarnation()), completeness.GetEntry(record, nodes[1].GetIncarnation())}
					require.Equal(t, testCase.expectedKinds, kinds)
				})
			})
		}
	}
}

// The revocation of an appender key marks the file, and a full store refuses its deletion.
func TestSyncOnAFullStoreWaitsForTheDeletionOfItsAppenderKey(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l := newReopenedLog(t)
		handle := l.openAndAppend(0)
		countKeys := func() int {
			snapshot, err := l.volume.Client.Read(t.Context(), kv.List(meta.ClassAppender.Key(l.inode)))
			require.NoError(t, err)
			return len(snapshot.Results[0].Pairs)
		}
		require.NoError(t, handle.PublishBeforeFlush(t.Context()))
		require.Equal(t, 1, countKeys())
		l.volume.Store.SetFull(true)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		err := handle.Sync(ctx)
		l.volume.Store.SetFull(false)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.NoError(t, handle.Sync(t.Context()))
		require.Zero(t, countKeys())
	})
}
