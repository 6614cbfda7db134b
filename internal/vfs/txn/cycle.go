package txn

import (
	"syscall"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
)

// DirectoryMove gives a directory another parent.
type DirectoryMove struct {
	Directory Binding
	NewParent uint64
}

// maxAncestorConditions leaves room in an operation for the other conditions of a rename.
const maxAncestorConditions = kv.MaxWidth - 40

// RequireNoCycle proves that no directory moves below itself. Only such moves change ancestry, and
// each rewrites the topology key, so the walk is valid if that key is unchanged at commit. It is also valid
// if the ancestors' records are. Attempts alternate, so that neither unrelated moves nor changes of an ancestor starve it.
func (t *Transaction) RequireNoCycle(moves []DirectoryMove) error {
	if len(moves) == 0 || (!t.isFresh && t.tryRequireRememberedAncestors(moves)) {
		return nil
	}
	topologyKey := meta.ClassTopology.Key()
	topology, err := t.manager.incarnation.Client.ReadKey(t.ctx, topologyKey)
	if err != nil {
		return err
	}
	var ancestors []*meta.Inode
	testsAncestors := t.attempt%2 == 1
	for _, move := range moves {
		for ancestor := move.NewParent; ancestor != meta.RootInode; {
			snapshot, err := t.manager.incarnation.Client.Read(t.ctx, kv.Get(meta.ClassInode.Key(ancestor)), kv.Get(topologyKey))
			if err != nil {
				return err
			}
			record, err := metacache.DecodeLiveInode(snapshot.Results[0].GetFirst())
			testsAncestors = testsAncestors && len(ancestors) < maxAncestorConditions && ancestor != move.Directory.Inode.GetNumber()
			switch {
			case metacache.IsGone(err) || (!testsAncestors && snapshot.Results[1].GetFirst().ModRevision != topology.ModRevision):
				return kv.ErrConflict
			case err != nil:
				return err
			case ancestor != move.Directory.Inode.GetNumber():
				ancestor, ancestors = record.Parent, append(ancestors, record)
			default:
				return syscall.EINVAL
			}
		}
	}
	if t.rewriteTopology(); !testsAncestors {
		t.RequireRevision(topologyKey, topology.ModRevision)
		return nil
	}
	t.requireAncestors(ancestors)
	return nil
}

// tryRequireRememberedAncestors is RequireNoCycle without a read. It reports false, and adds nothing, unless the remembered records show no cycle.
func (t *Transaction) tryRequireRememberedAncestors(moves []DirectoryMove) bool {
	var ancestors []*meta.Inode
	for _, move := range moves {
		for ancestor := move.NewParent; ancestor != meta.RootInode; ancestor = ancestors[len(ancestors)-1].Parent {
			n := t.manager.config.Table.Find(ancestor)
			if n == nil || n.GetRecord() == nil || n == move.Directory.Inode || len(ancestors) == maxAncestorConditions {
				return false
			}
			ancestors = append(ancestors, n.GetRecord())
		}
	}
	t.rewriteTopology()
	t.requireAncestors(ancestors)
	return true
}

func (t *Transaction) requireAncestors(ancestors []*meta.Inode) {
	for _, record := range ancestors {
		t.RequireRevision(meta.ClassInode.Key(record.Number), record.Revision)
	}
}

// MakeBroadcastExclusive follows RequireNoCycle. It gives the rename's broadcast the value meta.ExclusiveBroadcast, and adds the
// condition that no other such rename commits after this call. The caller must then check that none is still being broadcast.
func (t *Transaction) MakeBroadcastExclusive() error {
	topologyKey := meta.ClassTopology.Key()
	topology, err := t.manager.incarnation.Client.ReadKey(t.ctx, topologyKey)
	if err != nil {
		return err
	}
	t.RequireRevision(topologyKey, topology.ModRevision)
	t.rewriteTopology()
	t.isBroadcastExclusive = true
	return nil
}

func (t *Transaction) rewriteTopology() {
	if !t.rewritesTopology {
		t.rewritesTopology = true
		t.Put(meta.ClassTopology.Key(), nil)
	}
}
