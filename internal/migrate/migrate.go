// Package migrate converts the keys of a volume from an older format version. No node may be a member meanwhile.
//
// Each version reads the records of all earlier ones, so a conversion rewrites only the keys whose meaning has changed, and can be repeated after an interruption.
package migrate

import (
	"context"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// CommitFunc commits an operation, and must fail if the volume has a member.
type CommitFunc func(context.Context, *kv.Operation) error

// PlanUpgrade makes a join raise the format version of a volume that has an older one. It follows ConvertKeys.
//
// A join of any release decodes the volume record and commits only if it is unchanged. So all members of a
// volume with an older version run an older release, and after this commit no such node can join.
func PlanUpgrade(operation *kv.Operation, state *meta.VolumeState) error {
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

// ConvertKeys precedes every commit that raises volume.FormatVersion. That commit precedes the first write of an inode, because
// older releases cannot decode one that this release has encoded.
func ConvertKeys(ctx context.Context, client *kv.Client, volume meta.Volume, commit CommitFunc) error {
	switch volume.FormatVersion {
	case meta.FormatVersion:
		return nil
	case 1:
		return markUnrecordedAppends(ctx, client, commit)
	}
	return MarkOpenWriters(ctx, client, commit)
}

// markUnrecordedAppends converts version 1, whose nodes buffer shared appends without a meta.ClassAppender key.
// It gives each file whose gate is open such a key for incarnation 0, which is revoked.
func markUnrecordedAppends(ctx context.Context, client *kv.Client, commit CommitFunc) error {
	return convertKeys(ctx, client, meta.ClassAppendGate, commit, func(operation *kv.Operation, gate string) {
		operation.Put(meta.ClassAppender.Key(meta.GetKeyNumber(gate, 0), 0), nil)
	})
}

// MarkOpenWriters also follows the restore of a snapshot. It replaces each meta.ClassOpenWriter key of version 3 with the appender
// key of its revoked incarnation, which counts as a mark.
func MarkOpenWriters(ctx context.Context, client *kv.Client, commit CommitFunc) error {
	return convertKeys(ctx, client, meta.ClassOpenWriter, commit, func(operation *kv.Operation, key string) {
		operation.Delete(key)
		operation.Put(meta.ClassAppender.Key(meta.GetKeyNumber(key, 0), meta.GetKeyNumber(key, 1)), nil)
	})
}

func convertKeys(ctx context.Context, client *kv.Client, class meta.Class, commit CommitFunc, plan func(operation *kv.Operation, key string)) error {
	for pair, err := range client.Scan(ctx, class.GetSpan()) {
		if err != nil {
			return err
		}
		var operation kv.Operation
		plan(&operation, pair.Key)
		if err := commit(ctx, &operation); err != nil {
			return err
		}
	}
	return nil
}
