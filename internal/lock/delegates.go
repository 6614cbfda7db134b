package lock

import (
	"slices"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// minExpectedDelegates in each of two spans makes it unlikely that one of them is empty, which costs a second commit.
const minExpectedDelegates = 3

// TryRequireDelegates adds the conditions under which a round right after operation would be delegated and notify no subscriber. It
// does so only if they are likely to hold, judging by the result known of a recent round.
//
// A condition cannot count keys, so it requires a meta.ClassUnsavedAppend key in each of MinDelegateCount spans of other incarnations.
func (m *Manager) TryRequireDelegates(operation *kv.Operation, inode uint64, known Subscribers) bool {
	if !known.IsDelegated || len(known.Readers) > 0 || known.HasIgnoredDelegate || len(m.incarnation.ListSilentMembers()) > 0 {
		return false
	}
	first, second := splitIncarnations(known.Appenders, m.incarnation.ID)
	if min(len(first), len(second))*known.DelegateCount < minExpectedDelegates*len(known.Appenders) {
		return false
	}
	for _, ids := range [MinDelegateCount][]uint64{first, second} {
		operation.RequireNotEmpty(kv.Span{Start: meta.ClassUnsavedAppend.Key(inode, ids[0]), End: meta.ClassUnsavedAppend.Key(inode, ids[len(ids)-1]+1)})
	}
	operation.RequireValues(kv.Prefix(meta.ClassSubscription.Key(inode)), []byte(meta.AppendOnlySubscription))
	meta.RequireConfirmedEpoch(operation)
	return true
}

// splitIncarnations returns two disjoint runs of the ascending ids, neither of which encloses ownID. The shorter is as long as possible.
func splitIncarnations(ids []uint64, ownID uint64) (first, second []uint64) {
	index, _ := slices.BinarySearch(ids, ownID)
	shorter, longer := ids[:index], ids[index:]
	if len(shorter) > len(longer) {
		shorter, longer = longer, shorter
	}
	if half := len(longer) / 2; half > len(shorter) {
		return longer[:half], longer[half:]
	}
	return shorter, longer
}
