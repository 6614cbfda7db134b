package faults

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/localcluster"
	"github.com/leasefs/leasefs/test/faults/proxy"
)

// scenario builds the one race that a safety mechanism exists for. It returns an error that wraps
// errViolation if the race had a wrong result.
type scenario func(c *cluster, a, b *node) error

// TestSafetyMechanisms runs each scenario on the intact file system, where it must pass, and then
// without its mechanism, where it must find a violation.
func TestSafetyMechanisms(t *testing.T) {
	t.Parallel()
	for removal, run := range map[hook.Name]scenario{
		hook.SkipFence:                  func(c *cluster, a, b *node) error { return c.probeLateWrite(a, b, newFileName()) },
		hook.SkipIncarnationGuard:       commitAfterFence,
		hook.SkipRecallWait:             overwriteCachedFile,
		hook.SkipReadHorizon:            reuseSpaceUnderReader,
		hook.SkipSync:                   killAfterClose,
		hook.SkipWatchResync:            recallAfterCompaction,
		hook.SkipOutcomeResolution:      loseReplyToMkdir,
		hook.SkipChildrenLockRecall:     extendCoveredFile,
		hook.SkipTimeLeaseRecall:        changeQuietDirectory,
		hook.SkipTimeLeaseExpiry:        changeQuietDirectoryOfBlockedHolder,
		hook.SkipReadLeaseExpiry:        changeLeasedFiles,
		hook.SkipSubscriberNotification: extendOpenFile,
	} {
		t.Run(string(removal), func(t *testing.T) {
			if runInOwnProcess(t) {
				return
			}
			options := clusterOptions{nodeCount: 2, diskSize: 128 << 20}
			if removal == hook.SkipReadLeaseExpiry {
				options.store = localcluster.StoreBuiltin // etcd grants no read lease.
			}
			c := startCluster(t, options)
			// runUntil repeats a scenario that has not reached its race, or whose result isFinal rejects.
			runUntil := func(description string, isFinal func(error) bool) (err error) {
				require.NoError(t, waitUntil(description, waitTimeout, func() bool {
					require.NoError(t, c.recoverAll())
					err = run(c, c.nodes[0], c.nodes[1])
					return isFinal(err) && !errors.Is(err, errNotInjected)
				}))
				return err
			}
			require.NoError(t, runUntil("the race", func(error) bool { return true }))
			require.NoError(t, c.recoverAll())
			c.runFsck()

			_, err := c.setHook(nil, removal, "")
			require.NoError(t, err)
			compactedWatchCount.Store(0)
			// On a busy machine, a scenario can miss the short time in which the stale state is visible.
			err = runUntil("a violation", func(err error) bool { return err != nil })
			require.ErrorIs(t, err, errViolation)
			t.Logf("with %s: %v", removal, err)
		})
	}
}

func newFileName() string { return fmt.Sprint("file-", lastMarker.Add(1), "-name") }

// openAndCache writes a file on writer, and returns a descriptor of it that reader has cached.
func (c *cluster) openAndCache(writer, reader *node, name string) *os.File {
	require.NoError(c.t, os.WriteFile(writer.getPath(name), newMarker(), 0o644))
	file, err := os.Open(reader.getPath(name))
	require.NoError(c.t, err)
	for range 20 { // A node locks and caches only a file that it keeps using.
		time.Sleep(10 * time.Millisecond)
		_, err = readMarker(file)
		require.NoError(c.t, err)
	}
	return file
}

func readMarker(file *os.File) ([]byte, error) {
	content := make([]byte, markerLength)
	_, err := file.ReadAt(content, 0)
	return content, err
}

// openWithBufferedData returns a descriptor with unpublished data, whose node holds the exclusive lock.
func (c *cluster) openWithBufferedData(n *node, name string) *os.File {
	file, err := os.OpenFile(n.getPath(name), os.O_WRONLY|os.O_CREATE, 0o644)
	require.NoError(c.t, err)
	_, err = file.WriteAt(newMarker(), 0)
	require.NoError(c.t, err)
	return file
}

func mentionsName(request *pb.TxnRequest, name string) bool {
	encoded, err := proto.Marshal(request)
	return err == nil && bytes.Contains(encoded, []byte(name))
}

