package store

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestExpiredLeaseIsNotRenewedDuringASlowRevocation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const term, shortLease, longLease = 1, 1, 2
		var leases leaseDeadlines
		for leases.getRemaining(term, longLease, 2, false); leases.getRemaining(term, shortLease, 1, false) > 0; {
			time.Sleep(leaseExpiryInterval)
		}
		time.Sleep(2 * maxLeaseCheckGap)
		require.LessOrEqual(t, leases.getRemaining(term, shortLease, 1, true), time.Duration(0))
		require.Equal(t, 2*time.Second, leases.getRemaining(term, longLease, 2, true))
	})
}

func TestNewLeaderKeepsTheDeadlinesOfOverdueLeases(t *testing.T) {
	const term, ttl, overdueLease, renewedLease = 1, 5, 1, 2
	for name, test := range map[string]struct {
		age, electionDuration, expectedRemaining time.Duration
		renewsNoLease                            bool
	}{
		"overdue":            {age: 2 * time.Second, electionDuration: time.Second, expectedRemaining: 3 * time.Second},
		"nearly expired":     {age: 4900 * time.Millisecond, electionDuration: time.Second, expectedRemaining: minInheritedTime},
		"not overdue":        {age: time.Second, electionDuration: time.Second, expectedRemaining: ttl * time.Second},
		"after an outage":    {age: 2 * time.Second, electionDuration: 4 * time.Second, expectedRemaining: ttl * time.Second},
		"all leases overdue": {age: 2 * time.Second, electionDuration: time.Second, expectedRemaining: ttl * time.Second, renewsNoLease: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			var leader, follower leaseDeadlines
			leader.getRemaining(term, overdueLease, ttl, true)
			for range test.age / leaseExpiryInterval {
				leader.getRemaining(term, renewedLease, ttl, !test.renewsNoLease)
				time.Sleep(leaseExpiryInterval)
			}
			follower.setReport(leader.listOverdue(term, map[int64]int64{overdueLease: ttl, renewedLease: ttl}))
			time.Sleep(test.electionDuration)
			require.Equal(t, test.expectedRemaining, follower.getReportedRemaining(term+1, overdueLease, ttl), name)
			require.Equal(t, ttl*time.Second, follower.getReportedRemaining(term+1, renewedLease, ttl), name)
			require.Equal(t, ttl*time.Second, follower.getRemaining(term+1, overdueLease, ttl, true), name)
			require.Equal(t, ttl*time.Second, follower.getReportedRemaining(term+1, overdueLease, ttl), name)
		})
	}
}
