package fusefs

import (
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/nodeid"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/internal/wait"
)

// The lookup of a directory's new name would invalidate the dentry of another moved directory that still has that name, and detach
// the mounts below it. So that occupant first gets its own stored name, by a move or by an exchange of the two.

// errCyclicMove means that a name can only be vacated after the move that needs it.
var errCyclicMove = errors.New("the moves of the dentries depend on each other")

// isCyclicMove includes the kernel's errors for a move (ELOOP) or an exchange (EINVAL) that would put a dentry below itself.
func isCyclicMove(err error) bool {
	return errors.Is(err, errCyclicMove) || errors.Is(err, unix.ELOOP) || errors.Is(err, unix.EINVAL)
}

// renameFollower is one attempt to move a dentry, and those on which that depends. It runs in runningFollowers.runAttempt.
type renameFollower struct {
	*operations
	root string
	// movingNodes has the occupants whose moves wait for the present one.
	movingNodes map[uint64]bool
	// hasMetLocalRename means that an occupant has the name of a running rename through this mount. The kernel applies that only
	// after the reply, and other nodes do not wait for that. So a cycle can end without a move.
	hasMetLocalRename bool
	// isRepeated means that several attempts have failed while no name has changed.
	isRepeated bool
	// releases close the descriptors that are roots of paths.
	releases []func()
}

func (f *renameFollower) releasePaths() {
	for _, release := range f.releases {
		release()
	}
}

// isStoredAt reports whether the volume has directory under entry.
func (o *operations) isStoredAt(directory *vfs.Attributes, entry nodeid.Entry) bool {
	return directory.Links > 0 && directory.Name == entry.Name && directory.Parent == o.getInode(entry.Parent)
}

// followDirectory gives the dentry of node the name of directory, after its ancestors.
func (f *renameFollower) followDirectory(ctx context.Context, ancestors []vfs.Attributes, node uint64, directory *vfs.Attributes) error {
	parentPath, err := f.followPath(ctx, ancestors)
	if err != nil {
		return err
	}
	return f.followComponent(ctx, parentPath, node, directory)
}

// followPath gives each of ancestors its name, from the root down, and returns a path of the last one. One whose name a waiting
// occupant has was renamed after that, as in "mv a b/x; mv b a". It keeps its old name for now, and the path starts at its dentry.
// So does one that the kernel still has above its new parent.
func (f *renameFollower) followPath(ctx context.Context, ancestors []vfs.Attributes) (mountPath, error) {
	path, isReachable := mountPath{root: f.root}, true
	for index := range ancestors {
		ancestor, err := &ancestors[index], errCyclicMove
		if isReachable {
			err = f.followComponent(ctx, path, f.findStaleNode(ancestor), ancestor)
		}
		if err == nil {
			path.names = append(path.names, ancestor.Name)
		} else if !isCyclicMove(err) {
			return mountPath{}, err
		} else if path.root, err = f.openKnownDirectory(ctx, ancestor.Inode); err != nil {
			return mountPath{}, err
		} else {
			path.names, isReachable = nil, path.root != ""
		}
	}
	if !isReachable {
		return mountPath{}, errCyclicMove
	}
	return path, nil
}

// openKnownDirectory returns a path of the dentry that the kernel has of inode, or "" if it has none.
func (f *renameFollower) openKnownDirectory(ctx context.Context, inode uint64) (string, error) {
	for _, node := range append(f.server.directories.ListAliases(inode), inode) {
		if !f.server.directories.HasNode(node) {
			continue
		}
		var path string
		release, err := runOnIsolatedThread(ctx, func() error {
			descriptor, err := f.openByOldNames(f.root, node)
			path = f.server.proc.GetDescriptorPath(uint32(unix.Gettid()), descriptor)
			return err
		})
		if f.releases = append(f.releases, release); errors.Is(err, unix.EPERM) {
			continue // Only a handle leads to the dentry, and this process may not open one.
		} else if err != nil {
			return "", err
		}
		return path, nil
	}
	return "", nil
}

// openByOldNames opens the dentry of node by the names that the kernel has, which its lookups confirm, or by its handle if they lead
// elsewhere or through a removed directory of which this node has no record. It needs an isolated thread.
func (o *operations) openByOldNames(root string, node uint64) (int, error) {
	if names, isKnown := o.server.directories.AppendReversedPath(nil, node); isKnown && o.server.directories.IsReachable(node) {
		thread := uint32(unix.Gettid())
		slices.Reverse(names)
		o.oldNameWalks.Set(thread, &node)
		descriptor, err := mountPath{root, names}.openDirectory(func() {})
		if o.oldNameWalks.Remove(thread, &node); !errors.Is(err, unix.ENOMEM) { // See confirmDentry.
			return descriptor, err
		}
	}
	return o.openHandleBelow(root, node)
}

