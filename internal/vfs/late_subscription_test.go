package vfs_test

import (
	"bytes"
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/kvproto/wire"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memstore"
)

// droppingConnection drops the transactions that write while dropsCommits is set, and the others while dropsReads is.
// It renews leases until it dies.
type droppingConnection struct {
	memstore.Connection
	dropsCommits, dropsReads, isDead atomic.Bool
	// diesAtKey, if set, drops all requests from the first read of that key.
	diesAtKey atomic.Pointer[string]
	// droppedKey, if set, drops the transactions with that key.
	droppedKey atomic.Pointer[string]
}

func (c *droppingConnection) Txn(ctx context.Context, encoded []byte, timeout time.Duration) ([]byte, error) {
	var parser wire.Parser
	connection := c.Connection
	_, _ = parser.Parse(wire.KindTxn, encoded)
	if key := c.diesAtKey.Load(); key != nil && !parser.HasWrites && bytes.Contains(encoded, []byte(*key)) {
		c.isDead.Store(true)
	}
	droppedKey := c.droppedKey.Load()
	hasDroppedKey := droppedKey != nil && bytes.Contains(encoded, []byte(*droppedKey))
	if hasDroppedKey || (parser.HasWrites && c.dropsCommits.Load()) || (!parser.HasWrites && c.dropsReads.Load()) {
		connection.PlanDelivery = func() memstore.Delivery { return memstore.Delivery{DropsRequest: true} }
	}
	return connection.Txn(ctx, encoded, timeout)
}

func (f *subscriptionFixture) startDroppingNode(kernel vfs.Kernel) (*vfs.FileSystem, *droppingConnection) {
	connection := &droppingConnection{Connection: memstore.Connection{Store: f.volume.Store}}
	connection.PlanDelivery = func() memstore.Delivery { return memstore.Delivery{DropsRequest: connection.isDead.Load()} }
	config := f.volume.NewConfig(nil, nil)
	config.Client = kv.NewClient(connection, "")
	f.t.Cleanup(config.Client.Close)
	fs, err := vfs.Start(f.t.Context(), vfs.Config{Membership: config, Volume: f.volume.Volume, Disk: f.volume.Disk, Kernel: kernel, WallClock: time.Now})
	require.NoError(f.t, err)
	f.t.Cleanup(func() {
		connection.stopDropping()
		time.Sleep(time.Minute)
		assert.NoError(f.t, fs.Close(context.Background()))
	})
	time.Sleep(time.Millisecond) // The first maintenance pass would subscribe for an open in progress.
	return fs, connection
}

func (c *droppingConnection) stopDropping() {
	c.dropsCommits.Store(false)
	c.dropsReads.Store(false)
	c.diesAtKey.Store(nil)
	c.droppedKey.Store(nil)
	c.isDead.Store(false)
}

// The reader keeps its lease, so it is never fenced.
func TestChangeWaitsForAReaderThatCannotCommit(t *testing.T) {
	t.Parallel()
	for fileKind, prepare := range map[string]func(f *subscriptionFixture) error{
		"plain": func(*subscriptionFixture) error { return nil },
		"renamed": func(f *subscriptionFixture) error {
			return f.writer.Rename(f.t.Context(), meta.RootInode, "file", meta.RootInode, "renamed", vfs.RenameReplace)
		},
		"linked": func(f *subscriptionFixture) error {
			_, err := f.writer.Link(f.t.Context(), f.inode, meta.RootInode, "link")
			return err
		},
		"unlinked": func(f *subscriptionFixture) error {
			f.openFile(f.writer, writeOnly)
			return f.writer.Remove(f.t.Context(), meta.RootInode, "file", false)
		},
		"shared": func(f *subscriptionFixture) error {
			// The exclusive lock of one node makes the next append start shared append mode, without a change of size.
			return f.openFile(startNode(f.t, f.volume, nil), writeOnly).Write(f.t.Context(), 0, nil, vfs.WriteOptions{})
		},
	} {
		for _, changeDelay := range []time.Duration{0, 2500 * time.Millisecond, time.Minute} {
			for _, dropsReads := range []bool{false, true} {
				runWithSubscriptionFixture(t, fmt.Sprintf("%s file after %v, dropsReads=%t", fileKind, changeDelay, dropsReads), func(f *subscriptionFixture) {
					var connection *droppingConnection
					f.reader, connection = f.startDroppingNode(&f.kernel)
					f.lookUpFile()
					f.openFile(f.reader, vfs.OpenOptions{})
					connection.dropsCommits.Store(true)
					connection.dropsReads.Store(dropsReads)
					time.Sleep(changeDelay)
					require.NoError(f.t, prepare(f))
					f.requireNoSubscription()
					time.AfterFunc(20*time.Second, connection.stopDropping)
					for range 3 {
						f.requireAppendReachesKernel()
					}
				})
			}
		}
	}
}

