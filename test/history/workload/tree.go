package workload

import (
	"os"
	"path"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/history"
)

// The Tree workload moves directories into each other, and resolves paths through them. Each
// client works from the paths that it last saw, which other clients keep invalidating.

func prepareTree(directory string, group int) error {
	for _, name := range history.TreeDirectories {
		if err := os.MkdirAll(path.Join(directory, formatGroup(history.Tree, group), name), 0o755); err != nil {
			return err
		}
	}
	return nil
}

func newTreeStep(c *client) func() {
	var group string
	var paths []string
	return func() {
		if len(paths) < 2 || c.chooseOneIn(5) {
			group = c.chooseNearbyGroup()
			paths = c.walkTree(group, ".", 0)
			return
		}
		source := paths[1+c.random.IntN(len(paths)-1)]
		if !c.chooseOneIn(3) {
			c.recordStat(operation{Object: group, Action: history.Stat, Name: source})
			c.recordParent(group, source)
			return
		}
		target := path.Join(paths[c.random.IntN(len(paths))], path.Base(source))
		request := operation{Object: group, Action: history.RenameNoReplace, Name: source, Target: target}
		if c.recordRename(request, unix.ENOENT, unix.EEXIST, unix.EINVAL).Answer == "" {
			paths = append(paths, target)
		}
	}
}

// recordParent resolves ".." through a descriptor of directory, which stays open while that moves.
func (c *client) recordParent(group, directory string) {
	key := path.Join(group, path.Base(directory))
	file, isOpen := c.retained[key]
	if !isOpen {
		c.record(operation{Object: group, Action: history.Open, Name: directory}, func(result *operation) error {
			fd, err := c.openPath(path.Join(group, directory), unix.O_PATH)
			if err == nil {
				c.retainDescriptor(key, descriptor{fd: fd, openedAt: result.Call})
			}
			return acceptAnswer(result, err, unix.ENOENT)
		})
		return
	}
	c.record(operation{Object: group, Action: history.StatParent, Name: path.Base(directory)}, func(result *operation) error {
		var stat unix.Stat_t
		err := unix.Fstatat(file.fd, "..", &stat, 0)
		result.Inode = stat.Ino
		return err
	})
}

func auditTree(c *client) {
	for _, group := range c.listGroups() {
		c.recordStat(operation{Object: group, Action: history.Stat, Name: "."})
		c.walkTree(group, ".", 0)
	}
}

// walkTree returns directory and the paths of its descendants.
func (c *client) walkTree(group, directory string, depth int) []string {
	paths := []string{directory}
	if depth > len(history.TreeDirectories) || c.hasFailed {
		return paths
	}
	for _, entry := range c.recordList(operation{Object: group, Name: directory}, unix.ENOENT).Entries {
		paths = append(paths, c.walkTree(group, path.Join(directory, entry.Name), depth+1)...)
	}
	return paths
}
