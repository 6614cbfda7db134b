package fusefs

import (
	"context"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/childcall"
	"github.com/leasefs/leasefs/internal/vfs"
)

// mountPath is the path of a directory on this node's own mount. A tree can be deeper than PATH_MAX, so names is never joined.
type mountPath struct {
	// root is the mount point, or the path in /proc of a clone of the mount.
	root  string
	names []string
}

// openDirectory returns an O_PATH descriptor, and calls noteProgress after each component. It follows no symbolic link below
// p.root, and needs an isolated thread. Like any path walk, it makes a mount busy, so the caller must close the result promptly.
func (p mountPath) openDirectory(noteProgress func()) (int, error) {
	const flags = unix.O_PATH | unix.O_DIRECTORY | unix.O_CLOEXEC
	directory, err := unix.Open(p.root, flags, 0)
	for index := 0; err == nil && index < len(p.names); index++ {
		parent := directory
		directory, err = childcall.Openat(parent, p.names[index], flags|unix.O_NOFOLLOW, 0)
		_ = unix.Close(parent)
		noteProgress()
	}
	return directory, err
}

// lookUpChild has the kernel resolve name in p. It has the requirements of openDirectory, and leaves no descriptor open.
func (p mountPath) lookUpChild(name string, noteProgress func()) error {
	parent, err := p.openDirectory(noteProgress)
	if err != nil {
		return err
	}
	defer unix.Close(parent)
	return childcall.Statx(parent, name, unix.AT_STATX_DONT_SYNC|unix.AT_SYMLINK_NOFOLLOW, unix.STATX_BASIC_STATS, new(unix.Statx_t))
}

// maxCycleCount is the number of cycles after which listPathComponents takes the stored parents as corrupt. Fewer can result from
// renames between its reads.
const maxCycleCount = 8

// listPathComponents returns the directories from a child of the root down to inode. Concurrent renames can make the result wrong.
func listPathComponents(inode uint64, readAttributes func(inode uint64) (vfs.Attributes, error)) (components []vfs.Attributes, _ error) {
	visited, cycleCount := map[uint64]bool{}, 0
	for ancestor := inode; ancestor != fuse.FUSE_ROOT_ID; {
		if visited[ancestor] {
			if cycleCount++; cycleCount == maxCycleCount {
				return nil, unix.ELOOP
			}
			clear(visited)
			ancestor, components = inode, nil
		}
		attributes, err := readAttributes(ancestor)
		if err != nil {
			return nil, err
		} else if attributes.Links == 0 {
			return nil, unix.ENOENT
		}
		visited[ancestor] = true
		ancestor, components = attributes.Parent, append(components, attributes)
	}
	slices.Reverse(components)
	return components, nil
}

// readPathComponents is listPathComponents for the volume, and also returns the name of each component.
func (o *operations) readPathComponents(ctx context.Context, inode uint64) (components []vfs.Attributes, names []string, err error) {
	components, err = listPathComponents(inode, func(inode uint64) (vfs.Attributes, error) {
		return o.fs.GetNeededAttributes(ctx, inode, func() bool { return false })
	})
	for index := range components {
		names = append(names, components[index].Name)
	}
	return components, names, err
}
