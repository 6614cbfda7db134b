package mountstate

import (
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A scan would remove the state, which has no file left.
func TestLargeOrphanIsScannedOnlyForItsMountPointOrVolume(t *testing.T) {
	for name, visit := range map[string]func(mountPoint string, volume uuid.UUID) error{
		"mount point": func(mountPoint string, _ uuid.UUID) error {
			_, err := ListOthers(mountPoint)
			return err
		},
		"volume": func(_ string, volume uuid.UUID) error {
			return VisitOrphans(volume, func(*State) error { return nil })
		},
	} {
		t.Run(name, func(t *testing.T) {
			mountPoint, volume := t.TempDir(), uuid.New()
			state, err := Create(mountPoint, 1)
			require.NoError(t, err)
			state.SetVolume(volume)
			state.Add(maxRescannedSlotCount, 2, true, 0).Remove()
			state.Settle()
			path := state.file.Name()
			require.NoError(t, state.unmap())

			_, err = ListOthers(t.TempDir())
			require.NoError(t, err)
			require.FileExists(t, path)
			require.NoError(t, visit(mountPoint, volume))
			require.NoFileExists(t, path)
		})
	}
}

// Its node and watchdog were killed during a stop, so it may have lost updates.
func TestLargeOrphanIsScannedUntilItIsSettled(t *testing.T) {
	state, err := Create(t.TempDir(), 1)
	require.NoError(t, err)
	state.Add(maxRescannedSlotCount, 2, true, 0).Remove()
	state.EndValidity()
	path := state.file.Name()
	require.NoError(t, state.unmap())

	_, err = ListOthers(t.TempDir())
	require.NoError(t, err)
	// Another mount on this machine can have settled it first, and then removes it.
	require.EventuallyWithT(t, func(t *assert.CollectT) { assert.NoFileExists(t, path) }, time.Minute, 10*time.Millisecond)
}
