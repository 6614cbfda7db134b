package vfs_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// Another node can recall the lease right after its commit, and counts the expiry from then.
func TestLateReplyDoesNotExtendANewTimeLease(t *testing.T) {
	t.Parallel()
	const margin = 50 * time.Millisecond
	for _, age := range []time.Duration{lock.TimeLeaseDuration - margin, lock.TimeLeaseDuration + margin} {
		synctest.Test(t, func(t *testing.T) {
			v := memvolume.Format(t, 4)
			var grantedAt atomic.Pointer[time.Time]
			v.Store.OnCommit = func(_ int64, changes []memstore.Change) {
				for _, change := range changes {
					if strings.HasPrefix(string(change.Key), rootTimeLeasePrefix) {
						grantedAt.CompareAndSwap(nil, new(time.Now()))
					}
				}
			}
			holder := startNode(t, v, func() memstore.Delivery { return memstore.Delivery{ReplyDelay: 4 * margin} })
			for start := time.Now(); grantedAt.Load() == nil; checkRootPermissions(t, holder, 10*time.Millisecond) {
				require.Less(t, time.Since(start), time.Minute, "time until the lease is granted")
			}
			time.Sleep(time.Until(grantedAt.Load().Add(age))) // An unused lease is not renewed.
			require.Equal(t, age < lock.TimeLeaseDuration, statRoot(t, holder).Lease.IsOffered(), "validity at an age of %s", age)
		})
	}
}

// A renewal of the appender key that is in flight during an append says nothing about that append.
func TestLateRenewalDoesNotHideASharedAppendFromARename(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < time.Second; delay += 40 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			v := memvolume.Format(t, 8)
			renamer := startNode(t, v, nil)
			appender := startNode(t, v, func() memstore.Delivery { return memstore.Delivery{RequestDelay: 60 * time.Millisecond} })
			handle, inode := bufferSharedAppend(t, v, renamer, appender)
			time.Sleep(delay)
			require.NoError(t, handle.Write(t.Context(), 0, []byte("more"), vfs.WriteOptions{IsAppend: true}))
			require.NoError(t, renameLog(t, renamer))
			attributes, err := renamer.GetAttributes(t.Context(), inode)
			require.NoError(t, err)
			require.EqualValues(t, len("savedbufferedmore"), attributes.Size, "size with an append after %s", delay)
		})
	}
}
