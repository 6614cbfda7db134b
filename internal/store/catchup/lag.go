package catchup

import "time"

// MaxLag is how far a replica may be behind its leader, and still count as caught up.
const MaxLag = 5 * time.Second

// A replica is not warm for warmUpPeriod after a snapshot. After a lag above maxWarmLag, it is not for twice that lag, up to warmUpPeriod.
// As a leader it would first have to apply its backlog, and then read most keys from its disk.
const maxWarmLag, warmUpPeriod = time.Second, 30 * time.Second

// LagMeter tells whether a follower applies its leader's entries within MaxLag. It times one sampled index after another,
// because a count of entries says nothing at an unknown write rate. The zero value is that of a replica that has not caught up.
// It is not safe for concurrent use.
type LagMeter struct {
	// The leader had applied sampleIndex at sampleTime. It is 0 without a sample.
	sampleIndex uint64
	sampleTime  time.Duration
	isCaughtUp  bool
	warmAt      time.Duration
}

// NoteProgress records the applied indexes of this replica and of its leader.
func (m *LagMeter) NoteProgress(appliedIndex, leaderIndex uint64, now time.Duration) {
	if appliedIndex >= leaderIndex {
		*m = LagMeter{isCaughtUp: true, warmAt: m.warmAt}
		return
	}
	isApplied, isLate := appliedIndex >= m.sampleIndex, now-m.sampleTime > MaxLag
	if m.sampleIndex != 0 && (isApplied || isLate) {
		m.isCaughtUp = !isLate
	}
	if lag := now - m.sampleTime; m.sampleIndex != 0 && !isApplied && lag > maxWarmLag {
		m.warmAt = max(m.warmAt, now+min(2*lag, warmUpPeriod))
	}
	if isApplied {
		m.sampleIndex, m.sampleTime = leaderIndex, now
	}
}

// NoteSnapshot records the installation of a snapshot.
func (m *LagMeter) NoteSnapshot(now time.Duration) { m.warmAt = now + warmUpPeriod }

// IsWarm reports whether the replica had no recent snapshot and no recent lag above maxWarmLag.
func (m *LagMeter) IsWarm(now time.Duration) bool { return now >= m.warmAt }

// IsCaughtUp reports whether the latest timed index was applied within MaxLag.
func (m *LagMeter) IsCaughtUp() bool { return m.isCaughtUp }
