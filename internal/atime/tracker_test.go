package atime_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/atime"
)

const filesPerPass = 160

type testFile struct {
	times             atime.Times
	readAt, removedAt time.Time
	// attemptDelays has the time from readAt to each attempt to commit, which fails before unlockedAt.
	attemptDelays []time.Duration
	unlockedAt    time.Time
}

// testNode is a Tracker and the files that it stores. The index of a file is its inode number.
type testNode struct {
	tracker atime.Tracker
	mutex   sync.Mutex
	files   []*testFile
}

func (n *testNode) planUpdates(_ context.Context, updates []atime.Update) ([]atime.CommitFunc, error) {
	commits := make([]atime.CommitFunc, len(updates))
	for index, update := range updates {
		if f := n.files[update.Inode]; time.Now().Before(f.removedAt) {
			commits[index] = func(context.Context) error {
				n.mutex.Lock()
				defer n.mutex.Unlock()
				if f.attemptDelays = append(f.attemptDelays, time.Since(f.readAt)); time.Now().Before(f.unlockedAt) {
					return errors.New("the file is locked")
				}
				f.times.Access = n.tracker.GetAccessTime(update.Inode, f.times)
				return nil
			}
		}
	}
	return commits, nil
}

func (n *testNode) readNewFiles(count int, lifetime time.Duration) []*testFile {
	for range count {
		now := time.Now()
		created := now.Add(-time.Millisecond).UnixNano()
		f := &testFile{times: atime.Times{Access: created, Modify: created, Change: created}, readAt: now, removedAt: now.Add(lifetime)}
		n.tracker.NoteRead(uint64(len(n.files)), f.times, now.UnixNano())
		n.files = append(n.files, f)
	}
	return n.files[len(n.files)-count:]
}

// runLoad reads count new files before each pass, and returns all of them.
func (n *testNode) runLoad(duration time.Duration, count int, lifetime time.Duration) []*testFile {
	firstIndex := len(n.files)
	for range duration / atime.FlushInterval {
		n.readNewFiles(count, lifetime)
		time.Sleep(atime.FlushInterval)
		n.tracker.FlushDue(context.Background(), time.Now().UnixNano(), n.planUpdates)
	}
	return n.files[firstIndex:]
}

func countFirstAttempts(files []*testFile, delay time.Duration) (count int) {
	for _, f := range files {
		if len(f.attemptDelays) > 0 && f.attemptDelays[0] == delay {
			count++
		}
	}
	return count
}

func runWithLongLivedFiles(t *testing.T, test func(t *testing.T, n *testNode)) {
	synctest.Test(t, func(t *testing.T) {
		n := new(testNode)
		n.runLoad(atime.StoreDelay+time.Second, filesPerPass, time.Hour)
		test(t, n)
	})
}

func TestReadsOfLongLivedFilesAreStoredEarly(t *testing.T) {
	runWithLongLivedFiles(t, func(t *testing.T, n *testNode) {
		files := n.runLoad(2*atime.StoreDelay, filesPerPass, time.Hour)
		n.runLoad(atime.StoreDelay, 0, 0)
		require.Greater(t, countFirstAttempts(files, atime.EarlyStoreDelay), len(files)*9/10)
		for _, f := range n.files {
			require.Len(t, f.attemptDelays, 1)
			require.Equal(t, f.readAt.UnixNano(), f.times.Access)
		}
	})
}

func TestShortLivedFilesCostNoCommit(t *testing.T) {
	const lifetime = atime.StoreDelay / 3
	for name, runTransition := range map[string]func(n *testNode){
		"after short-lived files": func(n *testNode) { n.runLoad(atime.StoreDelay+time.Second, filesPerPass, lifetime) },
		"after an idle time":      func(n *testNode) { n.runLoad(atime.StoreDelay+time.Second, 0, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithLongLivedFiles(t, func(t *testing.T, n *testNode) {
				runTransition(n)
				for _, f := range n.runLoad(3*atime.StoreDelay, filesPerPass, lifetime) {
					require.Empty(t, f.attemptDelays)
				}
			})
		})
	}
}

func TestFailedEarlyAttemptKeepsTheRegularOne(t *testing.T) {
	runWithLongLivedFiles(t, func(t *testing.T, n *testNode) {
		files := n.readNewFiles(filesPerPass, time.Hour)
		for _, f := range files {
			f.unlockedAt = f.readAt.Add(atime.StoreDelay / 2)
		}
		n.runLoad(atime.StoreDelay, filesPerPass, time.Hour)
		require.Positive(t, countFirstAttempts(files, atime.EarlyStoreDelay))
		for _, f := range files {
			require.Equal(t, f.readAt.UnixNano(), f.times.Access)
		}
	})
}

func TestFileThatKeepsChangingIsNotStoredEarlyAgain(t *testing.T) {
	const delayCount = 4
	runWithLongLivedFiles(t, func(t *testing.T, n *testNode) {
		inode := uint64(len(n.files))
		f := n.readNewFiles(1, time.Hour)[0]
		for range delayCount * atime.StoreDelay / atime.FlushInterval {
			f.times.Modify, f.times.Change = time.Now().UnixNano(), time.Now().UnixNano()
			n.runLoad(atime.FlushInterval, filesPerPass, time.Hour)
			n.tracker.NoteRead(inode, f.times, time.Now().UnixNano())
		}
		require.LessOrEqual(t, len(f.attemptDelays), 1+delayCount)
	})
}
