package membership

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// diskOwner is the disk.Owner of an incarnation.
type diskOwner struct {
	incarnation  *Incarnation
	isBlockInUse func(ctx context.Context, offset int64, age time.Duration) (bool, error)
}

// EnableResumption lets the incarnation outlast a restart of its disk server. isBlockInUse is disk.Owner.IsBlockInUse.
func (i *Incarnation) EnableResumption(isBlockInUse func(ctx context.Context, offset int64, age time.Duration) (bool, error)) {
	if writer, isResumable := i.Writer.(fence.ResumableWriter); isResumable {
		writer.SetOwner(diskOwner{i, isBlockInUse})
	}
}

func (o diskOwner) IsBlockInUse(ctx context.Context, offset int64, age time.Duration) (bool, error) {
	return o.isBlockInUse(ctx, offset, age)
}

// ConfirmMembership relies on the order of each fence. One in this store follows the deletion of the alive key, and
// the last one by the recovery of another copy follows its stamp; see fenceResumableNodes.
func (o diskOwner) ConfirmMembership(ctx context.Context) (isMember bool, err error) {
	i := o.incarnation
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(i.Lifetime, cancel)()
	if _, _, err = i.checkGeneration(ctx); err == nil {
		alive, readErr := i.Client.ReadKey(ctx, meta.ClassAlive.Key(i.ID))
		isMember, err = alive.Exists(), readErr
	}
	if i.Lifetime.Err() != nil {
		return false, nil
	}
	return isMember, err
}

// fenceResumableNodes repeats the fences of a recovery after its stamp. Until then such a node, which may be a member of another
// copy of the store, could regain its access through a restart of its disk server. It omits a fence after which this store
// has advanced the generation, because each copy that lacks it is outdated.
func fenceResumableNodes(ctx context.Context, config Config) error {
	snapshot, err := config.Client.Read(ctx, kv.Get(meta.ClassGeneration.Key()), meta.RetainedAreas.GetQuery())
	if err != nil {
		return err
	}
	var fences errgroup.Group
	isFenced := map[string]bool{}
	for _, pair := range snapshot.Results[1].Pairs {
		retention, _ := meta.DecodeRetention(pair) // fsck reports it.
		if pair.ModRevision < snapshot.Results[0].GetFirst().ModRevision || !fence.Identity(retention.FenceIdentity).IsResumable() || isFenced[retention.NodeName] {
			continue
		}
		isFenced[retention.NodeName] = true
		fences.Go(func() error {
			if err := config.Fence.Fence(ctx, retention.FenceIdentity); err != nil {
				return fmt.Errorf("fence node %q again: %w; if its host is off, run 'leasefs fence release %[1]s' first", retention.NodeName, err)
			}
			return nil
		})
	}
	return fences.Wait()
}
