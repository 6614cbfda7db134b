package lock_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// meteredConnection counts the bytes of the store's replies.
type meteredConnection struct {
	*memstore.Connection
	replyBytes *atomic.Int64
}

func (c meteredConnection) Txn(ctx context.Context, request []byte, timeout time.Duration) ([]byte, error) {
	reply, err := c.Connection.Txn(ctx, request, timeout)
	c.replyBytes.Add(int64(len(reply)))
	return reply, err
}

// acquireFunc returns once its node has the lock.
type acquireFunc func(t *testing.T) (release func())

// Nobody follows its recalls here, so each waiter learns of its predecessor's end from a poll.
func TestPollsOfAWaiterDoNotGrowWithTheQueue(t *testing.T) {
	for name, newAcquire := range map[string]func(*lock.Manager) acquireFunc{
		"ticket": func(m *lock.Manager) acquireFunc {
			return func(t *testing.T) func() {
				ticket, err := m.WaitForTicket(t.Context(), meta.RootInode, lock.TicketRequest{IsExclusive: true})
				assert.NoError(t, err)
				return ticket.Release
			}
		},
		"advisory lock": func(m *lock.Manager) acquireFunc {
			node := advisoryNode{Advisory: lock.NewAdvisoryTable(m, nil).GetAdvisory(meta.RootInode)}
			return func(t *testing.T) func() {
				assert.NoError(t, node.Lock(t.Context(), describeByteLock(1, 0)))
				return func() { node.unlockRange(t, describeByteLock(1, 0)) }
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const nodeCount, pollCount = 40, 10
				v := memvolume.Format(t, 4)
				var replyBytes, grantCount atomic.Int64
				acquires := make([]acquireFunc, nodeCount)
				for index := range acquires {
					config := v.NewConfig(nil, nil)
					if index == nodeCount-1 {
						config.Client = kv.NewClient(meteredConnection{&memstore.Connection{Store: v.Store}, &replyBytes}, "")
						t.Cleanup(config.Client.Close)
					}
					acquires[index] = newAcquire(lock.NewManager(v.Join(config)))
				}
				measureBytesPerPoll := func() int64 {
					time.Sleep(2 * time.Second)
					replyBytes.Store(0)
					time.Sleep(pollCount * membership.HeartbeatInterval)
					return replyBytes.Load() / pollCount
				}
				idleBytes, release := measureBytesPerPoll(), acquires[0](t)
				var waiters sync.WaitGroup
				for index, acquire := range acquires[1:] {
					waiters.Go(func() {
						defer acquire(t)()
						assert.EqualValues(t, index+1, grantCount.Add(1))
					})
					time.Sleep(20 * time.Millisecond)
				}
				assert.Less(t, measureBytesPerPoll()-idleBytes, int64(400))
				release()
				waiters.Wait()
				require.EqualValues(t, nodeCount-1, grantCount.Load())
			})
		})
	}
}
