package membership

import (
	"context"
	"errors"
	"fmt"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// ErrOlderMember reports a member that would ignore the keys and locks of meta.FormatVersion.
var ErrOlderMember = errors.New("it runs leasefs 0.4 or older; unmount every such node before the first mount with this version")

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

// planUpgrade makes a join raise the format version of a volume that has an older one.
//
// A join of any release decodes the volume record and commits only if it is unchanged. So all members of a
// volume with an older version run an older release, and after this commit no such node can join.
func planUpgrade(operation *kv.Operation, state *meta.VolumeState) error {
	volume := state.Volume
	if volume.FormatVersion == meta.FormatVersion {
		return nil
	}
	volume.FormatVersion = meta.FormatVersion
	lastID, err := meta.DecodeCounter(state.Counter.Value)
	operation.RequireEmpty(kv.Prefix(meta.ClassMember.Key()))
	operation.RequireRevision(meta.ClassIncarnation.Key(), state.Counter.ModRevision)
	operation.Put(meta.ClassVolume.Key(), volume.Encode())
	operation.Put(meta.ClassIncarnation.Key(), meta.EncodeCounter(lastID, volume.FormatVersion))
	return err
}

// MarkUnrecordedAppends precedes the upgrade of version 1, whose nodes buffer shared appends without a meta.ClassAppender key.
// It gives each file whose gate is open such a key for incarnation 0, which is revoked. commit must fail if the volume has a member.
func MarkUnrecordedAppends(ctx context.Context, client *kv.Client, volume meta.Volume, commit func(context.Context, *kv.Operation) error) error {
	if volume.FormatVersion > 1 {
		return nil
	}
	for gate, err := range client.Scan(ctx, meta.ClassAppendGate.GetSpan()) {
		if err != nil {
			return err
		}
		var operation kv.Operation
		operation.Put(meta.ClassAppender.Key(meta.GetKeyNumber(gate.Key, 0), 0), nil)
		if err := commit(ctx, &operation); err != nil {
			return err
		}
	}
	return nil
}
