package kv

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
)

const (
	// spillThreshold is the number of committed bytes from which the next batch spills. Each batch repeats them.
	spillThreshold = 160
	// maxSpillWrites bounds the writes of Committer.PlanSpill.
	maxSpillWrites = 3
	// committedIndex replaces the operation index in the section with the entries of earlier batches.
	committedIndex = 0xff
)

// inlineLog stores small log entries in the value of a lane's sequence key, which each batch writes anyway.
//
// After the sequence number the value has sections of an index byte, a length and entries. The section of an
// operation is in effect unless that operation's marker key has the same sequence number. A spill moves the
// committed entries to ordinary keys, in the transaction that removes them from the value.
type inlineLog struct {
	// minRevision is 0, or a lower bound of the revisions of the entries that are stored or in flight.
	minRevision atomic.Int64
	// spillRequests wait for the lane's next batch. Committer.mutex guards them.
	spillRequests []chan<- error

	// The goroutine that serves the lane owns the other fields.
	committed, value []byte
	isSpilling       bool
	combine          func(log, entries []byte) []byte
}

// AppendInlineLog adds entries that are stored if the operation commits, without a key write. Only a Committer
// stores them. The concatenation of the entries of several operations must decode.
func (o *Operation) AppendInlineLog(entries []byte) { o.inlineLog = append(o.inlineLog, entries...) }

// SetInlineLogCombiner must precede the first operation. combine appends committed entries to log, and may shorten
// the result to equivalent entries.
func (c *Committer) SetInlineLogCombiner(combine func(log, entries []byte) []byte) {
	for _, l := range c.lanes {
		l.inlineLog.combine = combine
	}
}

// encodeSequenceValue returns the value of the sequence key after the lane's batch.
func (l *lane) encodeSequenceValue(sequenceNumber []byte) []byte {
	log := &l.inlineLog
	log.isSpilling = log.isSpilling || len(log.committed) >= spillThreshold
	if log.value = append(log.value[:0], sequenceNumber...); !log.isSpilling {
		log.appendSection(committedIndex, log.committed)
	}
	for index, s := range l.batch.submissions {
		log.appendSection(byte(index), s.operation.inlineLog)
	}
	if len(log.value) > len(sequenceNumber) && log.minRevision.Load() == 0 {
		log.minRevision.Store(l.client.GetRevision() + 1)
	}
	return log.value
}

func (log *inlineLog) appendSection(index byte, entries []byte) {
	if len(entries) > 0 {
		log.value = append(binary.AppendUvarint(append(log.value, index), uint64(len(entries))), entries...)
	}
}

// appendSpill appends the writes of a spill to the success branch of the lane's request.
func (l *lane) appendSpill(planSpill func(*Operation, []byte)) {
	if log := &l.inlineLog; log.isSpilling && len(log.committed) > 0 {
		var spill Operation
		planSpill(&spill, log.committed)
		l.encoder.appendOperation(&spill)
	}
}

// recordOutcome follows each batch of the lane, before the completion of its submissions.
func (l *lane) recordOutcome(conflicts map[int]bool, err error) {
	log, hasSpilled := &l.inlineLog, l.inlineLog.isSpilling
	if log.isSpilling = false; err != nil {
		return
	}
	if hasSpilled || len(log.committed) == 0 {
		log.committed = log.committed[:0]
		log.minRevision.Store(l.sequenceRevision)
	}
	for index, s := range l.batch.submissions {
		switch {
		case conflicts[index]:
		case log.combine != nil:
			log.committed = log.combine(log.committed, s.operation.inlineLog)
		default:
			log.committed = append(log.committed, s.operation.inlineLog...)
		}
	}
	if len(log.committed) == 0 {
		log.minRevision.Store(0)
	}
}

// takeSpillRequests moves the spill requests into the lane's batch, which is empty. It requires Committer.mutex.
func (l *lane) takeSpillRequests() {
	if requests := l.inlineLog.spillRequests; len(requests) > 0 {
		l.inlineLog.spillRequests, l.inlineLog.isSpilling = nil, true
		l.batch.tryAdd(submission{operation: &Operation{}, callback: func(_ int64, err error) {
			for _, request := range requests {
				request <- err
			}
		}})
	}
}

// SpillInlineLogs returns once all entries that committed at or before revision are spilled. revision is one that the
// store has reached.
func (c *Committer) SpillInlineLogs(revision int64) error {
	outcomes := make(chan error, laneCount)
	requestCount, err := c.requestSpills(revision, outcomes)
	for range requestCount {
		err = errors.Join(err, <-outcomes)
	}
	return err
}

func (c *Committer) requestSpills(revision int64, request chan<- error) (requestCount int, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stopped {
		return 0, ErrFenced
	}
	for _, l := range c.lanes {
		if minRevision := l.inlineLog.minRevision.Load(); minRevision == 0 || minRevision > revision {
			continue
		}
		requestCount++
		l.inlineLog.spillRequests = append(l.inlineLog.spillRequests, request)
		if index := slices.Index(c.idleLanes, l); index >= 0 {
			c.idleLanes = slices.Delete(c.idleLanes, index, index+1)
			c.running.Add(1)
			c.startBatch(l)
		}
	}
	return requestCount, nil
}

// SplitLanes groups the sequence keys and markers of one atomic read by lane. Each group starts with the sequence key.
func SplitLanes(pairs []Pair) (lanes [][]Pair) {
	for len(pairs) > 0 {
		count := 1
		for count < len(pairs) && strings.HasPrefix(pairs[count].Key, pairs[0].Key) {
			count++
		}
		lanes, pairs = append(lanes, pairs[:count]), pairs[count:]
	}
	return lanes
}

// DecodeInlineLog returns the entries that are in effect in a group from SplitLanes.
func DecodeInlineLog(lane []Pair) (entries []byte, err error) {
	sequence := lane[0]
	errTruncated := fmt.Errorf("the value of sequence key %q is truncated", sequence.Key)
	_, numberLength := binary.Uvarint(sequence.Value)
	if numberLength <= 0 {
		return nil, errTruncated
	}
	var hasFailed [256]bool
	for _, marker := range lane[1:] {
		hasFailed[marker.Key[len(sequence.Key)]] = bytes.Equal(marker.Value, sequence.Value[:numberLength])
	}
	for remaining := sequence.Value[numberLength:]; len(remaining) > 0; {
		length, lengthBytes := binary.Uvarint(remaining[1:])
		if lengthBytes <= 0 || length > uint64(len(remaining)-1-lengthBytes) {
			return nil, errTruncated
		}
		section := remaining[1+lengthBytes:]
		if !hasFailed[remaining[0]] {
			entries = append(entries, section[:length]...)
		}
		remaining = section[length:]
	}
	return entries, nil
}
