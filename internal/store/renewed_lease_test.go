package store

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/leasefs/leasefs/test/knownbug"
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
		var violation error
		if remaining := follower.getRemaining(term+1, lateLease, ttl, false); remaining < granted {
			violation = fmt.Errorf("the new leader leaves %v of the granted %v", remaining, granted)
		}
		knownbug.ExpectViolation(t, "W300", "of the granted 20s", violation)
	})
}
