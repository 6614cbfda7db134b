package vfs_test

import (
	"fmt"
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
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/simulation/memdisk"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

var bufferedAppend = vfs.WriteOptions{IsAppend: true}

// changedLog is a file to which several nodes append while another changes it.
type changedLog struct {
	t           *testing.T
	inode       uint64
	changerNode *vfs.FileSystem
	changer     *vfs.Handle
	appenders   []*vfs.Handle
	expected    string
}

func createChangedLog(t *testing.T, changerNode *vfs.FileSystem, appenderNodes ...*vfs.FileSystem) *changedLog {
	l := &changedLog{t: t, changerNode: changerNode}
	l.changer, l.inode = createFile(t, changerNode, "log")
	l.extendFile()
	for _, node := range appenderNodes {
		l.appenders = append(l.appenders, openFile(t, node, l.inode, vfs.OpenOptions{IsWritable: true, IsWriteOnly: true}))
	}
	return l
}

func (l *changedLog) appendOnEachNode() {
	for _, appender := range l.appenders {
		require.NoError(l.t, appender.Write(l.t.Context(), 0, []byte("A"), bufferedAppend))
		l.expected += "A"
	}
}

func (l *changedLog) extendFile() {
	require.NoError(l.t, l.changer.Write(l.t.Context(), uint64(len(l.expected)), []byte("w"), vfs.WriteOptions{}))
	l.expected += "w"
}

func (l *changedLog) setModifyTime() {
	_, err := l.changerNode.SetAttributes(l.t.Context(), l.inode, vfs.AttributeChange{ModifyTime: new(int64(1))})
	require.NoError(l.t, err)
}

// countSlowChanges alternates appends and calls of change, and counts those calls that take over 200 ms.
func (l *changedLog) countSlowChanges(roundCount int, change func(*changedLog)) (slowCount int) {
	for range roundCount {
		l.appendOnEachNode()
		start := time.Now()
		if change(l); time.Since(start) > 200*time.Millisecond {
			slowCount++
		}
		time.Sleep(100 * time.Millisecond)
	}
	return slowCount
}

// makeKeyPassive repeats a change until the only appender has seen the gate close in several maintenance passes.
func (l *changedLog) makeKeyPassive(v *memvolume.Volume) {
	l.countSlowChanges(30, (*changedLog).extendFile)
	snapshot, err := v.Client.Read(l.t.Context(), kv.List(meta.ClassAppender.Key(l.inode)))
	require.NoError(l.t, err)
	require.Equal(l.t, meta.PassiveAppender, string(snapshot.Results[0].GetFirst().Value))
}

func (l *changedLog) requireExpectedContent() {
	for _, handle := range append(l.appenders, l.changer) {
		require.NoError(l.t, handle.Flush(l.t.Context(), 1))
	}
	content := make([]byte, len(l.expected)+1)
	length, err := l.changer.Read(l.t.Context(), 0, content)
	require.NoError(l.t, err)
	require.Equal(l.t, l.expected, string(content[:length]))
}

func TestRepeatedChangesBesideSlowAppendersRarelyWait(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*changedLog){"write": (*changedLog).extendFile, "mtime": (*changedLog).setModifyTime} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				v := memvolume.Format(t, 8)
				l := createChangedLog(t, startNode(t, v, nil), startNode(t, v, nil), startNode(t, v, nil))
				require.Less(t, l.countSlowChanges(100, change), 10)
				l.requireExpectedContent()
			})
		})
	}
}

func TestAppenderWithAPassiveKeyBuffersABurst(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const appendCount = 1000
		v := memvolume.Format(t, 8)
		var requestCount atomic.Int64
		l := createChangedLog(t, startNode(t, v, nil), startNode(t, v, func() memstore.Delivery {
			requestCount.Add(1)
			return memstore.Delivery{}
		}))
		l.makeKeyPassive(v)
		requestCount.Store(0)
		for range appendCount {
			l.appendOnEachNode()
		}
		require.Less(t, requestCount.Load(), int64(appendCount/2))
		l.requireExpectedContent()
	})
}

func TestWriteFollowsAnAppendThatIsRetainedUnderAPassiveKey(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		o := newOutage(t, false)
		l := createChangedLog(t, o.remote, o.local)
		l.makeKeyPassive(o.volume)
		o.setActive(true)
		time.AfterFunc(25*time.Second, func() { o.setActive(false) })
		result := make(chan error, 1)
		go func() { result <- l.appenders[0].Write(t.Context(), 0, []byte("A"), bufferedAppend) }()
		for l.expected += "A"; len(result) == 0; l.expected += "A" { // These appends keep the gate open, so no retry takes the lock.
			time.Sleep(time.Second)
			require.NoError(t, l.changer.Write(t.Context(), 0, []byte("A"), vfs.WriteOptions{IsAppend: true, IsSynchronous: true}))
		}
		require.NoError(t, <-result)
		l.extendFile()
		l.requireExpectedContent()
	})
}

