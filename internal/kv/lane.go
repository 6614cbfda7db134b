package kv

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/metrics"
)

// lane commits one batch at a time, exactly once.
//
// A batch requires the sequence key's revision and overwrites it, so of all attempts at most one
// commits, however late it arrives. An operation whose conditions fail writes the batch's sequence
// number to a marker key. An attempt that finds the sequence key changed reads it and the markers
// instead, and so recovers the outcome of every operation from an attempt whose reply was lost.
type lane struct {
	client      *Client
	aliveKey    string
	sequenceKey string
	onFenced    func()

	sequence         uint64
	sequenceRevision int64
}

func (l *lane) getMarkerKey(index int) string { return l.sequenceKey + string([]byte{byte(index)}) }

// commit completes every submission of the batch.
func (l *lane) commit(ctx context.Context, b *batch) {
	l.sequence++
	sequenceValue := binary.AppendUvarint(nil, l.sequence)
	request := l.encodeBatch(b, sequenceValue)
	hook.Pause(hook.BeforeCommit)
	conflicts, err := l.settle(ctx, request, sequenceValue)
	if errors.Is(err, ErrFenced) {
		l.onFenced()
	} else if err != nil {
		slog.Error("the key store rejected a transaction", "error", err)
	}
	for index, s := range b.submissions {
		switch {
		case err != nil:
			s.complete(0, err)
		case conflicts[index]:
			metrics.StoreConflicts.Inc()
			s.complete(0, ErrConflict)
		default:
			s.complete(l.sequenceRevision, nil)
		}
	}
}

func (l *lane) encodeBatch(b *batch, sequenceValue []byte) *pb.TxnRequest {
	keys := l.client.keys
	var guard Operation
	guard.RequireRevision(l.sequenceKey, l.sequenceRevision)
	if !hook.IsSet(hook.SkipIncarnationGuard) {
		guard.RequirePresent(l.aliveKey)
	}
	request := keys.encodeOperation(&guard)
	request.Success = make([]*pb.RequestOp, 0, len(b.submissions)+len(b.touches)+1)
	for index, s := range b.submissions {
		nested := keys.encodeOperation(s.operation)
		if len(nested.Compare) > 0 {
			nested.Failure = []*pb.RequestOp{keys.encodeWrite(write{span: Key(l.getMarkerKey(index)), value: sequenceValue})}
		}
		request.Success = append(request.Success, nestTransaction(nested))
	}
	for _, touch := range b.touches {
		update := Operation{writes: []write{touch}}
		update.RequirePresent(touch.span.Start)
		request.Success = append(request.Success, nestTransaction(keys.encodeOperation(&update)))
	}
	request.Success = append(request.Success, keys.encodeWrite(write{span: Key(l.sequenceKey), value: sequenceValue}))
	request.Failure = []*pb.RequestOp{keys.encodeQuery(List(l.sequenceKey))}
	return request
}

// settle sends request until its outcome is known, and returns the indexes of failed operations.
func (l *lane) settle(ctx context.Context, request *pb.TxnRequest, sequenceValue []byte) (map[int]bool, error) {
	var response *pb.TxnResponse
	hasUnansweredAttempt := false
	err := l.client.retry(ctx, func(ctx context.Context) (err error) {
		response, err = l.client.attemptTransaction(ctx, request)
		hasUnansweredAttempt = hasUnansweredAttempt || (err != nil && !isPermanent(err))
		return err
	})
	switch {
	case err == nil && response.GetSucceeded():
		l.sequenceRevision = response.GetHeader().GetRevision()
		return findConflicts(response), nil
	case err == nil:
		return l.recoverOutcome(l.client.keys.decodeResult(response.GetResponses()[0].GetResponseRange()), sequenceValue, ErrFenced)
	case ctx.Err() != nil || hasUnansweredAttempt || errors.Is(err, ErrStoreRolledBack):
		// The outcome cannot be settled. Ending the incarnation keeps its space and locks until
		// its alive key is gone, after which no attempt can commit.
		return nil, fmt.Errorf("%w: %s", ErrFenced, err.Error())
	}
	// etcd applies the transaction that exceeds its quota and still reports an error. No attempt is
	// outstanding here, so a read settles the outcome.
	snapshot, readErr := l.client.ReadAlone(ctx, List(l.sequenceKey))
	if readErr != nil {
		return nil, fmt.Errorf("%w: %s", ErrFenced, readErr.Error())
	}
	return l.recoverOutcome(snapshot.Results[0], sequenceValue, err)
}

func findConflicts(response *pb.TxnResponse) (conflicts map[int]bool) {
	for index, answer := range response.GetResponses() {
		if nested := answer.GetResponseTxn(); nested != nil && !nested.GetSucceeded() {
			if conflicts == nil {
				conflicts = map[int]bool{}
			}
			conflicts[index] = true
		}
	}
	return conflicts
}

// recoverOutcome interprets the sequence key and its markers. It returns notCommitted if no
// attempt of the batch committed.
func (l *lane) recoverOutcome(stored Result, sequenceValue []byte, notCommitted error) (map[int]bool, error) {
	sequence := stored.GetFirst()
	if sequence.Key != l.sequenceKey || !bytes.Equal(sequence.Value, sequenceValue) {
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
