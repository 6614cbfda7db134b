package appendlog

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/txn"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// The interval between two reads of the appender keys doubles from the first value to the second.
	minAppenderPollInterval, maxAppenderPollInterval = 2 * time.Millisecond, 20 * time.Millisecond
	// renewalsPerWait is 2, because the pass of the first renewal may have begun before the wait.
	renewalsPerWait = 2
)

// WaitForAppenders returns once the appends that other nodes buffered before the call are published, or the file is
// marked. It returns ErrStalled as soon as isStalled, which precedes every wait for another node, reports true.
func (l *Log) WaitForAppenders(ctx context.Context, number uint64, isStalled func() bool) error {
	return l.waitForSelectedAppenders(ctx, number, isStalled, func(kv.Pair) bool { return true })
}

// WaitForBufferedAppends is WaitForAppenders without the wait for nodes that only have an unfinished handle, and so for the marks of those.
func (l *Log) WaitForBufferedAppends(ctx context.Context, number uint64, isStalled func() bool) error {
	return l.waitForSelectedAppenders(ctx, number, isStalled, l.isOtherBufferingAppender)
}

// HasBufferingAppenders reports whether another node may have buffered appends.
func (l *Log) HasBufferingAppenders(ctx context.Context, number uint64) (bool, error) {
	snapshot, err := l.incarnation.Client.Read(ctx, kv.List(meta.ClassAppender.Key(number)))
	return err == nil && slices.ContainsFunc(snapshot.Results[0].Pairs, l.isOtherBufferingAppender), err
}

func (l *Log) isOtherBufferingAppender(pair kv.Pair) bool {
	return meta.GetKeyNumber(pair.Key, 1) != l.incarnation.ID && string(pair.Value) != meta.PassiveAppender
}

func (l *Log) waitForSelectedAppenders(ctx context.Context, number uint64, isStalled func() bool, isSelected func(kv.Pair) bool) error {
	snapshot, err := l.incarnation.Client.Read(ctx, kv.List(meta.ClassAppender.Key(number)))
	if err != nil {
		return err
	}
	// revisions has the distinct revisions that were seen of each awaited key.
	revisions := map[string][]int64{}
	for startRevision, interval := snapshot.Revision, minAppenderPollInterval; ; interval = min(2*interval, maxAppenderPollInterval) {
		isWaiting := false
		var unrequested []uint64
		for _, pair := range snapshot.Results[0].Pairs {
			appender, isNewRevision := meta.GetKeyNumber(pair.Key, 1), !slices.Contains(revisions[pair.Key], pair.ModRevision)
			revisions[pair.Key] = slices.Compact(append(revisions[pair.Key], pair.ModRevision))
			if appender == l.incarnation.ID || pair.CreateRevision > startRevision || len(revisions[pair.Key]) > renewalsPerWait || !isSelected(pair) {
				continue
			} else if isWaiting = true; isStalled() {
				return txn.ErrStalled
			} else if _, err := l.incarnation.CheckBlockers(ctx, appender); err != nil {
				return err
			} else if err := l.MarkIfAppenderRevoked(ctx, pair.Key); err != nil {
				return err
			} else if isNewRevision {
				unrequested = append(unrequested, appender)
			}
		}
		if len(unrequested) > 0 { // ctx cannot interrupt a commit. After a failure, the maintenance passes renew the keys.
			go func() { _ = l.config.RequestRenewals(l.incarnation.Lifetime, number, unrequested) }()
		}
		if !isWaiting {
			return nil
		} else if err := wait.Sleep(ctx, interval); err != nil {
			return err
		} else if err := l.incarnation.WaitUntilValid(ctx); err != nil {
			return err
		}
		if snapshot, err = l.incarnation.Client.Read(ctx, kv.List(meta.ClassAppender.Key(number))); err != nil {
			return err
		}
	}
}

// SweepAppenders marks the files of all revoked appenders.
func (l *Log) SweepAppenders(ctx context.Context) error {
	for pair, err := range l.incarnation.Client.Scan(ctx, kv.Prefix(meta.ClassAppender.Key())) {
		if err == nil {
			err = l.MarkIfAppenderRevoked(ctx, pair.Key)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// MarkIfAppenderRevoked replaces the appender key of a revoked incarnation with a meta.PossibleLoss.
func (l *Log) MarkIfAppenderRevoked(ctx context.Context, key string) error {
	appender := meta.GetKeyNumber(key, 1)
	if isRevoked, err := l.incarnation.IsRevoked(ctx, appender); !isRevoked {
		return err
	}
	n := l.config.Table.Acquire(meta.GetKeyNumber(key, 0))
	defer l.config.Table.Release(n)
	return l.config.Transactions.Run(ctx, func(t *txn.Transaction) error {
		if pair, err := l.incarnation.Client.ReadKey(ctx, key); err != nil || !pair.Exists() {
			return err
		}
		t.RequirePresent(key)
		t.Delete(key)
		records, err := t.Edit(n)
		if err == nil {
			completeness.MarkRevokedAppender(records[0], appender)
		} else if metacache.IsGone(err) || errors.Is(err, meta.ErrCorrupt) {
			return nil
		}
		return err
	})
}
