package membership

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/kv"
)

// VacancyWatcher is for a process that is no member, and waits for the work of a coordinator. While no member renews its lease, nobody
// else ends those leases. So it does, by the rules of silenceWatcher: after Grace, or once their process has ended. It fences nobody.
// It is safe for concurrent use.
type VacancyWatcher struct {
	Client *kv.Client
	Grace  time.Duration
	Now    func() time.Duration
	// Ended is an incarnation whose process has ended.
	Ended uint64

	mutex     sync.Mutex
	checkedAt time.Duration
	// silence is the time for which successive checks have found no fresh lease.
	silence time.Duration
	// invalidAt has the time by which the caches of each member without an alive key are invalid.
	invalidAt map[uint64]time.Duration
}

// CheckVacant reports whether no node can answer a call without a join that commits after the start of this call.
func (w *VacancyWatcher) CheckVacant(ctx context.Context) (bool, error) {
	if !w.mutex.TryLock() { // The callers poll, and thousands of listings at once would load the store.
		return false, nil
	}
	defer w.mutex.Unlock()
	members, err := readMembers(ctx, w.Client)
	if err != nil {
		return false, err
	}
	members = slices.DeleteFunc(members, func(member Member) bool { return member.Incarnation == w.Ended })
	alive := slices.DeleteFunc(slices.Clone(members), func(member Member) bool { return !member.IsAlive })
	if len(alive) > 0 {
		return false, w.expireAbandonedMembers(ctx, alive)
	} else if w.invalidAt == nil {
		w.invalidAt = map[uint64]time.Duration{}
	}
	isVacant := true
	for _, member := range members {
		if _, isKnown := w.invalidAt[member.Incarnation]; !isKnown {
			w.invalidAt[member.Incarnation] = w.Now() + ValidityWindow + clockRateMargin
		}
		isVacant = isVacant && w.Now() >= w.invalidAt[member.Incarnation]
	}
	return isVacant, nil
}

// expireAbandonedMembers requires mutex.
func (w *VacancyWatcher) expireAbandonedMembers(ctx context.Context, alive []Member) error {
	elapsed := w.Now() - w.checkedAt
	if elapsed < HeartbeatInterval {
		return nil
	}
	w.checkedAt = w.Now()
	ages, err := readLeaseAges(ctx, w.Client, alive)
	if err != nil {
		return err
	} else if slices.Min(ages) <= maxFreshAge {
		w.silence = 0
		return nil
	}
	w.silence += min(elapsed, maxCheckGap)
	for index, member := range alive {
		if min(w.silence, ages[index]) > max(w.Grace, MinGrace) || fence.HasLocalProcessExited(member.GetServerIdentity()) {
			slog.Warn("revoking a lease that is not renewed", "node", member.NodeName, "incarnation", member.Incarnation)
			if err := deleteAliveKey(ctx, w.Client, member.Incarnation); err != nil {
				return err
			}
		}
	}
	return nil
}
