package vfs_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// crowdedLog has enough nodes with an unsaved append that the first node's commits test for delegates themselves.
type crowdedLog struct {
	t         *testing.T
	volume    *memvolume.Volume
	inode     uint64
	appenders [16]logAppender
	size      atomic.Uint64
	// conditionCount counts the evaluated conditions on the values of subscriptions.
	conditionCount atomic.Int64
}

func newCrowdedLog(t *testing.T) *crowdedLog {
	l := &crowdedLog{t: t, volume: memvolume.Format(t, 256)}
	l.volume.Store.OnCompare = func(compare *pb.Compare) {
		if string(compare.GetValue()) == meta.AppendOnlySubscription && len(compare.GetRangeEnd()) > 0 {
			l.conditionCount.Add(1)
		}
	}
	file, err := startNode(t, l.volume, nil).Make(t.Context(), describeFile("log"))
	require.NoError(t, err)
	for index := range l.appenders {
		l.appenders[index].fs = startNodeWithKernel(t, l.volume, nil, &l.appenders[index].kernel)
	}
	time.Sleep(5 * time.Second) // The subscription epoch is confirmed.
	l.inode = file.Inode
	for index := range l.appenders {
		l.appenders[index].handle = openFile(t, l.appenders[index].fs, l.inode, appendOnly)
	}
	l.runOnOthers(l.appendByte)
	for range 2 {
		l.appendByte(&l.appenders[0])
		l.save(&l.appenders[0])
	}
	require.Positive(t, l.conditionCount.Swap(0))
	return l
}

func (l *crowdedLog) runOnOthers(task func(*logAppender)) {
	var tasks sync.WaitGroup
	for index := 1; index < len(l.appenders); index++ {
		tasks.Go(func() { task(&l.appenders[index]) })
	}
	tasks.Wait()
}

func (l *crowdedLog) appendByte(a *logAppender) {
	assert.NoError(l.t, a.handle.Write(l.t.Context(), a.kernel.size.Load(), []byte("x"), vfs.WriteOptions{IsAppend: true}))
	l.size.Add(1)
}

func (l *crowdedLog) save(a *logAppender) { assert.NoError(l.t, a.handle.Sync(l.t.Context())) }

func TestLastSaveOfACrowdedLogNotifiesAllAppenders(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l := newCrowdedLog(t)
		l.runOnOthers(l.save) // The first node still expects them as delegates.
		l.appendByte(&l.appenders[0])
		l.save(&l.appenders[0])
		for index := range l.appenders {
			require.Equal(t, l.size.Load(), l.appenders[index].kernel.size.Load(), "appender %d", index)
		}
	})
}

func TestSaveOfACrowdedLogNotifiesANewReader(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l := newCrowdedLog(t)
		reader := &l.appenders[len(l.appenders)-1]
		openFile(t, reader.fs, l.inode, vfs.OpenOptions{})
		before, err := l.appenders[0].fs.GetAttributes(t.Context(), l.inode)
		require.NoError(t, err)
		l.appendByte(&l.appenders[0])
		l.save(&l.appenders[0])
		require.Positive(t, l.conditionCount.Load(), "the save must have expected no reader")
		require.Greater(t, reader.kernel.size.Load(), before.Size)
	})
}
