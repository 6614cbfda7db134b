package fusefs

import (
	"context"
	"errors"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/nodeid"
	"github.com/leasefs/leasefs/internal/vfs"
)

// The lookup of a directory's new name would invalidate the dentry of another moved directory that still has that name, and detach
// the mounts below it. So that occupant first gets its own stored name, by a move or by an exchange of the two.

// errCyclicMove means that a dentry can only move after itself.
var errCyclicMove = errors.New("the moves of the dentries depend on each other")

// renameFollower is one attempt to move a dentry, and those on which that depends. It requires followingRename.
type renameFollower struct {
	*operations
	root string
	// movingNodes has the node ids whose moves wait for the present one.
	movingNodes map[uint64]bool
}

func listNames(components []vfs.Attributes) (names []string) {
	for index := range components {
		names = append(names, components[index].Name)
	}
	return names
}

// isStoredAt reports whether the volume has directory under entry.
func (o *operations) isStoredAt(directory *vfs.Attributes, entry nodeid.Entry) bool {
	return directory.Links > 0 && directory.Name == entry.Name && directory.Parent == o.getInode(entry.Parent)
}

// followPath gives each of components its name, from the root down. lastNode, unless it is 0, selects the dentry of the last one.
func (f *renameFollower) followPath(ctx context.Context, components []vfs.Attributes, lastNode uint64) error {
	names := listNames(components)
	for index := range components {
		directory, parentPath, node := &components[index], mountPath{f.root, names[:index]}, lastNode
		if node == 0 || index < len(components)-1 {
			node = f.findStaleNode(directory)
		}
		if err := f.vacateName(ctx, parentPath, node, directory); err != nil {
			return err
		} else if err := f.moveToName(ctx, parentPath, node, directory); err != nil {
			return err
		}
	}
	return nil
}

// vacateName moves each other directory's dentry from the name of directory, whose stale dentry is node, or 0.
func (f *renameFollower) vacateName(ctx context.Context, parentPath mountPath, node uint64, directory *vfs.Attributes) error {
	for _, parent := range append(f.server.directories.ListAliases(directory.Parent), directory.Parent) {
		entry := nodeid.Entry{Parent: parent, Name: directory.Name}
		occupant, inode := f.findStaleOccupant(ctx, entry, directory.Inode)
		if occupant == 0 {
			continue
		}
		err := f.moveOccupant(ctx, &exchangedDentry{node: occupant, inode: inode, entry: entry, parentNames: parentPath.names}, node, directory)
		if err == nil {
			continue
		} else if isBusyLookup(err) || errors.Is(err, unix.ENOENT) || errors.Is(err, unix.EEXIST) || ctx.Err() != nil {
			return err // The next attempt reads the names again.
		}
		// The kernel refuses the exchange, or the moves form a cycle. The occupant's own broadcast replaces the substitute name.
		if err := f.lookUpForMove(ctx, &dentryMove{node: occupant, inode: inode}, parentPath, getSubstituteName(occupant)); err != nil && !errors.Is(err, unix.ENOENT) {
			return err
		}
	}
	return nil
}

// moveOccupant gives occupant its stored name. If node has that, the two are exchanged.
func (f *renameFollower) moveOccupant(ctx context.Context, occupant *exchangedDentry, node uint64, directory *vfs.Attributes) error {
	attributes, err := f.fs.GetNeededAttributes(ctx, occupant.inode, func() bool { return false })
	if err != nil || !f.needsMove(occupant.node, &attributes) {
		return unix.ESTALE // The state has changed since findStaleOccupant.
	} else if f.movingNodes[occupant.node] {
		return errCyclicMove
	}
	f.movingNodes[occupant.node] = true
	defer delete(f.movingNodes, occupant.node)
	ancestors, names, err := f.readPathComponents(ctx, attributes.Parent)
	if err != nil {
		return err
	}
	entry := f.server.directories.GetEntry(node)
	if node == 0 || !f.isStoredAt(&attributes, entry) {
		return f.followPath(ctx, append(ancestors, attributes), occupant.node)
	} else if err := f.followPath(ctx, ancestors, 0); err != nil {
		return err
	}
	return f.exchangeDentries(ctx, &dentryExchange{sides: [2]exchangedDentry{
		{node: node, inode: directory.Inode, entry: entry, parentNames: names},
		{node: occupant.node, inode: occupant.inode, entry: occupant.entry, parentNames: occupant.parentNames},
	}})
}
