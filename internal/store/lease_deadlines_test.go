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
