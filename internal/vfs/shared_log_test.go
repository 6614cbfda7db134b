package vfs_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/knownbug"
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

func TestEntriesAfterTheTruncationOfASharedLog(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		truncatingNode int
		isRetry        bool
		expectedKinds  [2]meta.WriterKind
	}{
		"retry on another node":      {0, true, [2]meta.WriterKind{meta.Output, meta.Finished}},
		"retry on the same node":     {1, true, [2]meta.WriterKind{meta.Finished, meta.Output}},
		"both appenders write again": {2, false, [2]meta.WriterKind{meta.Update, meta.Update}},
	} {
		for _, idleTime := range []time.Duration{0, time.Minute} {
			t.Run(name+" after "+idleTime.String(), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					v := memvolume.Format(t, 16)
					var nodes [3]*vfs.FileSystem
					for index, nodeName := range []string{"first", "second", "third"} {
						nodes[index] = startAdjustedNode(t, v, func(config *vfs.Config) { config.Membership.NodeName = nodeName })
					}
					file, err := nodes[0].Make(t.Context(), describeFile("log"))
					require.NoError(t, err)
					appendThrough := func(handles ...*vfs.Handle) {
						for _, handle := range handles {
							require.NoError(t, handle.Write(t.Context(), 0, []byte("row"), bufferedAppend))
						}
					}
					first, second := openFile(t, nodes[0], file.Inode, appendOnly), openFile(t, nodes[1], file.Inode, appendOnly)
					if appendThrough(first, second, first, second); testCase.isRetry {
						require.NoError(t, first.Flush(t.Context(), 0))
						first.Close()
					}
					time.Sleep(idleTime)
					_, err = nodes[testCase.truncatingNode].SetAttributes(t.Context(), file.Inode, vfs.AttributeChange{Size: new(uint64), IsByPath: true})
					require.NoError(t, err)
					if testCase.isRetry {
						appendThrough(openFile(t, nodes[testCase.truncatingNode], file.Inode, appendOnly))
					} else {
						time.Sleep(3 * time.Second)
						appendThrough(first)
						time.Sleep(3 * time.Second)
						appendThrough(second)
					}
					time.Sleep(time.Minute)
					record := readRecord(t, v, file.Inode)
					kinds := [2]meta.WriterKind{completeness.GetEntry(record, nodes[0].GetIncarnation()), completeness.GetEntry(record, nodes[1].GetIncarnation())}
					require.Equal(t, testCase.expectedKinds, kinds)
				})
			})
		}
	}
}

func TestRetryIsAnOutputAfterATruncationOnTheHungAppendersNode(t *testing.T) {
	t.Parallel()
	var violation error
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 16)
		hungNode, retryNode := startNode(t, v, nil), startNode(t, v, nil)
		file, err := hungNode.Make(t.Context(), describeFile("log"))
		require.NoError(t, err)
		require.NoError(t, openFile(t, hungNode, file.Inode, appendOnly).Write(t.Context(), 0, []byte("first"), bufferedAppend))
		_, err = hungNode.SetAttributes(t.Context(), file.Inode, vfs.AttributeChange{Size: new(uint64), Caller: vfs.Caller{PID: 7}, IsByPath: true})
		require.NoError(t, err)
		require.NoError(t, openFile(t, retryNode, file.Inode, appendOnly).Write(t.Context(), 0, []byte("part"), bufferedAppend))
		time.Sleep(time.Minute)
		if completeness.GetEntry(readRecord(t, v, file.Inode), retryNode.GetIncarnation()) != meta.Output {
			violation = errors.New("the retry's partial output would be readable after a crash")
		}
	})
	knownbug.ExpectViolation(t, "W101", "would be readable", violation)
}
