package lock

import (
	"context"
	"math"
	"slices"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// Broadcast returns once each other member that may have the kernel of one of inodeReaders has committed PlanAcknowledgement, has lost
// its lease, or is skipped. Unknown readers stand for all members. An incarnation must make one call at a time for each inode and kind.
//
// A rejoin or a reload passes a kernel on to an incarnation with a higher id. The latter joins before its predecessor leaves, and that can
// leave without an acknowledgement. So the members are listed again after each delivery.
func (m *Manager) Broadcast(ctx context.Context, inode uint64, kind meta.BroadcastKind, inodeReaders kv.Readers) error {
	for notified := map[uint64]bool{m.incarnation.ID: true}; ; {
		members, err := m.listLiveMembers(ctx)
		if err != nil {
			return err
		}
		recipients := slices.DeleteFunc(selectKernelHolders(members, inodeReaders), func(id uint64) bool { return notified[id] })
		for pending := range slices.Chunk(recipients, kv.MaxWidth) {
			if err := m.deliverNotification(ctx, &notification{sender: m.incarnation, inode: inode, pending: slices.Clone(pending), isSkippable: true, endsWithLease: true, suffix: uint64(kind)}); err != nil {
				return err
			}
		}
		if len(recipients) == 0 || len(inodeReaders) == 0 {
			return nil
		}
		for _, id := range recipients {
			notified[id] = true
		}
	}
}

func (m *Manager) listLiveMembers(ctx context.Context) (members []uint64, _ error) {
	snapshot, err := m.incarnation.Client.Read(ctx, kv.Query{Span: kv.Prefix(meta.ClassAlive.Key()), KeysOnly: true})
	if err != nil {
		return nil, err
	}
	for _, pair := range snapshot.Results[0].Pairs {
		members = append(members, meta.GetKeyNumber(pair.Key, 0))
	}
	return members, nil
}

// selectKernelHolders overwrites members with those that are in inodeReaders, or have joined after one that is no longer in members.
func selectKernelHolders(members []uint64, inodeReaders kv.Readers) []uint64 {
	if len(inodeReaders) == 0 {
		return members
	}
	firstEnded := uint64(math.MaxUint64)
	for _, id := range inodeReaders {
		if !slices.Contains(members, id) {
			firstEnded = min(firstEnded, id)
		}
	}
	return slices.DeleteFunc(members, func(id uint64) bool { return id < firstEnded && !slices.Contains(inodeReaders, id) })
}
