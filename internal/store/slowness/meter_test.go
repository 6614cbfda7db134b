package slowness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const microsecond, millisecond = time.Microsecond, time.Millisecond

// stall makes a resource unavailable for the first length of each period.
type stall struct{ length, period time.Duration }

func (s stall) delayEnd(end time.Duration) time.Duration {
	if s.period != 0 && end%s.period < s.length {
		return end - end%s.period + s.length
	}
	return end
}

// machine produces the samples of a replica with one closed-loop client.
type machine struct {
	wakeUpDelay, logWriteTime, queueTime time.Duration
	cpuStall, diskStall                  stall

	meter                 Meter
	wakeUpTime, writeTime time.Duration
}

// runWindow takes the samples that end before end.
func (m *machine) runWindow(end time.Duration, isLeader bool) Window {
	const sleepTime, roundTrip = 20 * millisecond, 100 * microsecond
	m.meter.RoundTrips.AddSample(roundTrip) // One heartbeat meets no delay.
	for {
		next := m.cpuStall.delayEnd(m.wakeUpTime + sleepTime + m.wakeUpDelay)
		if next > end {
			break
		}
		m.meter.WakeUps.AddSample(next - m.wakeUpTime - sleepTime)
		m.meter.RoundTrips.AddSample(roundTrip + m.wakeUpDelay)
		m.wakeUpTime = next
	}
	for {
		next := m.cpuStall.delayEnd(m.diskStall.delayEnd(m.writeTime + m.logWriteTime + m.wakeUpDelay))
		if next > end {
			break
		}
		m.meter.LogWrites.AddSample(next - m.writeTime)
		m.meter.Commits.AddSample(next - m.writeTime + roundTrip + 2*m.wakeUpDelay + m.queueTime)
		m.writeTime = next
	}
	return m.meter.EndWindow(WindowLength, isLeader)
}

func TestLeaderHandsOverOnlyForItsOwnDelay(t *testing.T) {
	for name, test := range map[string]struct {
		leader machine
		// isShared gives the follower the same machine.
		isShared, isDemoted bool
	}{
		"idle":                         {},
		"CPU quota of 40%":             {leader: machine{cpuStall: stall{60 * millisecond, 100 * millisecond}}, isDemoted: true},
		"50 ms of each 250 ms":         {leader: machine{cpuStall: stall{200 * millisecond, 250 * millisecond}}, isDemoted: true},
		"pauses below the election":    {leader: machine{cpuStall: stall{270 * millisecond, 370 * millisecond}}, isDemoted: true},
		"steal time":                   {leader: machine{wakeUpDelay: 2 * millisecond}, isDemoted: true},
		"slow disk":                    {leader: machine{logWriteTime: 25 * millisecond}, isDemoted: true},
		"short disk stalls":            {leader: machine{diskStall: stall{24 * millisecond, 25 * millisecond}}, isDemoted: true},
		"long disk stalls":             {leader: machine{diskStall: stall{450 * millisecond, 1125 * millisecond}}, isDemoted: true},
		"one pause of a whole guest":   {leader: machine{cpuStall: stall{10 * time.Second, time.Hour}}},
		"one stall in each 5 s":        {leader: machine{cpuStall: stall{250 * millisecond, 5 * time.Second}}},
		"one stall in each second":     {leader: machine{cpuStall: stall{200 * millisecond, time.Second}}, isDemoted: true},
		"scheduling delays":            {leader: machine{wakeUpDelay: 25 * millisecond}, isDemoted: true},
		"slightly slower disk":         {leader: machine{logWriteTime: 500 * microsecond}},
		"overload":                     {leader: machine{queueTime: 50 * millisecond}},
		"overload that delays threads": {leader: machine{queueTime: 50 * millisecond, wakeUpDelay: millisecond}},
		"shared scheduling delays":     {leader: machine{wakeUpDelay: 25 * millisecond}, isShared: true},
		"shared CPU stalls":            {leader: machine{cpuStall: stall{100 * millisecond, 140 * millisecond}}, isShared: true},
		"shared slow disk":             {leader: machine{logWriteTime: 25 * millisecond}, isShared: true},
	} {
		t.Run(name, func(t *testing.T) {
			leader, follower := test.leader, machine{logWriteTime: 200 * microsecond}
			if leader.logWriteTime += follower.logWriteTime; test.isShared {
				follower = leader
			}
			var selector Selector
			var demotedAt time.Duration
			for now := WindowLength; now < time.Minute && demotedAt == 0; now += WindowLength {
				reports := map[uint64]Report{2: {LocalDelay: follower.runWindow(now, false).LocalDelay}}
				if selector.NoteLeaderWindow(leader.runWindow(now, true), reports); selector.TryDemote(reports, now, 0) != 0 {
					demotedAt = now
				}
			}
			require.Equal(t, test.isDemoted, demotedAt != 0)
			require.Less(t, demotedAt, 3500*millisecond)
		})
	}
}

func TestWindowWithoutAWriteDoesNotFavorTheFollower(t *testing.T) {
	var meter Meter
	meter.LogWrites.AddSample(10 * millisecond)
	meter.EndWindow(WindowLength, false)
	require.Zero(t, meter.EndWindow(WindowLength, true).LocalDelay)
	require.Equal(t, 10*millisecond, meter.EndWindow(WindowLength, false).LocalDelay)
}
