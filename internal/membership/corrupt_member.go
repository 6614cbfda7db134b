package membership

import (
	"context"
	"log/slog"
	"slices"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// RestoreCorruptMembers replaces each member record that does not decode with the copy in its slot on the disk, if selectsNode accepts the
// node name there. The copy has the fence identity but no lease, so the caller must fence the member next.
func RestoreCorruptMembers(ctx context.Context, client *kv.Client, device DiskReader, selectsNode func(nodeName string) bool) error {
	state, results, err := meta.ReadVolumeState(ctx, client, kv.List(meta.ClassMember.Key()))
	if err != nil {
		return err
	}
	for _, pair := range results[0].Pairs {
		if _, err := meta.DecodeMember(pair); err == nil {
			continue
		}
		blocks, err := readBlocks(ctx, device, meta.MemberSlotsOffset, state.Volume.GetSlotsLength())
		if err != nil {
			return err
		}
		slots := state.Volume.DecodeMemberSlots(blocks)
		index := slices.IndexFunc(slots, func(slot meta.MemberSlot) bool { return slot.Incarnation == meta.GetKeyNumber(pair.Key, 0) })
		if index < 0 || !selectsNode(slots[index].NodeName) {
			continue
		}
		slog.Warn("replacing a corrupt member record with its copy on the disk", "node", slots[index].NodeName, "incarnation", slots[index].Incarnation)
		var operation kv.Operation
		operation.RequireRevision(pair.Key, pair.ModRevision)
		operation.Put(pair.Key, slots[index].Encode())
		if _, err := client.Apply(ctx, &operation); ignoreConflict(err) != nil {
			return err
		}
	}
	return nil
}
