package membership_test

import (
	"bytes"
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// slowAgent is a fence method and a writer that behave like an agent whose "off" takes offDelay.
type slowAgent struct {
	fence.Method
	fence.Writer
	nodeName string
	offDelay time.Duration
	// isVictimOff is the state of the only node that is ever fenced.
	isVictimOff *atomic.Bool
}

func (a *slowAgent) Identity() fence.Identity {
	return fmt.Appendf(nil, `{"method":"agent","target":{"node_name":%q}}`, a.nodeName)
}

func (a *slowAgent) Write(int64, [][]byte) error { return nil }

func (a *slowAgent) Attach(context.Context, uint64) (fence.Writer, error) {
	a.isVictimOff.Store(false)
	return a, nil
}

func (a *slowAgent) CheckPeer(peer fence.Identity) error {
	if bytes.Equal(peer, a.Identity()) {
		return fence.ErrIdentityInUse
	}
	return nil
}

func (a *slowAgent) Fence(_ context.Context, victim fence.Identity) error {
	if !bytes.Equal(victim, a.Identity()) {
		time.Sleep(a.offDelay)
		a.isVictimOff.Store(true)
	}
	return nil
}

func (a *slowAgent) Close() error { return nil }

func TestLateFenceDoesNotHitTheSuccessor(t *testing.T) {
	for offDelay := time.Second; offDelay < 20*time.Second; offDelay += time.Second {
		synctest.Test(t, func(t *testing.T) {
			v := memvolume.Format(t, 4)
			var isVictimOff, isCrashed atomic.Bool
			join := func(nodeName string, planDelivery func() memstore.Delivery) *membership.Incarnation {
				config := v.NewConfig(planDelivery, nil)
				config.Fence = &slowAgent{nodeName: nodeName, offDelay: offDelay, isVictimOff: &isVictimOff}
				return v.Join(config)
			}
			join("fencer", nil)
			join("victim", func() memstore.Delivery { return memstore.Delivery{DropsRequest: isCrashed.Load()} })
			isCrashed.Store(true)
			join("victim", nil)
			time.Sleep(time.Minute)
			require.False(t, isVictimOff.Load(), "the successor is off after a fence that took %s", offDelay)
			require.Equal(t, 2, v.CountKeys(meta.ClassMember))
			require.Zero(t, v.CountKeys(meta.ClassPendingFence))
		})
	}
}
