package followerread

import (
	"slices"
	"time"

	"github.com/leasefs/leasefs/internal/store/readlease"
)

// ReportFormerHolders accompanies BlockCommand. Each acknowledgement repeats groups until the command is applied.
func (follower *Follower) ReportFormerHolders(id CommandID, groups readlease.Groups) {
	if groups != 0 {
		follower.reports = append(follower.reports, Hold{CommandID: id, FormerHolders: groups})
	}
}

// noteExpiredLeases precedes the renewal or removal of a session. Without a lease, a follower reports nothing in time.
func (leader *Leader) noteExpiredLeases(now time.Duration) {
	for _, current := range leader.sessions {
		if current.expiresAt > 0 && current.expiresAt <= now {
			leader.reportsCompleteAt = max(leader.reportsCompleteAt, current.expiresAt+readlease.HistoryDuration)
		}
	}
}

// TakeReports precedes the apply of the entries up to lastIndex, and returns the followers' reports on their commands.
// isComplete is false if a follower that may have granted a read lease within readlease.HistoryDuration has lost its lease.
func (leader *Leader) TakeReports(now time.Duration, lastIndex uint64) (reports []Hold, isComplete bool) {
	leader.noteExpiredLeases(now)
	leader.reports = slices.DeleteFunc(leader.reports, func(report Hold) bool {
		if report.Index <= lastIndex {
			reports = append(reports, report)
		}
		return report.Index <= lastIndex
	})
	return reports, now >= leader.reportsCompleteAt
}
