// Package slowness tells a replica whether its machine keeps stalling it, from the ticks that it misses or spends
// waiting for its disk. A busy machine delays ticks by milliseconds, which does not count. Neither does one long pause.
//
// The package has no mutex.
package slowness

import "time"

const (
	// minStall is the shortest gap between two ticks that counts. A CPU quota of 40% stalls a process for 60 ms.
	minStall = 50 * time.Millisecond
	// A window ends with the first tick after minWindow.
	minWindow = 400 * time.Millisecond
	// A window is slow if stalls take a third of it, and fast if they take less than a tenth.
	slowDivisor, fastDivisor = 3, 10
	// windowCount is the surplus of slow windows for IsSlow, and the number of consecutive fast ones for IsFast.
	windowCount = 5
)

// Meter is ready as its zero value, which is neither slow nor fast.
type Meter struct {
	lastTick, windowStart time.Duration
	// stalled is the part of the current window that stalls have taken.
	stalled              time.Duration
	slowScore, fastCount int
}

// NoteTick records a tick at the time now, which is positive. Ticks are due at intervals well below minStall.
func (m *Meter) NoteTick(now time.Duration, isWaitingForDisk bool) {
	if m.lastTick == 0 {
		m.windowStart = now
	} else if gap := now - m.lastTick; gap >= minStall || isWaitingForDisk {
		m.stalled += gap
	}
	m.lastTick = now
	window := now - m.windowStart
	if window < minWindow {
		return
	}
	if m.stalled >= window/slowDivisor {
		m.slowScore = min(m.slowScore+1, windowCount)
	} else {
		m.slowScore = max(m.slowScore-1, 0)
	}
	if m.fastCount = min(m.fastCount+1, windowCount); m.stalled >= window/fastDivisor {
		m.fastCount = 0
	}
	m.windowStart, m.stalled = now, 0
}

// IsSlow reports whether stalls have taken a third of the last two seconds or more.
func (m *Meter) IsSlow() bool { return m.slowScore == windowCount }

// IsFast reports whether the last two seconds had hardly any stall.
func (m *Meter) IsFast() bool { return m.fastCount == windowCount }
