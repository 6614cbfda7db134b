package membership

import (
	"context"
	"errors"
	"fmt"

	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/fsck/records"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// WriteAsMember calls write with disk access for an offline command. Like a node, the command has a member record and
// a member slot meanwhile, so that whoever takes over this store or another copy of it fences the command first.
// It has no alive key, because the offline lock keeps nodes out while it runs.
func WriteAsMember(ctx context.Context, config Config, offline *records.Offline, write func(fence.Writer) error) (err error) {
	retentions, err := ListRetentions(ctx, config.Client)
	if err != nil {
		return err
	}
	id, err := findSlotUsers(config, offline.Volume, nil, retentions).selectID(offline.LastIncarnation)
	if err != nil {
		return err
	}
	offline.LastIncarnation = id
	if err := offline.Commit(ctx, &kv.Operation{}); err != nil {
		return err
	}
	stamp, _, err := readGeneration(ctx, config.Client, config.Disk, offline.Volume)
	if err != nil {
		return err
	}
	writer, err := attachToDisk(ctx, config, id)
	if err != nil {
		return fmt.Errorf("attach to the disk: %w", err)
	}
	member := meta.Member{Incarnation: id, NodeName: config.NodeName, FenceIdentity: writer.Identity(), HasMarker: true, IsOfflineCommand: true}
	defer func() { err = errors.Join(err, closeOfflineMember(ctx, config.Client, writer, id)) }()

	stamp = meta.GenerationStamp{Generation: stamp.Generation + 1, LastIncarnation: id}
	var operation kv.Operation
	operation.Put(meta.ClassMember.Key(id), member.Encode())
	operation.Put(meta.ClassGeneration.Key(), meta.EncodeNumber(stamp.Generation))
	if err := offline.Commit(ctx, &operation); err != nil {
		return err
	} else if err := writer.Write(stamp.GetOffset(), [][]byte{offline.Volume.EncodeStamp(stamp)}); err != nil {
		return fmt.Errorf("write generation %d to the disk: %w", stamp.Generation, err)
	} else if err := writeMemberSlot(writer, offline.Volume, meta.MemberSlot{Member: member, Generation: stamp.Generation}); err != nil {
		return err
	}
	// A recovery writes its stamp and then reads the slots. So it finds this slot, or this check finds its stamp.
	if err := CheckNotRestored(ctx, config.Client, config.Disk, offline.Volume); err != nil {
		return err
	} else if err := write(writer); err != nil {
		return err
	}
	return writeMemberSlot(writer, offline.Volume, meta.MemberSlot{Member: member})
}

// closeOfflineMember keeps the member record if a write may still be in flight. The member owns nothing, so it needs no tombstone.
func closeOfflineMember(ctx context.Context, client *kv.Client, writer fence.Writer, id uint64) error {
	if err := writer.Close(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), meta.OfflineLockTTL)
	defer cancel()
	var operation kv.Operation
	operation.Delete(meta.ClassMember.Key(id))
	_, err := client.Apply(ctx, &operation)
	return err
}
