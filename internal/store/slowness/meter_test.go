package slowness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMeterClassifiesCycles(t *testing.T) {
	const tick, millisecond = 20 * time.Millisecond, time.Millisecond
	for name, c := range map[string]struct {
		// Each cycle has tickCount punctual ticks, and one after gap.
		tickCount                        int
		gap                              time.Duration
		isWaitingForDisk, isSlow, isFast bool
	}{
		"idle":                       {tickCount: 1, gap: tick, isFast: true},
		"scheduling delays":          {gap: 45 * millisecond, isFast: true},
		"CPU quota of 40%":           {tickCount: 2, gap: 60 * millisecond, isSlow: true},
		"50 ms of each 250 ms":       {tickCount: 2, gap: 210 * millisecond, isSlow: true},
		"pauses below the election":  {tickCount: 4, gap: 290 * millisecond, isSlow: true},
		"slow disk":                  {gap: tick, isWaitingForDisk: true, isSlow: true},
		"one stall in each second":   {tickCount: 40, gap: 200 * millisecond},
		"one pause of a whole guest": {tickCount: 50, gap: 10 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			var meter Meter
			var slowAt time.Duration
			for now, index := tick, 0; now < time.Minute; index++ {
				if meter.NoteTick(now, c.isWaitingForDisk); slowAt == 0 && meter.IsSlow() {
					slowAt = now
				}
				if now += tick; index%(c.tickCount+1) == c.tickCount {
					now += c.gap - tick
				}
			}
			require.Equal(t, c.isSlow, slowAt != 0)
			require.Less(t, slowAt, 3500*millisecond)
			require.Equal(t, c.isFast, meter.IsFast())
		})
	}
}
