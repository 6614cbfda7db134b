package catchup

import "time"

// MaxLag is how far a replica may be behind its leader, and still count as caught up.
const MaxLag = 5 * time.Second

// LagMeter tells whether a follower applies its leader's entries within MaxLag. It times one sampled index after another,
// because a count of entries says nothing at an unknown write rate. The zero value is that of a replica that has not caught up.
// It is not safe for concurrent use.
type LagMeter struct {
	// The leader had applied sampleIndex at sampleTime. It is 0 without a sample.
	sampleIndex uint64
	sampleTime  time.Duration
	isCaughtUp  bool
}

// NoteProgress records the applied indexes of this replica and of its leader.
func (m *LagMeter) NoteProgress(appliedIndex, leaderIndex uint64, now time.Duration) {
	if appliedIndex >= leaderIndex {
		*m = LagMeter{isCaughtUp: true}
		return
	}
	isApplied, isLate := appliedIndex >= m.sampleIndex, now-m.sampleTime > MaxLag
	if m.sampleIndex != 0 && (isApplied || isLate) {
		m.isCaughtUp = !isLate
	}
	if isApplied {
		m.sampleIndex, m.sampleTime = leaderIndex, now
	}
}

// IsCaughtUp reports whether the latest timed index was applied within MaxLag.
func (m *LagMeter) IsCaughtUp() bool { return m.isCaughtUp }
