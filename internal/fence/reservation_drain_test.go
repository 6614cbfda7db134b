package fence

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A fence with skipReset relies on the preemption to drain the victim's writes, as one on an NVMe disk does.
func TestSecondFenceReportsThatThePreemptionMayNotHaveDrained(t *testing.T) {
	target := &fakeTarget{keys: map[string]reservationKey{}}
	methods, writers := map[string]Method{}, map[string]Writer{}
	for index, name := range []string{"victim", "first", "second"} {
		methods[name] = target.createMethod(t, name, reservationTarget{Hostname: name, BootID: name})
		methods[name].(*reservationMethod).skipReset = true
		writers[name] = attachWriter(t, methods[name], uint64(index+1))
	}
	var drainReports []bool
	fenceVictim := func(name string) {
		isDrained, err := methods[name].(DrainReporter).FenceAndReportDrain(t.Context(), writers["victim"].Identity())
		require.NoError(t, err)
		drainReports = append(drainReports, isDrained)
	}
	target.mutex.Lock()
	target.drainWrites = func() { fenceVictim("second") }
	target.mutex.Unlock()
	fenceVictim("first")
	require.Equal(t, []bool{false, true}, drainReports)
}

// A fence is repeated if its record fails. One that reports no drain waits for all other fencers, which may be hung.
func TestRepeatedFenceReportsTheDrainOfItsOwnPreemption(t *testing.T) {
	target := &fakeTarget{keys: map[string]reservationKey{}}
	methods, writers := map[string]*reservationMethod{}, map[string]Writer{}
	for index, name := range []string{"victim", "first", "second"} {
		methods[name] = target.createMethod(t, name, reservationTarget{Hostname: name, BootID: name}).(*reservationMethod)
		methods[name].skipReset = true
		writers[name] = attachWriter(t, methods[name], uint64(index+1))
	}
	fenceVictim := func(name string) bool {
		isDrained, err := methods[name].FenceAndReportDrain(t.Context(), writers["victim"].Identity())
		require.NoError(t, err)
		return isDrained
	}
	target.mutex.Lock()
	victimKey := target.keys["victim"]
	target.mutex.Unlock()
	require.True(t, fenceVictim("first"))
	require.True(t, fenceVictim("first"))
	require.False(t, fenceVictim("second"))

	// A path of the victim registers during the preemption, and only the second fencer removes that key.
	target.mutex.Lock()
	target.keys["victim"] = victimKey
	target.drainWrites = func() {
		target.mutex.Lock()
		defer target.mutex.Unlock()
		target.keys["victim"] = victimKey
	}
	target.mutex.Unlock()
	require.ErrorContains(t, methods["first"].Fence(t.Context(), writers["victim"].Identity()), "still lists the key")
	require.True(t, fenceVictim("second"))
	require.False(t, fenceVictim("first"))
}
