package slowness

import "time"

const (
	// A latency is clearly worse than another if it exceeds marginFactor times that, plus marginTime.
	marginFactor, marginTime = 1.25, time.Millisecond
	// Each window adds the share of the leader's latency that is beyond the margin to a follower's score, from minScoreStep to 1.
	// A score above baseScoreLimit takes three windows at a tenfold latency, and seven at 12 ms against 6. One pause spans at most two.
	minScoreStep, baseScoreLimit = -0.5, 2
	// The limit grows by scoreLimitFactor with each demotion of this replica within recordLifetime of the last, up to maxScoreLimit.
	scoreLimitFactor, maxScoreLimit = 4, 128
	// For recordLifetime after its demotion, a replica is expected to lead no faster than it did. So if the role itself causes the local
	// delay, the leadership visits each replica at most once, and stays with one that is not clearly worse than the others were.
	recordLifetime = 10 * time.Minute
	// For trialPeriod it is also expected to lead no slower, so that the role returns from a successor that turns out clearly worse.
	trialPeriod = 30 * time.Second
	// The records are ignored while the leader's latency is degradationFactor times the lowest of its first baselineWindowCount windows.
	// That is a new fault. If an earlier one has not ended, the local delay of its replica shows it.
	degradationFactor, baselineWindowCount = 3, 5
)

// Report is what a follower tells the leader. The zero value is that of a replica that must not lead.
type Report struct {
	LocalDelay time.Duration
	StealRatio float64
	// RecordedLatency is the Window.Latency that caused its last demotion, or 0.
	RecordedLatency time.Duration
	// IsRecent means that this demotion was within trialPeriod.
	IsRecent bool
}

// evidence accumulates the windows since a follower's score was last 0.
type evidence struct {
	score       float64
	latencySum  time.Duration
	windowCount int
}

// Selector is one replica's part in the choice of the leader. The zero value is ready.
type Selector struct {
	window Window
	// evidence is by member ID, and is empty on a follower.
	evidence          map[uint64]evidence
	leaderWindowCount int
	baselineLatency   time.Duration

	demotedAt, recordedLatency time.Duration
	// scoreLimit applies until recordLifetime after demotedAt.
	scoreLimit float64
}

// IsClearlyWorse reports whether latency exceeds other by more than the margin.
func IsClearlyWorse(latency, other time.Duration) bool { return computeScoreStep(latency, other) > 0 }

func computeScoreStep(latency, other time.Duration) float64 {
	return max(1-(marginFactor*float64(other)+float64(marginTime))/float64(max(latency, 1)), minScoreStep)
}

// GetWindow returns the last window.
func (s *Selector) GetWindow() Window { return s.window }

// NoteFollowerWindow ends a window on a follower.
func (s *Selector) NoteFollowerWindow(window Window) {
	s.window, s.evidence, s.leaderWindowCount = window, nil, 0
}

// NoteLeaderWindow ends a window on the leader. reports has those of the other voters.
func (s *Selector) NoteLeaderWindow(window Window, reports map[uint64]Report) {
	previous := s.evidence
	s.window, s.evidence = window, map[uint64]evidence{}
	if s.leaderWindowCount++; s.leaderWindowCount == 1 || s.leaderWindowCount <= baselineWindowCount && window.Latency < s.baselineLatency {
		s.baselineLatency = window.Latency
	}
	for id, report := range reports {
		total := previous[id]
		if total.score += computeScoreStep(window.Latency, s.EstimateLatency(report)); report.LocalDelay != 0 && total.score > 0 {
			s.evidence[id] = evidence{min(total.score, maxScoreLimit+1), total.latencySum + window.Latency, total.windowCount + 1}
		}
	}
}

// EstimateLatency returns the Window.Latency that the sender of report would have had in place of this leader. Whatever the local delay
// does not explain, such as a queue of requests, would slow that replica too, except for the share of steal time. That lengthens both the
// work for a request and the queue before it, so it counts twice.
func (s *Selector) EstimateLatency(report Report) time.Duration {
	if s.window.Latency > degradationFactor*s.baselineLatency {
		report.RecordedLatency = 0
	} else if report.IsRecent {
		return max(report.LocalDelay, report.RecordedLatency)
	}
	stealFactor := (1 + report.StealRatio) / (1 + s.window.StealRatio)
	remainder := time.Duration(float64(s.window.Latency-s.window.LocalDelay) * stealFactor * stealFactor)
	return max(max(remainder, s.window.NetworkFloor)+report.LocalDelay, report.RecordedLatency)
}

// BuildReport returns the zero value before the first window.
func (s *Selector) BuildReport(now time.Duration) Report {
	report := Report{LocalDelay: s.window.LocalDelay, StealRatio: s.window.StealRatio}
	if s.wasDemotedWithin(recordLifetime, now) {
		report.RecordedLatency, report.IsRecent = s.recordedLatency, s.wasDemotedWithin(trialPeriod, now)
	}
	return report
}

func (s *Selector) wasDemotedWithin(interval, now time.Duration) bool {
	return s.demotedAt != 0 && now-s.demotedAt < interval
}

// TryDemote returns the sender of reports that should lead in place of this replica, or 0. Otherwise the caller must transfer the role.
// lostWork is the age of a snapshot transfer that the successor would have to repeat. Half of it adds to the score limit.
func (s *Selector) TryDemote(reports map[uint64]Report, now, lostWork time.Duration) (successor uint64) {
	if !s.wasDemotedWithin(recordLifetime, now) {
		s.scoreLimit = baseScoreLimit
	}
	var lowestLatency time.Duration
	for id, report := range reports {
		isFaster := report.LocalDelay != 0 && s.evidence[id].score > s.scoreLimit+lostWork.Seconds()/2 && IsClearlyWorse(s.window.Latency, s.EstimateLatency(report))
		// An ignored record still decides between two followers.
		if latency := max(s.EstimateLatency(report), report.RecordedLatency); isFaster && (successor == 0 || latency < lowestLatency) {
			successor, lowestLatency = id, latency
		}
	}
	if total := s.evidence[successor]; successor != 0 {
		s.demotedAt, s.recordedLatency = now, total.latencySum/time.Duration(total.windowCount)
		s.evidence, s.scoreLimit = nil, min(scoreLimitFactor*s.scoreLimit, maxScoreLimit)
	}
	return successor
}
