package fence

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// MissedFence is two hosts whose fence device lets a write of Victim through after Survivor has fenced it.
// The tests are in package fence_test, because they run whole nodes.
type MissedFence struct {
	Victim, Survivor Method
	// AcceptsVictim reports whether the disk would accept a write that Victim has already sent.
	AcceptsVictim func() bool
	// These are optional.
	BeforeFence     func(victim Identity)
	BeforeLateWrite func()
	// Clone joins and leaves after the fence, if it is set.
	Clone Method
}

func (a mockAgent) isOn(stateFile string) bool {
	state, _ := os.ReadFile(filepath.Join(a.directory, stateFile))
	return string(state) == "on\n"
}

func SetUpSwappedPlugs(t *testing.T) MissedFence {
	agent := createMockAgent(t, `case $plug in a) plug=c ;; c) plug=a ;; esac`)
	require.NoError(t, os.WriteFile(filepath.Join(agent.directory, "state-a"), []byte("on\n"), 0o600)) // Node c has switched it on.
	return MissedFence{Victim: agent.createMethod(t, "a"), Survivor: agent.createMethod(t, "b"), AcceptsVictim: func() bool { return agent.isOn("state-a") }}
}

func SetUpOptionThatSelectsAnotherDevice(t *testing.T) MissedFence {
	agent := createMockAgent(t, `mkdir -p "$api_path" && cd "$api_path" && { [ $plug = a ] || [ $plug = b ]; } || exit 1`)
	require.NoError(t, os.Mkdir(filepath.Join(agent.directory, "second"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(agent.directory, "second/state-a"), []byte("on\n"), 0o600))
	return MissedFence{
		Victim: agent.createMethodWithOption(t, "a", "api_path", "first"), Survivor: agent.createMethodWithOption(t, "b", "api_path", "second"),
		AcceptsVictim: func() bool { return agent.isOn("first/state-a") },
	}
}

func (f *fakeTarget) createHost(t *testing.T, name, bootID string) *reservationMethod {
	return f.createMethod(t, name, reservationTarget{Hostname: name, BootID: bootID, ProcessToken: f.processCount.Add(1)}).(*reservationMethod)
}

func setUpFakeHosts(t *testing.T) (*fakeTarget, MissedFence) {
	target := &fakeTarget{keys: map[string]reservationKey{}}
	return target, MissedFence{
		Victim: target.createHost(t, "victim", "1"), Survivor: target.createHost(t, "survivor", "2"),
		AcceptsVictim: func() bool { return target.acceptsWrites("victim") },
	}
}

func SetUpLostReservation(t *testing.T) MissedFence {
	target, missed := setUpFakeHosts(t)
	missed.BeforeLateWrite = target.clearReservations
	return missed
}

func SetUpIndistinguishableClone(t *testing.T) MissedFence {
	target, missed := setUpFakeHosts(t)
	missed.Clone = target.createHost(t, "victim", "3")
	return missed
}

func SetUpPathUnderAnotherHostsName(t *testing.T) MissedFence {
	target, missed := setUpFakeHosts(t)
	var status unix.Stat_t
	require.NoError(t, unix.Fstat(missed.Victim.(*reservationMethod).device.Descriptor(), &status))
	missed.BeforeLateWrite = func() { fakeInitiators.Store(status.Ino, fakeInitiator{target, "survivor"}) }
	missed.AcceptsVictim = func() bool {
		path, _ := fakeInitiators.Load(status.Ino)
		return target.acceptsWrites(path.(fakeInitiator).name)
	}
	return missed
}

// SetUpUndrainedPreemption has a third host preempt the victim without a pending fence in the store, as after the
// loss of its lease. The victim's write is in flight until that preemption ends.
func SetUpUndrainedPreemption(t *testing.T) MissedFence {
	target, missed := setUpFakeHosts(t)
	first := target.createHost(t, "first", "3")
	first.skipReset, missed.Survivor.(*reservationMethod).skipReset = true, true
	attachWriter(t, first, 1000)
	draining, result := make(chan struct{}), make(chan error, 1)
	missed.BeforeFence = func(victim Identity) {
		target.mutex.Lock()
		target.drainWrites = func() {
			close(draining)
			<-t.Context().Done()
		}
		target.mutex.Unlock()
		go func() { result <- first.Fence(t.Context(), victim) }()
		<-draining
	}
	missed.AcceptsVictim = func() bool { return len(result) == 0 }
	return missed
}
