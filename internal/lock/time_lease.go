package lock

import (
	"context"
	"time"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
)

// A time lease is a shared lock on a directory's times that also expires. It guards no write, so a change
// need not wait for the fence of a dead holder.
const (
	// TimeLeaseDuration is how long a holder may use its time lease, from the start of the commit that took it
	// or of a read that found no recall.
	TimeLeaseDuration = membership.ValidityWindow
	// timeLeaseTimeout exceeds TimeLeaseDuration on any other node's clock.
	timeLeaseTimeout = TimeLeaseDuration + TimeLeaseDuration/8
)

// RenewTimeLeases returns the boot time until which all time leases of an incarnation are valid, or 0 if one
// has been recalled.
func RenewTimeLeases(ctx context.Context, incarnation *membership.Incarnation) (time.Duration, error) {
	recalls, start := kv.Prefix(meta.ClassRecall.Key(incarnation.ID)), incarnation.Now()
	recalls.Start = meta.ClassRecall.Key(incarnation.ID, meta.GetTimeLease(0))
	snapshot, err := incarnation.Client.Read(ctx, kv.Query{Span: recalls, Limit: 1, KeysOnly: true})
	if err != nil || len(snapshot.Results[0].Pairs) > 0 {
		return 0, err
	}
	return start + TimeLeaseDuration, nil
}

func isTimeLease(lockNumber uint64) bool {
	_, isTimeLease := meta.ParseTimeLease(lockNumber)
	return isTimeLease
}

// getTimeUntilExpiry applies to the time leases that p has recalled.
func (p *position) getTimeUntilExpiry() time.Duration {
	return p.recalledAt + timeLeaseTimeout - p.queue.incarnation.Now()
}

// haveLeasesExpired reports whether holders have time leases that were all recalled timeLeaseTimeout ago.
func (p *position) haveLeasesExpired(holders []uint64) bool {
	return isTimeLease(p.queue.inode) && len(p.listUnrecalled(holders)) == 0 && p.getTimeUntilExpiry() < 0
}

// DeleteExpiredLeases deletes the keys that other incarnations have left of a time lease. While the ticket
// lasts, all of them have expired or are revoked.
func (t *Ticket) DeleteExpiredLeases() error {
	var operation kv.Operation
	for _, span := range t.queue.getForeignSharedSpans() {
		operation.DeleteSpan(span)
	}
	_, err := t.queue.incarnation.Committer.Commit(&operation)
	return err
}
