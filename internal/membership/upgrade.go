package membership

import (
	"context"
	"errors"
	"fmt"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// ErrOlderMember reports a member that would ignore the keys and locks of meta.FormatVersion.
var ErrOlderMember = errors.New("it runs leasefs 0.5 or older; unmount every such node before the first mount with this version")

// readVolume returns the current state of the volume. It fails unless that allows a join, and its record continues
// expected, because the node's caches and open files outlive its incarnations.
func readVolume(ctx context.Context, client *kv.Client, expected meta.Volume) (*meta.VolumeState, error) {
	state, _, err := meta.ReadVolumeState(ctx, client)
	if err == nil {
		err = state.WaitUntilWritable(ctx)
	}
	switch {
	case err != nil:
	case state.Volume.UUID != expected.UUID:
		err = fmt.Errorf("the key store now holds volume %s instead of %s", state.Volume.UUID, expected.UUID)
	case state.Volume.RecoveryID != expected.RecoveryID:
		err = fmt.Errorf("%w since this node was mounted; mount it again", ErrStoreRestored)
	}
	return state, err
}