func TestChangeWaitsForAReaderWhoseSubscriptionAFullStoreRefused(t *testing.T) {
	t.Parallel()
	runWithSubscriptionFixture(t, "append at once", func(f *subscriptionFixture) {
		f.volume.Store.SetFull(true)
		f.openFile(f.reader, vfs.OpenOptions{})
		time.Sleep(3100 * time.Millisecond)
		f.volume.Store.SetFull(false)
		f.requireAppendReachesKernel()
	})
}

// The store refuses no commit of the writer.
func TestChangeWaitsForAnOpenerThatABrieflyFullStoreRefused(t *testing.T) {
	t.Parallel()
	openAtFullStore := func(f *subscriptionFixture, options vfs.OpenOptions) *vfs.Handle {
		time.Sleep(5100 * time.Millisecond) // A new store reports all members.
		f.volume.Store.SetFull(true)
		defer f.volume.Store.SetFull(false)
		return f.openFile(f.reader, options)
	}
	runWithSubscriptionFixture(t, "appends", func(f *subscriptionFixture) {
		for range 2 {
			handle := openAtFullStore(f, vfs.OpenOptions{})
			f.requireNoSubscription()
			f.requireAppendReachesKernel()
			handle.Close()
		}
	})
	runWithSubscriptionFixture(t, "new writer and stalled reader", func(f *subscriptionFixture) {
		openAtFullStore(f, vfs.OpenOptions{})
		f.isReaderCutOff.Store(true)
		time.AfterFunc(3*time.Second, func() { f.isReaderCutOff.Store(false) })
		f.writer = startNode(f.t, f.volume, nil)
		time.Sleep(2 * time.Second)
		f.requireAppendReachesKernel()
	})
	runWithSubscriptionFixture(t, "owner of a write-only file", func(f *subscriptionFixture) {
		_, err := f.writer.Link(f.t.Context(), f.inode, meta.RootInode, "link") // The opener then needs a pin.
		require.NoError(f.t, err)
		f.lookUpFile()
		openAtFullStore(f, writeOnly)
		_, err = f.writer.SetAttributes(f.t.Context(), f.inode, vfs.AttributeChange{UID: new(uint32(7)), Mode: new(uint32(0o700))})
		require.NoError(f.t, err)
		require.EqualValues(f.t, 0o700, f.kernel.mode.Load()&0o777)
	})
	runWithSubscriptionFixture(t, "no wait for other members after the close", func(f *subscriptionFixture) {
		handle := openAtFullStore(f, vfs.OpenOptions{})
		f.requireAppendReachesKernel()
		handle.Close()
		time.Sleep(3 * time.Second)
		f.isReaderCutOff.Store(true)
		defer f.isReaderCutOff.Store(false)
		start := time.Now()
		f.appendAndFlush(f.openFile(f.writer, writeOnly))
		require.Less(f.t, time.Since(start), time.Second)
	})
}

// The reader publishes its horizon on another lane.
func TestLateSubscriptionKeepsItsLeaseUnreleased(t *testing.T) {
	t.Parallel()
	runWithSubscriptionFixture(t, "pinned file", func(f *subscriptionFixture) {
		var connection *droppingConnection
		f.reader, connection = f.startDroppingNode(&f.kernel)
		f.openFile(f.reader, writeOnly)
		time.Sleep(3 * time.Second) // A pin replaces the hold of the open file.
		f.lookUpFile()
		f.openFile(f.reader, vfs.OpenOptions{})
		connection.droppedKey.Store(new(meta.ClassSubscription.Key(f.inode)))
		time.Sleep(4 * time.Second)
		time.AfterFunc(time.Second, connection.stopDropping)
		f.requireAppendReachesKernel()
	})
}
