package lock

import (
	"context"
	"errors"
	"time"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
)

const (
	// recallDeadline is how long a live member may ignore a recall. Only the time slept between
	// answered polls counts, so an outage of the store or a pause of the waiter evicts nobody.
	recallDeadline    = 30 * time.Second
	extensionInterval = 2 * time.Second
)

// FollowRecalls calls release for every recall or notification, at least once, until the incarnation
// ends. release must not block, and must lead to the deletion of the recall key. While isDelayed
// reports that other nodes delay the releases, the deadlines of the recalls are extended.
func FollowRecalls(incarnation *membership.Incarnation, release func(recall kv.Pair), isDelayed func() bool) {
	go incarnation.Client.Follow(incarnation.Lifetime, meta.ClassRecall.Key(incarnation.ID), membership.HeartbeatInterval, release)
	incarnation.Repeat("extend recalls", extensionInterval, func(ctx context.Context) error {
		if !isDelayed() {
			return nil
		}
		return extendRecalls(ctx, incarnation)
	})
}

// extendRecalls raises the revision of each recall key of the incarnation.
func extendRecalls(ctx context.Context, incarnation *membership.Incarnation) error {
	for pair, err := range incarnation.Client.Scan(ctx, kv.Prefix(meta.ClassRecall.Key(incarnation.ID))) {
		if err != nil {
			return err
		}
		var operation kv.Operation
		operation.RequirePresent(pair.Key)
		operation.Put(pair.Key, nil)
		if _, err := incarnation.Committer.Commit(&operation); err != nil && !errors.Is(err, kv.ErrConflict) {
			return err
		}
	}
	return nil
}

// evictUnlessExtended evicts holder unless it has extended its recall since the last call.
func (t *Turn) evictUnlessExtended(ctx context.Context, holder uint64) error {
	recall, err := t.incarnation.Client.ReadKey(ctx, meta.ClassRecall.Key(holder, t.inode))
	if err != nil {
		return err
	}
	// Every waiter for a children lock writes the recall key, and its release needs no space.
	if recall.ModRevision > t.recallRevision && !t.isConcurrent() {
		t.recallRevision = recall.ModRevision
		return nil
	}
	return t.incarnation.Evict(ctx, holder)
}
