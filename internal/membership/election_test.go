package membership_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/test/simulation/memdisk"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// A new leader of etcd restarts the age of each lease, which is no sign of life of a process that has exited.
func TestElectionDoesNotRestartTheSilenceOfAnExitedMember(t *testing.T) {
	const electionDelay = 3 * time.Second
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		dead := joinWithGrace(v, 1)[0]
		members, err := membership.ListMembers(t.Context(), v.Client)
		require.NoError(t, err)
		electedAt := time.Now().Add(time.Second + electionDelay)
		restartAge := func(age time.Duration) time.Duration {
			if sinceElection := time.Since(electedAt); sinceElection >= 0 {
				return min(age, sinceElection.Truncate(time.Second)+time.Second)
			}
			return age
		}
		config := v.NewConfig(nil, nil)
		config.Client = kv.NewClient(&distortedAgeConnection{&etcdConnection{Connection: &memstore.Connection{Store: v.Store}}, members[0].Lease, restartAge}, "")
		config.Grace, config.Fence = membership.DefaultGrace, &memdisk.Port{Disk: v.Disk}
		t.Cleanup(func() { time.Sleep(time.Hour) }) // Long leases must end before the bubble.
		t.Cleanup(config.Client.Close)
		waiter := &courteousMember{Incarnation: v.Join(config)}
		time.Sleep(time.Until(electedAt.Add(-electionDelay)))

		dead.isPartitioned.Store(true)
		dead.hasExited.Store(true)
		require.Less(t, waitForRevocation(t, waiter, dead), electionDelay+2*time.Second)
	})
}
