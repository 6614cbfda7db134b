package membership

import (
	"context"
	"errors"
	"fmt"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// ErrOlderMember reports a member that would ignore the keys and locks of meta.FormatVersion.
var ErrOlderMember = errors.New("it runs leasefs 0.3 or older; unmount every such node before the first mount with this version")

// readVolume returns the current volume record and its revision. It fails unless that record continues
// expected, because the node's caches and open files outlive its incarnations.
func readVolume(ctx context.Context, client *kv.Client, expected meta.Volume) (meta.Volume, int64, error) {
	volume, revision, err := meta.ReadVolume(ctx, client)
	switch {
	case err != nil:
	case volume.UUID != expected.UUID:
		err = fmt.Errorf("the key store now holds volume %s instead of %s", volume.UUID, expected.UUID)
	case volume.RecoveryID != expected.RecoveryID:
		err = fmt.Errorf("%w since this node was mounted; mount it again", ErrStoreRestored)
	}
	return volume, revision, err
}

// planUpgrade makes a join raise the format version of a volume that has an older one.
//
// A join of any release decodes the volume record and commits only if it is unchanged. So all members of a
// volume with an older version run an older release, and after this commit no such node can join.
func planUpgrade(operation *kv.Operation, volume meta.Volume) {
	if volume.FormatVersion < meta.FormatVersion {
		volume.FormatVersion = meta.FormatVersion
		operation.RequireEmpty(kv.Prefix(meta.ClassMember.Key()))
		operation.Put(meta.ClassVolume.Key(), volume.Encode())
	}
}
