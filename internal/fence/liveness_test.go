package fence

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFileFenceTellsAClosedWriterFromAnExitedProcess(t *testing.T) {
	device := createDisk(t, t.TempDir())
	victim, fencer := createMethod(t, Config{}, device), createMethod(t, Config{}, device)
	w := attachWriter(t, victim, 1)
	require.NoError(t, w.Close())
	require.NoError(t, fencer.Fence(t.Context(), w.Identity()))
	require.Equal(t, Liveness{MayRejoin: true}, InspectLiveness(fencer, w.Identity()))
	require.NoError(t, victim.Close())
	require.Zero(t, InspectLiveness(fencer, w.Identity()))
}

func TestOnlyAnAttachedSuccessorInTheSameBootRulesOutWrites(t *testing.T) {
	agent, target := createMockAgent(t, ""), &fakeTarget{keys: map[string]reservationKey{}}
	for name, createHost := range map[string]func(name, bootID string) Method{
		"agent": func(name, bootID string) Method {
			method := agent.createMethod(t, name).(*agentMethod)
			method.local.BootID = bootID
			return method
		},
		"reservation": func(name, bootID string) Method { return target.createHost(t, name, bootID) },
	} {
		t.Run(name, func(t *testing.T) {
			victim, otherHost := createHost("a", "1"), createHost("b", "2")
			attachWriter(t, otherHost, 1)
			first := attachWriter(t, victim, 2)
			require.NoError(t, first.Close())
			second := attachWriter(t, victim, 3)
			require.Equal(t, unknownLiveness, InspectLiveness(victim, first.Identity()), "a process releases its own pins")
			require.NoError(t, second.Close())
			require.Equal(t, unknownLiveness, InspectLiveness(otherHost, first.Identity()))
			for bootID, expected := range map[string]Liveness{"1": {}, "rebooted": {MayWrite: true}} {
				successor := createHost("a", bootID)
				require.Equal(t, unknownLiveness, InspectLiveness(successor, first.Identity()))
				w := attachWriter(t, successor, 4)
				require.Equal(t, expected, InspectLiveness(successor, first.Identity()))
				require.NoError(t, w.Close())
			}
		})
	}
}
