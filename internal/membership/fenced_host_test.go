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

// fakeReservation is a fence method and a writer for a SCSI disk with TAS=0. The host "clone" has the
// initiator name of the host "victim".
type fakeReservation struct {
	fence.Writer
	hostname string
	// quiescedCount is the number of quiesced nodes, and quiescedCountAtFence its value in the last fence.
	quiescedCount, quiescedCountAtFence *atomic.Int32
}

func (r *fakeReservation) Identity() fence.Identity {
	return fmt.Appendf(nil, `{"method":"reservation","target":{"hostname":%q,"initiators":["iqn"]}}`, r.hostname)
}

func (r *fakeReservation) CheckPeer(peer fence.Identity) error {
	if bytes.Equal(peer, r.Identity()) {
		return fence.ErrIdentityInUse
	} else if r.hostname == "clone" && bytes.Contains(peer, []byte("victim")) {
		return fence.ErrSharedInitiator
	}
	return nil
}

func (r *fakeReservation) Fence(context.Context, fence.Identity) error {
	r.quiescedCountAtFence.Store(r.quiescedCount.Load())
	return nil
}

func (r *fakeReservation) RunQuiesced(operation func() error) error {
	r.quiescedCount.Add(1)
	defer r.quiescedCount.Add(-1)
	return operation()
}

func (r *fakeReservation) Attach(context.Context, uint64) (fence.Writer, error) { return r, nil }
func (r *fakeReservation) NeedsQuiescence() bool                                { return true }
func (r *fakeReservation) Write(int64, [][]byte) error                          { return nil }
func (r *fakeReservation) Close() error                                         { return nil }

func TestReservationFenceQuiescesNodesAndExcludesClones(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		var quiescedCount, quiescedCountAtFence atomic.Int32
		var isCrashed atomic.Bool
		newConfig := func(hostname string) membership.Config {
			config := v.NewConfig(func() memstore.Delivery {
				return memstore.Delivery{DropsRequest: hostname == "victim" && isCrashed.Load()}
			}, nil)
			config.Fence = &fakeReservation{hostname: hostname, quiescedCount: &quiescedCount, quiescedCountAtFence: &quiescedCountAtFence}
			return config
		}
		for _, hostname := range []string{"fencer", "survivor", "victim"} {
			v.Join(newConfig(hostname))
		}
		require.ErrorIs(t, membership.CheckInitiators(t.Context(), newConfig("clone")), fence.ErrSharedInitiator)
		isCrashed.Store(true)
		time.Sleep(time.Minute)
		require.EqualValues(t, 2, quiescedCountAtFence.Load())
		require.Zero(t, quiescedCount.Load())

		_, err := membership.Join(t.Context(), newConfig("clone"), v.Volume)
		require.ErrorIs(t, err, fence.ErrSharedInitiator)
		require.ErrorIs(t, membership.CheckInitiators(t.Context(), newConfig("clone")), fence.ErrSharedInitiator)
		require.NoError(t, membership.CheckInitiators(t.Context(), newConfig("other")))
		isCrashed.Store(false)
		v.Join(newConfig("victim"))
		require.Zero(t, v.CountKeys(meta.ClassFencedHost))
	})
}
