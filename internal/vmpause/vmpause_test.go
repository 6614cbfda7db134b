package vmpause

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// fakeMachine has a boot clock, and a host clock that runs ratePercent as fast.
type fakeMachine struct {
	*detector
	bootTime, hostTime time.Duration
	ratePercent        int64
	readCount          int
}

func newFakeMachine(resolution, readDuration time.Duration, ratePercent int64) *fakeMachine {
	m := &fakeMachine{bootTime: time.Hour, hostTime: 1800000000*time.Second + 123*time.Millisecond, ratePercent: ratePercent}
	read := func() (time.Duration, error) {
		m.readCount++
		m.advance(readDuration)
		return m.hostTime.Truncate(resolution), nil
	}
	m.detector = newDetector(hostClock{read, resolution, resolution == time.Second}, func() time.Duration { return m.bootTime })
	return m
}

func (m *fakeMachine) advance(duration time.Duration) {
	m.bootTime, m.hostTime = m.bootTime+duration, m.hostTime+time.Duration(int64(duration)*m.ratePercent/100)
}

// run asks for the resume time after each interval, and returns the last answer.
func (m *fakeMachine) run(duration, interval time.Duration) (resumedAt time.Duration) {
	for end := m.bootTime + duration; m.bootTime < end; {
		m.advance(interval)
		resumedAt = m.getResumeTime()
	}
	return resumedAt
}

func TestOnlyAPauseOrAForwardStepIsReported(t *testing.T) {
	for resolution, pause := range map[time.Duration]time.Duration{time.Second: 1200 * time.Millisecond, time.Millisecond: 5 * time.Millisecond} {
		for _, ratePercent := range []int64{96, 100, 104} {
			m := newFakeMachine(resolution, 2*time.Microsecond, ratePercent)
			require.Zero(t, m.run(time.Hour, sampleInterval), "rate of %d%%", ratePercent)
			m.hostTime -= time.Hour
			require.Zero(t, m.run(10*time.Second, 7*time.Millisecond), "after a backward step")
			for range 20 {
				m.hostTime += pause
				pausedAt := m.bootTime
				resumedAt := m.run(time.Millisecond, time.Millisecond)
				require.Greater(t, resumedAt, pausedAt, "resolution %v at a rate of %d%%", resolution, ratePercent)
				require.Equal(t, resumedAt, m.run(3137*time.Millisecond, 7*time.Millisecond), "after the pause")
			}
		}
	}
}

func TestSlowClockTakesOnePercentOfTheTime(t *testing.T) {
	m := newFakeMachine(time.Second, 100*time.Microsecond, 100)
	m.run(time.Second, 10*time.Microsecond)
	require.InDelta(t, 100, m.readCount, 2)
}

func TestRTCIsReadAgainFromTheStart(t *testing.T) {
	path := t.TempDir() + "/since_epoch"
	require.NoError(t, os.WriteFile(path, []byte("1800000000\n"), 0o600))
	clock, err := openRTC(path)
	require.NoError(t, err)
	for range 2 {
		hostTime, err := clock.read()
		require.NoError(t, err)
		require.Equal(t, 1800000000*time.Second, hostTime)
	}
}