// reportSlowCall returns a violation if call takes over 200 ms.
func reportSlowCall(call func()) (violation error) {
	start := time.Now()
	if call(); time.Since(start) > 200*time.Millisecond {
		return fmt.Errorf("the call has waited for %v", time.Since(start))
	}
	return nil
}

func TestRepeatedChangesBesideAFastAppenderDoNotWait(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 8)
		l := createChangedLog(t, startNode(t, v, nil), startNode(t, v, nil))
		for range 10 {
			for _, change := range []func(){l.extendFile, l.setModifyTime} {
				for range 100 {
					l.appendOnEachNode()
				}
				require.NoError(t, reportSlowCall(change))
			}
		}
		l.requireExpectedContent()
	})
}

// Each request causes a renewal, but only one whose publication began after a wait may end that wait.
func TestConcurrentWaitersFollowTheAppendsOfASlowNode(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 8)
		slowNode := startNode(t, v, func() memstore.Delivery {
			return memstore.Delivery{RequestDelay: 7 * time.Millisecond, ReplyDelay: 7 * time.Millisecond}
		})
		l := createChangedLog(t, startNode(t, v, nil), slowNode)
		var isDone atomic.Bool
		var waiters sync.WaitGroup
		for range 3 {
			node := startNode(t, v, nil)
			waiters.Go(func() {
				for ; !isDone.Load(); time.Sleep(10 * time.Millisecond) {
					_, err := node.SetAttributes(t.Context(), l.inode, vfs.AttributeChange{ModifyTime: new(int64(1))})
					assert.NoError(t, err)
				}
			})
		}
		for range 30 {
			for range 50 {
				l.appendOnEachNode()
			}
			l.extendFile()
		}
		isDone.Store(true)
		waiters.Wait()
		l.requireExpectedContent()
	})
}

func TestModifyTimeChangeBesideARetainedAppendDoesNotWait(t *testing.T) {
	t.Parallel()
	var violation error
	synctest.Test(t, func(t *testing.T) {
		const outageDuration = 25 * time.Second
		o := newOutage(t, false)
		l := createChangedLog(t, o.remote, o.local)
		l.appendOnEachNode()
		o.setActive(true)
		time.AfterFunc(outageDuration, func() { o.setActive(false) })
		start := time.Now()
		if l.setModifyTime(); time.Since(start) >= outageDuration {
			violation = fmt.Errorf("the call has waited for %v", time.Since(start))
		}
		l.requireExpectedContent()
		require.EqualValues(t, 1, readRecord(t, o.volume, l.inode).ModifyTime)
	})
	knownbug.ExpectViolation(t, "E241", "the call has waited", violation)
}

func TestAppendBesideAPausedLockHolderDoesNotWait(t *testing.T) {
	t.Parallel()
	var violation error
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 8), t.Context()
		var isPaused atomic.Bool
		appender, inode := createFile(t, startNode(t, v, nil), "log")
		holder := openFile(t, startNode(t, v, func() memstore.Delivery { return memstore.Delivery{DropsRequest: isPaused.Load()} }), inode, writable)
		for index, handle := range []*vfs.Handle{appender, holder, appender} {
			require.NoError(t, handle.Write(ctx, 0, fmt.Append(nil, index), vfs.WriteOptions{IsAppend: true, IsSynchronous: true}))
		}
		require.Equal(t, 1, v.CountKeys(meta.ClassAppendGate))
		writeByte(t, holder, false) // It closes the gate, and keeps the exclusive lock.
		isPaused.Store(true)
		time.AfterFunc(time.Second, func() { isPaused.Store(false) })
		violation = reportSlowCall(func() { require.NoError(t, appender.Write(ctx, 0, []byte("3"), bufferedAppend)) })
		time.Sleep(2 * time.Second)
		require.Equal(t, "123", string(readLog(t, appender)[1:]))
	})
	knownbug.ExpectViolation(t, "E242", "the call has waited", violation)
}

func TestModifyTimeChangeFollowsARunningPublicationOfAnAppend(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 8), t.Context()
		var latency atomic.Int64
		config := v.NewConfig(nil, func(memdisk.Request) memdisk.Plan { return memdisk.Plan{Latency: time.Duration(latency.Load())} })
		appenderNode, err := vfs.Start(ctx, vfs.Config{Membership: config, Volume: v.Volume, Disk: v.Disk, Kernel: cachelessKernel{}, WallClock: time.Now})
		require.NoError(t, err)
		defer func() { require.NoError(t, appenderNode.Close(ctx)) }()
		l := createChangedLog(t, startNode(t, v, nil), appenderNode)
		l.appendOnEachNode()
		latency.Store(int64(time.Second))
		result := make(chan error, 1)
		go func() { result <- l.appenders[0].Flush(ctx, 0) }()
		synctest.Wait()
		l.setModifyTime()
		require.NoError(t, <-result)
		l.requireExpectedContent()
		require.EqualValues(t, 1, readRecord(t, v, l.inode).ModifyTime)
	})
}