// interceptName applies interceptor to each commit of n that mentions name.
func interceptName(n *node, name string, interceptor func(context.Context, proxy.Sender) (*pb.TxnResponse, error)) (remove func()) {
	return n.proxy.InterceptCommits(func(ctx context.Context, request *pb.TxnRequest, send proxy.Sender) (*pb.TxnResponse, error) {
		if mentionsName(request, name) {
			return interceptor(ctx, send)
		}
		return send(ctx)
	})
}

// commitAfterFence delivers a transaction of a to the store right after b has recorded a's fence.
func commitAfterFence(c *cluster, a, b *node) error {
	lateName := newFileName()
	delayed := make(chan proxy.Sender, 1)
	defer interceptName(a, lateName, func(ctx context.Context, send proxy.Sender) (*pb.TxnResponse, error) {
		select {
		case delayed <- send:
		default:
		}
		<-ctx.Done()
		return nil, errInjected
	})()
	mkdir := startCall(func() error { return os.Mkdir(a.getPath(lateName), 0o755) })
	require.NoError(c.t, waitUntil("the transaction reaches the proxy", waitTimeout, func() bool { return len(delayed) > 0 }))
	unset, err := c.setHook(b, hook.BeforeFenceRecord, blockCaller)
	require.NoError(c.t, err)
	require.NoError(c.t, a.kill())
	require.Error(c.t, mkdir.wait())
	require.NotNil(c.t, c.waitForPause(hook.BeforeFenceRecord, waitTimeout, b))

	sendLate, isDelivered := <-delayed, atomic.Bool{}
	defer b.proxy.InterceptCommits(func(ctx context.Context, _ *pb.TxnRequest, send proxy.Sender) (*pb.TxnResponse, error) {
		response, err := send(ctx)
		if _, lateErr := sendLate(c.t.Context()); lateErr == nil {
			isDelivered.Store(true)
		}
		return response, err
	})()
	unset()
	require.NoError(c.t, waitUntil("delivery of the late transaction", waitTimeout, isDelivered.Load))
	if _, err := os.Stat(b.getPath(lateName)); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, fmt.Errorf("%w: a transaction of a fenced incarnation created %q", errViolation, lateName))
	}
	return nil
}

// overwriteCachedFile overwrites a file while b, which caches it, is slow to handle the recall.
func overwriteCachedFile(c *cluster, a, b *node) error {
	name, newData := newFileName(), newMarker()
	file := c.openAndCache(a, b, name)
	defer file.Close()
	unset, err := c.setHook(b, hook.BeforeRecall, blockCaller)
	require.NoError(c.t, err)
	defer unset()
	_, err = readMarker(file)
	require.NoError(c.t, err)
	write := startCall(func() error { return os.WriteFile(a.getPath(name), newData, 0o644) })
	if !write.hasReturned(2 * time.Second) {
		unset()
	}
	require.NoError(c.t, write.wait())
	content, err := readMarker(file)
	if err == nil && !bytes.Equal(content, newData) {
		return fmt.Errorf("%w: %s read old data after the close on %s", errViolation, b.name, a.name)
	}
	return err
}