// openHandleBelow is openByNodeID for the mount of root.
func (o *operations) openHandleBelow(root string, node uint64) (int, error) {
	directory, err := unix.Open(root, unix.O_DIRECTORY, 0)
	if err != nil {
		return -1, err
	}
	defer unix.Close(directory)
	handle := binary.NativeEndian.AppendUint32(binary.NativeEndian.AppendUint32(nil, uint32(node>>32)), uint32(node))
	descriptor, err := unix.OpenByHandleAt(directory, unix.NewFileHandle(fuseHandleType, append(handle, 0, 0, 0, 0)), unix.O_PATH)
	if errors.Is(err, fs.ErrPermission) {
		o.isDeniedHandles.Store(true)
	}
	return descriptor, err
}

// confirmDentry answers a LOOKUP of openByOldNames. Its errors invalidate nothing.
func (o *operations) confirmDentry(ctx context.Context, entry nodeid.Entry, out *fuse.EntryOut) fuse.Status {
	node, inode := o.server.directories.FindNode(entry)
	if node == 0 { // fuse_dentry_revalidate treats ENOMEM like EINTR, but isBusyLookup does not, so an unhashed dentry ends the attempts.
		return fuse.Status(unix.ENOMEM)
	}
	attributes, err := o.fs.GetNeededAttributes(ctx, inode, func() bool { return false })
	if err != nil {
		return fuse.Status(unix.ENOMEM)
	} else if o.moveLog.isMoving(inode) || o.server.directories.GetEntry(node) != entry || !o.server.directories.TryRepeatLookup(node) {
		return fuse.EINTR
	}
	out.NodeId, out.Attr = node, o.describeNode(node, &attributes)
	return fuse.OK
}

// followComponent vacates the name of directory in parentPath, and moves node there unless that is 0.
func (f *renameFollower) followComponent(ctx context.Context, parentPath mountPath, node uint64, directory *vfs.Attributes) error {
	for _, parent := range append(f.server.directories.ListAliases(directory.Parent), directory.Parent) {
		entry := nodeid.Entry{Parent: parent, Name: directory.Name}
		occupant, inode := f.findStaleOccupant(ctx, entry, directory.Inode)
		if occupant == 0 {
			continue
		}
		err := f.moveOccupant(ctx, parentPath, &exchangedDentry{node: occupant, inode: inode, entry: entry}, node, directory)
		switch {
		case err == nil:
			continue
		case isCyclicMove(err) && len(f.movingNodes) > 0:
			return err // The move of an outer occupant may not need this name.
		case errors.Is(err, errCyclicMove) && f.hasMetLocalRename:
			return unix.ESTALE
		case isBusyLookup(err), errors.Is(err, unix.ENOENT), errors.Is(err, unix.EEXIST), errors.Is(err, unix.ENOMEM), ctx.Err() != nil:
			return err // The next attempt reads the names again.
		case !f.isRepeated && isCyclicMove(err):
			return err // The names can be from before and after an overlapping rename.
		}
		// The kernel refuses the exchange, or it has missed several renames of one directory. The occupant's own broadcast replaces this name.
		if err := f.lookUpForMove(ctx, &dentryMove{node: occupant, inode: inode}, parentPath, getSubstituteName(occupant)); err != nil && !errors.Is(err, unix.ENOENT) {
			return err
		}
	}
	return f.moveToName(ctx, parentPath, node, directory)
}

// moveOccupant gives occupant, which is in parentPath, its stored name. If node has that, the two are exchanged.
func (f *renameFollower) moveOccupant(ctx context.Context, parentPath mountPath, occupant *exchangedDentry, node uint64, directory *vfs.Attributes) error {
	attributes, err := f.fs.GetNeededAttributes(ctx, occupant.inode, func() bool { return false })
	if r := f.server.localRenames.Get(occupant.entry); r != nil && !wait.IsClosed(r.finished) {
		f.hasMetLocalRename = true
	}
	if err != nil || !f.needsMove(occupant.node, &attributes) {
		return unix.ESTALE // The state has changed since findStaleOccupant.
	} else if f.movingNodes[occupant.node] {
		return errCyclicMove
	}
	f.movingNodes[occupant.node] = true
	defer delete(f.movingNodes, occupant.node)
	ancestors, _, err := f.readPathComponents(ctx, attributes.Parent)
	if err != nil {
		return err
	}
	entry := f.server.directories.GetEntry(node)
	if node == 0 || !f.isStoredAt(&attributes, entry) {
		return f.followDirectory(ctx, ancestors, occupant.node, &attributes)
	}
	otherPath, err := f.followPath(ctx, ancestors)
	if err != nil {
		return err
	}
	return f.exchangeDentries(ctx, &dentryExchange{usesOldNames: parentPath.root != f.root || otherPath.root != f.root, sides: [2]exchangedDentry{
		{node: node, inode: directory.Inode, entry: entry, parentNames: otherPath.names},
		{node: occupant.node, inode: occupant.inode, entry: occupant.entry, parentNames: parentPath.names},
	}})
}
