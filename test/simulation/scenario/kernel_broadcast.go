package scenario

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/model"
	"github.com/leasefs/leasefs/test/simulation/random"
)

// The simulated kernel has no copy of an owner, and no working directory. It only counts the broadcasts that it receives.

func (k *kernel) MayHaveOldOwner(ctx context.Context, inode uint64) (bool, error) {
	return false, k.FollowRename(ctx, inode)
}

func (k *kernel) FollowRename(_ context.Context, inode uint64) error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.broadcastCounts[inode]++
	return nil
}

// ListDirectories returns those for which countBroadcasts has been called.
func (k *kernel) ListDirectories() []uint64 {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return slices.Sorted(maps.Keys(k.broadcastCounts))
}

func (*kernel) ListFiles(context.Context) []uint64 { return nil }
func (*kernel) DropACLs()                          {}

func (k *kernel) countBroadcasts(inode uint64) int {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	count := k.broadcastCounts[inode]
	k.broadcastCounts[inode] = count
	return count
}

// watchBroadcasts makes a directory that no other client changes, and has random nodes look it up, rename it and change its group.
// After each success, every other kernel that has had the directory must have got the broadcast, unless its node has lost its lease or is skipped.
func (c *client) watchBroadcasts() {
	const changeCount = 3
	defer func(original *process) { c.current = original }(c.current)
	path := model.Path{Parent: meta.RootInode, Name: fmt.Sprint("w", c.advanceTime())}
	inode, isCreated := c.makeInode(path, syscall.S_IFDIR|0o755, "")
	holders := []*process{c.current}
	for index := 0; isCreated && index < changeCount; index++ {
		time.Sleep(c.random.DrawDuration(time.Millisecond, 4*time.Second))
		if c.current = random.Choose(c.random, c.nodes...).process.Load(); c.current == nil {
			return
		} else if c.random.DrawBool(0.3) {
			c.scanDirectory()
		}
		if _, exists := c.lookUp(path); !exists {
			return
		} else if holders = append(holders, c.current); c.random.DrawBool(0.5) {
			c.current = random.Choose(c.random, holders...)
		}
		followers, counts := make([]follower, len(holders)), make([]int, len(holders))
		for index, holder := range holders {
			followers[index], counts[index] = holder.getOrigin().startFollowing(), holder.kernel.countBroadcasts(inode)
		}
		if c.current.hasCrashed.Load() || !c.makeBroadcastChange(inode, &path) {
			return
		}
		for index, holder := range followers {
			if holder.process != c.current && holder.hasMissedChange(func() bool { return holder.kernel.countBroadcasts(inode) != counts[index] }) {
				c.failf("the kernel of %s has directory %x, but has not got the broadcast of %s", holder.name, inode, c.current.name)
			}
		}
	}
}

// makeBroadcastChange renames the directory at path or gives it another group, and reports whether that has succeeded.
func (c *client) makeBroadcastChange(inode uint64, path *model.Path) bool {
	if c.random.DrawBool(0.5) {
		source, from := *path, c.current.getOrigin()
		path.Name = fmt.Sprint("w", c.advanceTime())
		// A later incarnation has no record of the broadcast, and fusefs then fails the call.
		return c.renameEntry(source, *path, vfs.RenameReplace) && from.fs.WaitForRenameBroadcast(inode) == nil && from.incarnationID != 0 && from == c.current.getOrigin()
	}
	attributes, exists := c.statInode(inode)
	var err error // A call that is interrupted after its change also counts as a success of the operation.
	mode := uint32(0o755)
	return exists && c.callNamespace(&model.NameOperation{Kind: model.Chmod, Inode: inode, Mode: mode}, func(ctx context.Context, fs *vfs.FileSystem) error {
		_, err = fs.SetAttributes(ctx, inode, vfs.AttributeChange{Mode: &mode, GID: new((attributes.GID + 1) % groupCount)})
		return err
	}) && err == nil
}
