package kv

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/kvproto/readlease"
	"github.com/leasefs/leasefs/internal/metrics"
	"github.com/leasefs/leasefs/internal/wait"
)

// lane commits one batch at a time, exactly once.
//
// A batch requires the sequence key's revision and overwrites it, so of all attempts at most one
// commits, however late it arrives. An operation whose conditions fail writes the batch's sequence
// number to a marker key. If an attempt finds the sequence key changed, a read of it and the markers
// recovers the outcome of every operation from an attempt whose reply was lost.
type lane struct {
	client      *Client
	aliveKey    string
	sequenceKey string
	// outcomeQuery lists the sequence key and its markers.
	outcomeQuery Query
	onFenced     func()

	sequence         uint64
	sequenceRevision int64
	encoder          txnEncoder
	batch            batch
	inlineLog        inlineLog
	writtenKeys      readlease.KeySet
	// leaseDuration is that of the read leases which the last batch has got, or 0.
	leaseDuration time.Duration
	formerHolders *readlease.Holders
	commitCount   atomic.Uint64
}

func (l *lane) getMarkerKey(index int) string { return l.sequenceKey + string([]byte{byte(index)}) }

// commit completes every submission of the lane's batch, and empties it.
func (l *lane) commit(ctx context.Context, planSpill func(*Operation, []byte)) {
	b, start := &l.batch, wait.GetMonotonicTime()
	defer b.reset()
	hasSpillRequest := l.inlineLog.isSpilling
	l.sequence++
	sequenceValue := binary.AppendUvarint(make([]byte, 0, binary.MaxVarintLen64), l.sequence)
	request := l.encodeBatch(b, sequenceValue, planSpill)
	b.listWrittenKeys(&l.writtenKeys)
	hook.Pause(hook.BeforeCommit)
	holder := &l.client.holder
	holder.writes.Begin(&l.writtenKeys)
	l.client.appendLeaseHolder(request)
	b.appendHolderQueries(request, holder)
	b.appendSubjects(request)
	conflicts, err := l.resolveOutcome(ctx, request, sequenceValue)
	l.recordOutcome(conflicts, err)
	if errors.Is(err, ErrFenced) {
		holder.replaceID() // An attempt may still commit.
		l.onFenced()
	} else if err != nil {
		slog.Error("the key store rejected a transaction", "error", err)
	} else {
		l.commitCount.Add(1)
	}
	holder.writes.End(&l.writtenKeys)
	latency := wait.GetMonotonicTime() - start
	holder.commitLatency.addSample(latency)
	metrics.StoreCommitDuration.Observe(latency.Seconds())
	metrics.StoreOperations.Add(float64(len(b.submissions)))
	if err != nil && len(b.submissions) > 1 && !errors.Is(err, ErrFenced) && !errors.Is(err, ErrStoreFull) {
		l.inlineLog.isSpilling = hasSpillRequest // That request is the first submission.
		l.commitSeparately(ctx, planSpill)
		return
	}
	for index, s := range b.submissions {
		var queueTime time.Duration
		if s.waiter != nil {
			queueTime = start - s.waiter.enqueuedAt
			metrics.StoreCommitWait.Observe(queueTime.Seconds())
		}
		switch {
		case err != nil:
			s.complete(0, err)
		case conflicts[index]:
			metrics.StoreConflicts.Inc()
			s.complete(0, ErrConflict)
		default:
			s.operation.formerHolders = l.formerHolders
			s.operation.setLeases(l.leaseDuration, queueTime, holder)
			s.complete(l.sequenceRevision, nil)
		}
	}
}

// commitSeparately sends each submission of a rejected batch alone. The store rejects a whole transaction for one
// invalid operation, and no attempt of that transaction can commit.
func (l *lane) commitSeparately(ctx context.Context, planSpill func(*Operation, []byte)) {
	submissions := slices.Clone(l.batch.submissions)
	l.batch.reset()
	for _, s := range submissions {
		l.batch.tryAdd(s)
		l.commit(ctx, planSpill)
	}
}

