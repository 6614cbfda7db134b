package membership

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// ReadIsResponsive reports whether a member has its lease, and may still answer from its caches.
func (i *Incarnation) ReadIsResponsive(ctx context.Context, id uint64) (bool, error) {
	if i.Now() < max(i.startedAt, time.Duration(i.reconnectDeadline.Load()))+leaseTTL { // No peer may have seen its silence yet.
		return i.readIsAliveOnce(ctx, id)
	}
	return i.readHasLeaseAndCaches(ctx, id)
}

func (i *Incarnation) readHasLeaseAndCaches(ctx context.Context, id uint64) (bool, error) {
	snapshot, err := i.Client.Read(ctx, kv.Get(meta.ClassAlive.Key(id)), kv.Get(meta.ClassSilence.Key(id)))
	return err == nil && snapshot.Results[0].GetFirst().Exists() && !meta.IsSilenceConfirmed(snapshot.Results[1].GetFirst()), err
}

// readIsAliveOnce is ReadIsAlive, except that it reads the age of the same lease once in a HeartbeatInterval.
func (i *Incarnation) readIsAliveOnce(ctx context.Context, id uint64) (bool, error) {
	if last := i.lastAlive.Load(); last != nil && last.id == id && i.Now() < last.readAt+HeartbeatInterval {
		return i.readHasLeaseAndCaches(ctx, id)
	}
	readAt := i.Now()
	isAlive, err := ReadIsAlive(ctx, i.Client, id)
	if isAlive {
		i.lastAlive.Store(&aliveMember{id, readAt})
	}
	return isAlive, err
}

// aliveMember had a fresh lease at the boot time readAt.
type aliveMember struct {
	id     uint64
	readAt time.Duration
}

// ListSilentMembers returns the members whose silence the last heartbeat has found confirmed.
func (i *Incarnation) ListSilentMembers() (ids []uint64) {
	for _, pair := range *i.silences.Load() {
		if meta.IsSilenceConfirmed(pair) {
			ids = append(ids, meta.GetKeyNumber(pair.Key, 0))
		}
	}
	return ids
}

// ExpireSilentMembers is for a call that waits for space, which the areas and the read horizon of each member can hold back.
func (i *Incarnation) ExpireSilentMembers(ctx context.Context) (err error) {
	for _, id := range i.ListSilentMembers() {
		_, expiryErr := i.expireSilentMember(ctx, id, takeoverAge, "a write waits for space")
		err = errors.Join(err, expiryErr)
	}
	return err
}

// expireSilentMember reports isTooEarly, and does nothing, unless the member's lease is older than minAge.
func (i *Incarnation) expireSilentMember(ctx context.Context, id uint64, minAge time.Duration, reason string) (isTooEarly bool, err error) {
	return i.resolveSilentMember(ctx, id, minAge, false, reason)
}

// resolveSilentMember is expireSilentMember, but skips the member instead if isFollower, it can resync, and its grace has not ended.
func (i *Incarnation) resolveSilentMember(ctx context.Context, id uint64, minAge time.Duration, isFollower bool, reason string) (isTooEarly bool, err error) {
	members, err := readMembers(ctx, i.Client, id)
	if err != nil || len(members) == 0 || !members[0].IsAlive || !meta.IsSilenceConfirmed(members[0].silence) || id == i.ID {
		return false, err
	}
	member := members[0]
	if age, err := i.Client.ReadLeaseAge(ctx, member.Lease); err != nil || age <= minAge {
		return err == nil, err
	} else if isFollower && string(member.alive.Value) == meta.SkippedMember {
		return false, nil
	} else if isFollower && string(member.alive.Value) == meta.SkippableMember && age <= i.Grace {
		return false, i.skipMember(ctx, member)
	}
	var operation kv.Operation
	operation.RequirePresent(meta.ClassAlive.Key(id))
	operation.RequireRevision(member.silence.Key, member.silence.ModRevision)
	operation.Delete(meta.ClassAlive.Key(id))
	if _, err = i.Client.Apply(ctx, &operation); err == nil {
		slog.Warn("revoked the lease of a silent member", "node", member.NodeName, "incarnation", id, "reason", reason)
	}
	return false, ignoreConflict(err)
}

// storeSilence replaces the silence key that member has been read with.
func storeSilence(ctx context.Context, client *kv.Client, member Member, value string) (revision int64, err error) {
	key := meta.ClassSilence.Key(member.Incarnation)
	var operation kv.Operation
	operation.RequirePresent(meta.ClassAlive.Key(member.Incarnation))
	operation.RequireRevision(key, member.silence.ModRevision)
	operation.Put(key, []byte(value))
	return client.Apply(ctx, &operation)
}

// deleteSilence is always safe, because only the key's presence proves anything.
func deleteSilence(ctx context.Context, client *kv.Client, id uint64) error {
	var operation kv.Operation
	operation.RequirePresent(meta.ClassAlive.Key(id))
	operation.Delete(meta.ClassSilence.Key(id))
	_, err := client.Apply(ctx, &operation)
	return ignoreConflict(err)
}

// readValidityEnd returns a boot time by which the caches of a member are invalid. Its alive key was seen missing by observedAt.
func readValidityEnd(ctx context.Context, client *kv.Client, id uint64, observedAt time.Duration) (time.Duration, error) {
	silence, err := client.ReadKey(ctx, meta.ClassSilence.Key(id))
	if meta.IsSilenceConfirmed(silence) {
		return 0, err
	}
	return observedAt + ValidityWindow + clockRateMargin, err
}
