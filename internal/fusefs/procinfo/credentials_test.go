package procinfo

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestCredentials(t *testing.T) {
	const allUsers, ownerCapability = "0 0 4294967295\n", "Name:\tx\nCapEff:\t0000000000000008\n"
	reader := createFake(t, map[string]string{
		"self/uid_map": allUsers,
		"1/uid_map":    allUsers, "1/status": ownerCapability,
		"2/uid_map": "0 1000 1\n", "2/status": ownerCapability,
		"3/uid_map": "0 5 1\n1 1000 2\n", "3/status": "Name:\tCapEff: ff\nCapEff:\t0000000000000001\n",
		"4/uid_map": "", "4/status": "",
	})
	for thread, expected := range map[uint32]struct{ hasCapability, mapsUser bool }{
		0: {}, 1: {true, true}, 2: {true, false}, 3: {false, true}, 4: {}, 5: {},
	} {
		require.Equal(t, expected.hasCapability, reader.HasCapability(thread, unix.CAP_FOWNER), "thread %d", thread)
		require.Equal(t, expected.mapsUser, reader.MapsUser(thread, 1001), "thread %d", thread)
	}
}