// changeLeasedFiles changes files right after b has looked them up, and so has a read lease on them.
func changeLeasedFiles(c *cluster, a, b *node) error {
	for _, change := range []func(path string) error{
		os.Remove,
		func(path string) error { return os.Rename(path, path+".renamed") },
		func(path string) error { return os.Truncate(path, 0) },
		func(path string) error { return os.WriteFile(path, []byte("short"), 0o644) },
	} {
		name := newFileName()
		require.NoError(c.t, os.WriteFile(a.getPath(name), newMarker(), 0o644))
		time.Sleep(2100 * time.Millisecond) // A node gets no lease for 2 s after one has delayed a write.
		_, err := os.Stat(b.getPath(name))
		require.NoError(c.t, err)
		require.NoError(c.t, change(a.getPath(name)))
		if info, err := os.Stat(b.getPath(name)); err == nil && info.Size() == markerLength {
			return fmt.Errorf("%w: %s saw the old state of %q after its change on %s", errViolation, b.name, name, a.name)
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// reuseSpaceUnderReader holds b between reading a file's extents and reading the disk, while a
// frees those extents and fills the volume.
func reuseSpaceUnderReader(c *cluster, a, b *node) error {
	name, filler, oldData := newFileName(), a.getPath(newFileName()), newLongMarker()
	require.NoError(c.t, os.WriteFile(a.getPath(name), oldData, 0o644))
	// While a holds the exclusive lock, b reads without a lock that a would have to recall.
	writer, err := os.OpenFile(a.getPath(name), os.O_WRONLY, 0)
	require.NoError(c.t, err)
	defer writer.Close()
	unset, err := c.setHook(b, hook.BeforeDiskRead, blockCaller)
	require.NoError(c.t, err)
	defer unset()
	newData := newLongMarker()
	_, err = writer.Write(newData)
	require.NoError(c.t, err)
	var content []byte
	read := startCall(func() (err error) {
		content, err = os.ReadFile(b.getPath(name))
		return err
	})
	require.NotNil(c.t, c.waitForPause(hook.BeforeDiskRead, waitTimeout, b))
	require.NoError(c.t, writer.Close())
	time.Sleep(3 * time.Second) // Without a reader, the space would be free by now.
	countWaits := func() int {
		log, err := os.ReadFile(a.logPath)
		require.NoError(c.t, err)
		return bytes.Count(log, []byte("writes wait for space"))
	}
	initialCount, fill := countWaits(), startCall(func() error { return fillVolume(c.t.Context(), filler) })
	require.NoError(c.t, waitUntil("use of all claimable space", waitTimeout, func() bool {
		return fill.hasReturned(100*time.Millisecond) || countWaits() > initialCount
	}))
	unset()
	err = read.wait()
	require.NoError(c.t, fill.wait())
	require.NoError(c.t, os.Remove(filler))
	require.NoError(c.t, waitUntil("return of the space", waitTimeout, func() bool { return getFreeBytes(c.t, a) > 64<<20 }))
	if err != nil || !bytes.Equal(content, oldData) && !bytes.Equal(content, newData) {
		return fmt.Errorf("%w: a read of space that was freed meanwhile returned %d other bytes and error %v", errViolation, len(content), fmt.Sprint(err))
	}
	return nil
}

// killAfterClose kills the writer as soon as its close has returned.
func killAfterClose(c *cluster, a, b *node) error {
	name, data := newFileName(), newMarker()
	require.NoError(c.t, os.WriteFile(a.getPath(name), data, 0o644))
	require.NoError(c.t, a.kill())
	if err := checkContent(b.getPath(name), data); err != nil {
		return fmt.Errorf("%w: a closed file did not survive its writer: %w", errViolation, err)
	}
	return nil
}

var compactedWatchCount atomic.Int64

// recallAfterCompaction recalls a lock from b after its watch was compacted. If b never learns of
// the recall, the writer hangs or b is fenced, which costs b its advisory lock.
func recallAfterCompaction(c *cluster, a, b *node) error {
	name := newFileName()
	file := c.openAndCache(a, b, name)
	defer file.Close()
	require.NoError(c.t, unix.Flock(int(file.Fd()), unix.LOCK_SH))
	unblock := b.proxy.Events.Block()
	write := startCall(func() error { return os.WriteFile(a.getPath(name), newMarker(), 0o644) })
	// Without its mechanism, the node does not replace a watch that an earlier attempt has ended.
	require.Positive(c.t, compactedWatchCount.Add(int64(b.proxy.CompactWatches())))
	unblock()
	for deadline := time.Now().Add(15 * time.Second); !write.hasReturned(10 * time.Millisecond); {
		// The reads keep the lock from idling out.
		if _, err := readMarker(file); errors.Is(err, unix.EIO) || time.Now().After(deadline) {
			return fmt.Errorf("%w: %s did not answer a recall (read error: %v)", errViolation, b.name, fmt.Sprint(err))
		}
	}
	if _, err := readMarker(file); err != nil {
		return fmt.Errorf("%w: %s was fenced for an unanswered recall: %w", errViolation, b.name, err)
	}
	return write.wait()
}

// loseReplyToMkdir drops the reply to a committed mkdir, which must still report success.
func loseReplyToMkdir(c *cluster, a, b *node) error {
	name := newFileName()
	var dropReply sync.Once
	defer interceptName(a, name, func(ctx context.Context, send proxy.Sender) (*pb.TxnResponse, error) {
		response, err := send(ctx)
		dropReply.Do(func() { response, err = nil, errInjected })
		return response, err
	})()
	mkdirErr := os.Mkdir(a.getPath(name), 0o755)
	dropReply.Do(func() { c.t.Error("the proxy saw no commit") })
	if _, err := os.Stat(b.getPath(name)); err != nil || mkdirErr == nil {
		return err
	}
	return fmt.Errorf("%w: mkdir created the directory and returned: %w", errViolation, mkdirErr)
}
