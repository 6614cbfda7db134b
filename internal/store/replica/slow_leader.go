package replica

import (
	"log/slog"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/store/catchup"
	"github.com/leasefs/leasefs/internal/store/slowness"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// maxReportAge is the age up to which a follower's report counts.
	maxReportAge = 500 * time.Millisecond
	// A follower whose log write has lasted maxSuccessorWriteTicks is no successor. Its window has that write only once it has ended.
	maxSuccessorWriteTicks = 10
	// stealRatioScale converts a steal ratio to the integer in a message.
	stealRatioScale = 1000
)

// successionState decides whether a slow leader hands over, and to whom. Fields that Raft does not use carry the measurements. In a
// heartbeat, LogTerm has the leader's applied index. In the response, Index, Commit, LogTerm and Reject have a slowness.Report.
// A replica of 0.6 sends no report, so it is a successor only for a planned stop.
type successionState struct {
	meter    slowness.Meter
	selector slowness.Selector
	lag      catchup.LagMeter
	// windowTerm is the term at the start of the window.
	windowTerm uint64
	// reports has the last one of each follower.
	reports map[uint64]slowness.Report
	// chosenSuccessor is the result of the demotion in chosenTerm.
	chosenSuccessor, chosenTerm uint64
}

// runDelayMeter samples the wake-up delay, and ends the windows and the pacer's intervals. It sleeps in the kernel, because the runtime's timers are up to
// a millisecond late in an idle process, and punctual in a busy one.
func (replica *Replica) runDelayMeter() error {
	windowStart := wait.GetMonotonicTime()
	for intervalStart := windowStart; replica.ctx.Err() == nil; {
		deadline := wait.GetMonotonicTime() + tickInterval
		_ = unix.Nanosleep(new(unix.NsecToTimespec(tickInterval.Nanoseconds())), nil) // An interrupted sleep gives no sample.
		now := wait.GetMonotonicTime()
		endsWindow := now-windowStart >= slowness.WindowLength
		var times slowness.CPUTimes
		if endsWindow {
			times, _ = slowness.ReadCPUTimes() // Without them the steal ratio is 0.
		}
		replica.mutex.Lock()
		if now >= deadline {
			replica.meter.WakeUps.AddSample(now - deadline)
		}
		if replica.isLeader() {
			replica.lag.NoteProgress(replica.applied.Index, replica.applied.Index, wait.GetBootTime())
		}
		if now-intervalStart >= catchup.PacingInterval {
			replica.endPacingInterval(now - intervalStart)
			intervalStart = now
		}
		if endsWindow {
			replica.meter.CPUTimes = times
			replica.endWindow(now - windowStart)
			windowStart = now
		}
		replica.mutex.Unlock()
	}
	return nil
}

// endWindow requires mutex. The window in which a replica is elected has the election's delays, and does not count.
func (replica *Replica) endWindow(windowLength time.Duration) {
	hasLed := replica.isLeader() && replica.windowTerm == replica.hardState.Term
	if window := replica.meter.EndWindow(windowLength, hasLed); hasLed {
		replica.selector.NoteLeaderWindow(window, replica.collectReports())
	} else {
		replica.selector.NoteFollowerWindow(window)
	}
	replica.windowTerm = replica.hardState.Term
	localDelaySeconds.Set(replica.selector.GetWindow().LocalDelay.Seconds())
	commitLatencySeconds.Set(replica.selector.GetWindow().Latency.Seconds())
}

// attachReport completes the response to a heartbeat. It requires mutex.
func (replica *Replica) attachReport(response *raftpb.Message) {
	now := wait.GetBootTime()
	if replica.lag.IsCaughtUp() && replica.lag.IsWarm(now) && replica.recovery == "" && replica.logWriteTicks < maxSuccessorWriteTicks {
		report := replica.selector.BuildReport(now)
		response.Index, response.LogTerm, response.Reject = new(uint64(report.LocalDelay)), new(uint64(report.RecordedLatency)), &report.IsRecent
		response.Commit = new(uint64(report.StealRatio * stealRatioScale))
	}
}

// recordReport requires mutex.
func (replica *Replica) recordReport(response *raftpb.Message) {
	if replica.reports == nil {
		replica.reports = map[uint64]slowness.Report{}
	}
	replica.reports[response.GetFrom()] = slowness.Report{
		LocalDelay: time.Duration(response.GetIndex()), RecordedLatency: time.Duration(response.GetLogTerm()), IsRecent: response.GetReject(),
		StealRatio: float64(response.GetCommit()) / stealRatioScale,
	}
}

// collectReports returns the current reports of the other voters that may lead. It requires mutex.
func (replica *Replica) collectReports() map[uint64]slowness.Report {
	reports := map[uint64]slowness.Report{}
	for _, member := range replica.members {
		report := replica.reports[member.ID]
		if report.LocalDelay != 0 && !member.IsLearner && member.ID != replica.id && replica.hasAnsweredWithin(member.ID, maxReportAge) {
			reports[member.ID] = report
		}
	}
	return reports
}

// isPreferredSuccessor reports whether member id is the result of this term's demotion, or else whether no other voter is
// clearly better. It requires mutex.
func (replica *Replica) isPreferredSuccessor(id uint64) bool {
	reports := replica.collectReports()
	if _, isAvailable := reports[replica.chosenSuccessor]; isAvailable && replica.chosenTerm == replica.hardState.Term {
		return id == replica.chosenSuccessor
	}
	own, hasReport := reports[id]
	for _, other := range reports {
		if !hasReport || slowness.IsClearlyWorse(replica.selector.EstimateLatency(own), replica.selector.EstimateLatency(other)) {
			return false
		}
	}
	return true
}

// TryDemote reports whether this replica leads, and a follower would commit clearly faster. The caller must then transfer the role.
func (replica *Replica) TryDemote() (isDemoted bool) {
	replica.mutex.Lock()
	defer replica.mutex.Unlock()
	if replica.drainingTerm == replica.hardState.Term || replica.windowTerm != replica.hardState.Term {
		return false
	}
	reports := replica.collectReports()
	successor := replica.selector.TryDemote(reports, wait.GetBootTime(), replica.getSnapshotAge())
	if successor == 0 {
		return false
	}
	replica.chosenSuccessor, replica.chosenTerm = successor, replica.hardState.Term
	window := replica.selector.GetWindow()
	slog.Warn("this leader commits slowly, and hands over to a faster replica", "latency", window.Latency, "local_delay", window.LocalDelay, "steal_ratio", window.StealRatio,
		"successor", replica.hellos[successor].Name, "expected_latency", replica.selector.EstimateLatency(reports[successor]))
	return true
}

// IsCaughtUp reports whether this replica leads, or applies its leader's entries within catchup.MaxLag.
func (replica *Replica) IsCaughtUp() bool {
	replica.mutex.Lock()
	defer replica.mutex.Unlock()
	return replica.lag.IsCaughtUp()
}
