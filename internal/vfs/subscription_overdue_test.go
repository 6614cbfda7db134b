package vfs_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/store/wire"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memstore"
)

// commitDroppingConnection drops the transactions that write while dropsCommits is set.
type commitDroppingConnection struct {
	memstore.Connection
	dropsCommits atomic.Bool
}

func (c *commitDroppingConnection) Txn(ctx context.Context, encoded []byte, timeout time.Duration) ([]byte, error) {
	var parser wire.Parser
	connection := c.Connection
	if _, err := parser.Parse(wire.KindTxn, encoded); err == nil && parser.HasWrites && c.dropsCommits.Load() {
		connection.PlanDelivery = func() memstore.Delivery { return memstore.Delivery{DropsRequest: true} }
	}
	return connection.Txn(ctx, encoded, timeout)
}

// openAndDropCommits replaces the reader with one that has a deferred subscription, and can read but not commit.
func (f *subscriptionFixture) openAndDropCommits() {
	connection := &commitDroppingConnection{Connection: memstore.Connection{Store: f.volume.Store}}
	config := f.volume.NewConfig(nil, nil)
	config.Client = kv.NewClient(connection, "")
	f.t.Cleanup(config.Client.Close)
	var err error
	f.reader, err = vfs.Start(f.t.Context(), vfs.Config{Membership: config, Volume: f.volume.Volume, Disk: f.volume.Disk, Kernel: &f.kernel, WallClock: time.Now})
	require.NoError(f.t, err)
	f.t.Cleanup(func() {
		connection.dropsCommits.Store(false)
		assert.NoError(f.t, f.reader.Close(context.Background()))
	})
	f.lookUpFile()
	f.openFile(f.reader, vfs.OpenOptions{})
	connection.dropsCommits.Store(true)
}

func TestChangeWaitsForAReaderThatCannotCommit(t *testing.T) {
	t.Parallel()
	for _, changeDelay := range []time.Duration{0, 2500 * time.Millisecond, 10 * time.Second} {
		for _, isRenamed := range []bool{false, true} {
			runWithSubscriptionFixture(t, fmt.Sprintf("appends after %v, renamed %t", changeDelay, isRenamed), func(f *subscriptionFixture) {
				f.openAndDropCommits()
				if isRenamed {
					require.NoError(f.t, f.writer.Rename(f.t.Context(), meta.RootInode, "file", meta.RootInode, "renamed", vfs.RenameReplace))
				}
				time.Sleep(changeDelay)
				for range 3 {
					f.requireAppendReachesKernel()
				}
				f.requireNoSubscription()
			})
		}
	}
}

func TestReaderThatCannotCommitPollsAFileWithHardLinks(t *testing.T) {
	t.Parallel()
	runWithSubscriptionFixture(t, "two links", func(f *subscriptionFixture) {
		f.openAndDropCommits()
		_, err := f.writer.Link(f.t.Context(), f.inode, meta.RootInode, "link")
		require.NoError(f.t, err)
		time.Sleep(5 * time.Second)
		f.appendAndFlush(f.openFile(f.writer, writeOnly))
		time.Sleep(600 * time.Millisecond)
		require.EqualValues(f.t, 1, f.kernel.size.Load())
	})
}
