package vfs_test

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/kvproto/wire"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/internal/vfs/cacheless"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// joinWithholder keeps the first transaction that writes with the member key of id, and reports a full store instead.
type joinWithholder struct {
	*memstore.Connection
	id       uint64
	withheld atomic.Pointer[[]byte]
}

func (c *joinWithholder) Txn(ctx context.Context, encoded []byte, timeout time.Duration) ([]byte, error) {
	var parser wire.Parser
	_, _ = parser.Parse(wire.KindTxn, encoded)
	if request := bytes.Clone(encoded); parser.HasWrites && bytes.Contains(encoded, []byte(meta.ClassMember.Key(c.id))) && c.withheld.CompareAndSwap(nil, &request) {
		return nil, rpctypes.ErrGRPCNoSpace
	}
	return c.Connection.Txn(ctx, encoded, timeout)
}

// The fence of that member would retain a read horizon for a process that no longer knows its id.
func TestAbandonedJoinCannotCommitAfterItsRelease(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		connection := &joinWithholder{Connection: &memstore.Connection{Store: v.Store}, id: 2}
		config := v.NewConfig(nil, nil)
		config.Client = kv.NewClient(connection, "")
		t.Cleanup(config.Client.Close)
		fs, err := vfs.Start(t.Context(), vfs.Config{Membership: config, Volume: v.Volume, Disk: v.Disk, Kernel: cacheless.Kernel{}, WallClock: time.Now})
		require.NoError(t, err)
		defer func() { assert.NoError(t, fs.Close(t.Context())) }()
		var expiry kv.Operation
		expiry.Delete(meta.ClassAlive.Key(1))
		_, err = v.Client.Apply(t.Context(), &expiry)
		require.NoError(t, err)
		time.Sleep(30 * time.Second)
		require.NotNil(t, connection.withheld.Load())
		require.Equal(t, 1, v.CountKeys(meta.ClassMember))

		_, _ = connection.Connection.Txn(t.Context(), *connection.withheld.Load(), time.Second)
		require.Equal(t, 1, v.CountKeys(meta.ClassMember))
		require.Zero(t, v.CountKeys(meta.ClassRetention))
	})
}
