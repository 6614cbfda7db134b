package fence

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/knownbug"
)

// checkFenceReachesPort returns a violation if fencer accepts and fences victim, while the port in stateFile stays on.
func (a mockAgent) checkFenceReachesPort(t *testing.T, fencer Method, victim Writer, stateFile string) error {
	if fencer.CheckPeer(victim.Identity()) != nil || fencer.Fence(t.Context(), victim.Identity()) != nil {
		return nil
	}
	state, err := os.ReadFile(filepath.Join(a.directory, stateFile))
	require.NoError(t, err)
	if string(state) == "on\n" {
		return errors.New("the fence has succeeded, but the victim's port is on")
	}
	return nil
}

func TestKnownBugSwappedPlugsMisdirectAFence(t *testing.T) {
	agent := createMockAgent(t, `case $plug in a) plug=c ;; c) plug=a ;; esac`)
	victim := attachWriter(t, agent.createMethod(t, "a"), 1)
	require.NoError(t, os.WriteFile(filepath.Join(agent.directory, "state-a"), []byte("on\n"), 0o600)) // Node c has switched it on.
	knownbug.ExpectFailure(t, agent.checkFenceReachesPort(t, agent.createMethod(t, "b"), victim, "state-a"))
}

func TestKnownBugOptionNamedLikeAPathSelectsAnotherDevice(t *testing.T) {
	agent := createMockAgent(t, `mkdir -p "$api_path" && cd "$api_path" && [ $plug = a ] || exit 1`)
	victim := attachWriter(t, agent.createMethodWithOption(t, "a", "api_path", "first"), 1)
	fencer := agent.createMethodWithOption(t, "b", "api_path", "second")
	knownbug.ExpectFailure(t, agent.checkFenceReachesPort(t, fencer, victim, "first/state-a"))
}

func TestKnownBugPathUnderAnotherHostsNameEscapesAFence(t *testing.T) {
	target, _, _, victimWriter := fenceFakeVictim(t)
	var status unix.Stat_t
	require.NoError(t, unix.Fstat(victimWriter.(*reservationWriter).device.Descriptor(), &status))
	newPath := fakeInitiator{target, "survivor"}
	fakeInitiators.Store(status.Ino, newPath)
	var violation error
	if writeBlock(victimWriter) == nil && target.acceptsWrites(newPath.name) {
		violation = errors.New("the fenced writer has sent a write through a path that has the survivor's registration")
	}
	knownbug.ExpectIntermittentFailure(t, violation)
}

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
