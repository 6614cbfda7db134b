package quota

import (
	"context"
	"time"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

const (
	// MergeInterval is the time between calls of Merger.Merge.
	MergeInterval = 250 * time.Millisecond

	// These keep a merge step within kv.MaxWidth.
	accountsPerStep = 48
	spansPerStep    = 48

	countStepsPerMerge = 8
)

// Merger maintains the counters. Each of its transactions requires and rewrites the count state, so one that overlaps
// another Merger's fails with kv.ErrConflict. It is not safe for concurrent use.
type Merger struct {
	Client *kv.Client
	Commit func(*kv.Operation) (revision int64, err error)
	// NewLogKey returns a key of the class that has never been written.
	NewLogKey func(meta.Class) string

	state countState
	// countWindow is the width of the range of inode numbers that the next count step reads, or 0 for all.
	countWindow uint64
}

// Merge adds the usage logs to the counters, and completes the count if there are inodes that they omit.
func (m *Merger) Merge(ctx context.Context) error {
	for {
		if err := m.mergeLogs(ctx); err != nil || m.state.cursor >= meta.CountComplete {
			return err
		}
		for step := 0; step < countStepsPerMerge && m.state.cursor < meta.CountComplete; step++ {
			if err := m.countNextInodes(ctx); err != nil {
				return err
			}
		}
	}
}

// PlanRecount makes the next Merger count all inodes again. It requires that the volume has no members.
func PlanRecount(operation *kv.Operation) { operation.Delete(meta.ClassUsageState.Key()) }

func (m *Merger) commitWithState(operation *kv.Operation) (err error) {
	operation.RequireRevision(meta.ClassUsageState.Key(), m.state.revision)
	operation.Put(meta.ClassUsageState.Key(), meta.EncodeNumber(m.state.cursor))
	m.state.revision, err = m.Commit(operation)
	return err
}

// mergeStep is one transaction that removes changes from the logs and adds them to the counters.
type mergeStep struct {
	operation kv.Operation
	keys      meta.LogSpans
	deltas    sums[meta.Account]
}

func (m *Merger) mergeLogs(ctx context.Context) error {
	snapshot, err := m.Client.ReadAlone(ctx, kv.Get(meta.ClassUsageState.Key()), kv.List(meta.ClassUsageLog.Key()))
	if err != nil {
		return err
	}
	if m.state = decodeCountState(snapshot.Results[0]); m.state.revision == 0 {
		var operation kv.Operation
		operation.DeleteSpan(meta.ClassAccountUsage.GetSpan())
		return m.commitWithState(&operation)
	}
	var step mergeStep
	for _, pair := range snapshot.Results[1].Pairs {
		if err := m.addRecord(ctx, &step, pair); err != nil {
			return err
		}
	}
	if step.keys.CountSpans() == 0 {
		return nil
	}
	return m.commitStep(ctx, &step)
}

// addRecord commits step whenever it is full.
func (m *Merger) addRecord(ctx context.Context, step *mergeStep, pair kv.Pair) error {
	changes, _ := meta.DecodeUsageLog(pair)
	if len(changes) == 0 {
		return nil
	}
	for index, change := range changes {
		if len(step.deltas.keys) >= accountsPerStep {
			step.operation.Put(pair.Key, meta.EncodeUsageLog(changes[index:]))
			if err := m.commitStep(ctx, step); err != nil {
				return err
			}
		}
		if change.Inode < m.state.cursor { // Otherwise the count will read the result of the change.
			for _, account := range change.Owner.ListAccounts() {
				step.deltas.add(account, change.Delta)
			}
		}
	}
	if step.keys.Add(pair.Key); step.keys.CountSpans() >= spansPerStep {
		return m.commitStep(ctx, step)
	}
	return nil
}

// commitStep leaves step empty.
func (m *Merger) commitStep(ctx context.Context, step *mergeStep) error {
	defer func() { *step = mergeStep{} }()
	counters, err := readMergedCounters(ctx, m.Client, step.deltas.keys)
	if err != nil {
		return err
	}
	for _, account := range step.deltas.keys {
		step.operation.Put(account.GetKey(meta.ClassAccountUsage), counters[account].Add(step.deltas.byKey[account]).Encode())
	}
	step.keys.PlanDeletion(&step.operation)
	return m.commitWithState(&step.operation)
}

// sums adds up usage by key. keys is in the order of first use, which keeps transactions deterministic.
type sums[Key comparable] struct {
	keys  []Key
	byKey map[Key]meta.AccountUsage
}

func (s *sums[Key]) add(key Key, delta meta.AccountUsage) {
	if s.byKey == nil {
		s.byKey = map[Key]meta.AccountUsage{}
	}
	sum, exists := s.byKey[key]
	if s.byKey[key] = sum.Add(delta); !exists {
		s.keys = append(s.keys, key)
	}
}
