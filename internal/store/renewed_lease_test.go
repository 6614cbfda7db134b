package store

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestElectionKeepsTheDeadlineOfARenewedLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const term, ttl, lateLease, punctualLease = 1, 20, 1, 2
		var leader, follower leaseDeadlines
		leader.getRemaining(term, lateLease, ttl, true)
		for range 16 * time.Second / leaseExpiryInterval {
			leader.getRemaining(term, punctualLease, ttl, true)
			time.Sleep(leaseExpiryInterval)
		}
		follower.setReport(leader.listOverdue(term, map[int64]int64{lateLease: ttl, punctualLease: ttl}))
		granted := leader.getRemaining(term, lateLease, ttl, true)
		require.Equal(t, granted, follower.getRemaining(term+1, lateLease, ttl, false))
	})
}