func (l *lane) encodeBatch(b *batch, sequenceValue []byte, planSpill func(*Operation, []byte)) *txnEncoder {
	e := &l.encoder
	e.Buffer, e.prefix = e.Buffer[:0], l.client.prefix
	e.appendCondition(newRevisionCondition(l.sequenceKey, l.sequenceRevision))
	if !hook.IsSet(hook.SkipIncarnationGuard) {
		e.appendCondition(newPresenceCondition(l.aliveKey))
	}
	for index, s := range b.submissions {
		e.appendRequest(txnSuccess, operationTxn, func() {
			e.appendOperation(s.operation)
			if e.appendOwnedTouches(b.touches, s.operation); len(s.operation.conditions) > 0 {
				e.appendWrite(txnFailure, write{span: Key(l.getMarkerKey(index)), value: sequenceValue})
			}
		})
	}
	e.appendSharedTouches(b.touches)
	e.appendWrite(txnSuccess, write{span: Key(l.sequenceKey), value: l.encodeSequenceValue(sequenceValue)})
	l.appendSpill(planSpill)
	return e
}

// resolveOutcome sends request until its outcome is known, and returns the indexes of failed operations.
func (l *lane) resolveOutcome(ctx context.Context, request *txnEncoder, sequenceValue []byte) (map[int]bool, error) {
	for hasUnansweredAttempt := false; ; hasUnansweredAttempt = true {
		conflicts, err := l.tryResolveOutcome(ctx, request, sequenceValue, hasUnansweredAttempt)
		if !errors.Is(err, errUnresolvedAttempt) {
			return conflicts, err
		} else if err := wait.Sleep(ctx, StoreFullRetryDelay); err != nil {
			return nil, fmt.Errorf("%w: %v", ErrFenced, err) //nolint:errorlint // The cause must not match.
		}
	}
}

// errUnresolvedAttempt means that a full store has refused a batch of which an earlier attempt can still commit. Only an accepted attempt
// settles that. The end of the incarnation would too, but at the cost of all its buffers, whenever etcd restarts for a larger quota.
var errUnresolvedAttempt = errors.New("the full store has not answered an earlier attempt")

func (l *lane) tryResolveOutcome(ctx context.Context, request *txnEncoder, sequenceValue []byte, hasUnansweredAttempt bool) (map[int]bool, error) {
	var response txnResponse
	err := l.client.retry(ctx, func(ctx context.Context, timeout time.Duration) (err error) {
		response, err = l.client.attemptTransaction(ctx, request, timeout)
		hasUnansweredAttempt = hasUnansweredAttempt || (err != nil && !isPermanent(err))
		return err
	})
	l.formerHolders = l.client.holder.getFormerHolders(&response)
	switch l.leaseDuration = 0; {
	case err == nil && response.succeeded:
		l.sequenceRevision, l.leaseDuration = response.revision, response.leaseDuration
		l.batch.setReaders(response.readers)
		return response.failed, nil
	case err == nil:
		err = ErrFenced // Unless an earlier attempt has committed, the alive key is gone.
	case hasUnansweredAttempt && errors.Is(err, ErrStoreFull):
		err = errUnresolvedAttempt // Unless that attempt has committed.
	case ctx.Err() != nil || hasUnansweredAttempt || errors.Is(err, ErrStoreRolledBack):
		// The outcome cannot be resolved. Ending the incarnation keeps its space and locks until
		// its alive key is gone, after which no attempt can commit.
		return nil, fmt.Errorf("%w: %v", ErrFenced, err) //nolint:errorlint // The cause must not match.
	}
	// etcd applies the transaction that exceeds its quota and still reports an error. A read tells whether
	// an attempt has committed.
	snapshot, readErr := l.client.ReadAlone(ctx, l.outcomeQuery)
	if readErr != nil {
		return nil, fmt.Errorf("%w: %s", ErrFenced, readErr.Error())
	}
	return l.recoverOutcome(snapshot.Results[0], sequenceValue, err)
}

// recoverOutcome interprets the sequence key and its markers. It returns notCommitted if no
// attempt of the batch committed.
func (l *lane) recoverOutcome(stored Result, sequenceValue []byte, notCommitted error) (map[int]bool, error) {
	sequence := stored.GetFirst()
	if sequence.Key != l.sequenceKey || !bytes.HasPrefix(sequence.Value, sequenceValue) {
		return nil, notCommitted
	}
	l.sequenceRevision = sequence.ModRevision
	if hook.IsSet(hook.SkipOutcomeResolution) {
		return nil, ErrConflict
	}
	conflicts := map[int]bool{}
	for _, marker := range stored.Pairs[1:] {
		conflicts[int(marker.Key[len(l.sequenceKey)])] = bytes.Equal(marker.Value, sequenceValue)
	}
	return conflicts, nil
}
