package quota

import (
	"context"
	"slices"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// loggedChange is an unmerged change. It committed at revision or earlier.
type loggedChange struct {
	meta.UsageChange
	revision int64
}

// countState is the decoded key of meta.ClassUsageState.
type countState struct {
	cursor   uint64
	revision int64
}

func decodeCountState(result kv.Result) countState {
	pair := result.GetFirst()
	cursor, err := meta.DecodeNumber(pair.Value)
	if err != nil {
		cursor = meta.CountComplete // Members may omit inode numbers, so a count cannot start again.
	}
	return countState{cursor, pair.ModRevision}
}

// logSnapshot is all unmerged changes, and the results of further queries at the same revision.
type logSnapshot struct {
	state    countState
	changes  []loggedChange
	results  []kv.Result
	revision int64
}

func readLogs(ctx context.Context, client *kv.Client, queries ...kv.Query) (logSnapshot, error) {
	logQueries := []kv.Query{kv.Get(meta.ClassUsageState.Key()), kv.List(meta.ClassUsageLog.Key()), kv.List(meta.ClassSequence.Key())}
	snapshot, err := client.ReadAlone(ctx, append(logQueries, queries...)...)
	if err != nil {
		return logSnapshot{}, err
	}
	logs := logSnapshot{state: decodeCountState(snapshot.Results[0]), results: snapshot.Results[len(logQueries):], revision: snapshot.Revision}
	addChanges := func(changes []meta.UsageChange, revision int64) {
		for _, change := range changes {
			logs.changes = append(logs.changes, loggedChange{change, revision})
		}
	}
	for _, pair := range snapshot.Results[1].Pairs {
		changes, _ := meta.DecodeUsageLog(pair)
		addChanges(changes, pair.ModRevision)
	}
	for _, lane := range kv.SplitLanes(snapshot.Results[2].Pairs) {
		log, _ := meta.DecodeInlineLogs(lane)
		addChanges(log.UsageChanges, lane[0].ModRevision)
	}
	return logs, nil
}

// Counter is the usage of one account.
type Counter struct {
	meta.AccountUsage
	// Revision is an upper bound of the revision of its last change.
	Revision int64
}

func decodeCounters(results ...kv.Result) map[meta.Account]Counter {
	counters := map[meta.Account]Counter{}
	for _, result := range results {
		for _, pair := range result.Pairs {
			if account, usage, err := meta.DecodeAccountUsage(pair); err == nil {
				counters[account] = Counter{usage, pair.ModRevision}
			}
		}
	}
	return counters
}

// sumCounters adds the changes to the counters in results. Only accounts that their queries cover are exact.
func (l logSnapshot) sumCounters(results ...kv.Result) map[meta.Account]Counter {
	if l.state.revision == 0 {
		return map[meta.Account]Counter{} // Any counters are from before PlanRecount.
	}
	counters := decodeCounters(results...)
	for _, change := range l.changes {
		if change.Inode >= l.state.cursor {
			continue
		}
		for _, account := range change.Owner.ListAccounts() {
			counter := counters[account]
			counters[account] = Counter{counter.Add(change.Delta), max(counter.Revision, change.revision)}
		}
	}
	return counters
}

// Usage is the usage of all accounts at one revision.
type Usage struct {
	Counters map[meta.Account]Counter
	// IsComplete is false while the counters omit some inodes that are older than they.
	IsComplete bool
}

// ReadUsage returns the current Usage, including unmerged changes.
func ReadUsage(ctx context.Context, client *kv.Client) (Usage, error) {
	logs, err := readLogs(ctx, client, kv.List(meta.ClassAccountUsage.Key()))
	if err != nil {
		return Usage{}, err
	}
	return Usage{logs.sumCounters(logs.results...), logs.state.cursor >= meta.CountComplete}, nil
}

// ReadVolumeCounters returns the usage of the whole volume as of the last merge.
func ReadVolumeCounters(ctx context.Context, client *kv.Client) (meta.AccountUsage, error) {
	counters, err := readMergedCounters(ctx, client, []meta.Account{{}})
	return counters[meta.Account{}].AccountUsage, err
}

// readMergedCounters returns the counters of accounts without the unmerged changes.
func readMergedCounters(ctx context.Context, client *kv.Client, accounts []meta.Account) (map[meta.Account]Counter, error) {
	var results []kv.Result
	for batch := range slices.Chunk(accounts, kv.MaxWidth) {
		queries := make([]kv.Query, len(batch))
		for index, account := range batch {
			queries[index] = getCounterQuery(account)
		}
		snapshot, err := client.Read(ctx, queries...)
		if err != nil {
			return nil, err
		}
		results = append(results, snapshot.Results...)
	}
	return decodeCounters(results...), nil
}

func getCounterQuery(account meta.Account) kv.Query {
	return kv.Get(account.GetKey(meta.ClassAccountUsage))
}
