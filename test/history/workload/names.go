package workload

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/history"
)

// The Names workload creates, links, renames and removes files and directories at a few paths.

func prepareNames(directory string, group int) error {
	root := filepath.Join(directory, formatGroup(history.Names, group))
	return cmp.Or(os.MkdirAll(root+"/p", 0o755), os.MkdirAll(root+"/q", 0o755))
}

func newNamesStep(c *client) func() {
	actions := []history.Action{
		history.Create, history.CreateExclusive, history.CreateExclusive, history.Mkdir,
		history.Unlink, history.Unlink, history.Unlink, history.Rmdir, history.Rmdir, history.Rmdir,
		history.Rename, history.Rename, history.RenameNoReplace, history.RenameExchange,
		history.Open, history.Open, history.Open, history.Stat, history.Stat, history.Stat, history.List,
	}
	return func() {
		slots := c.random.Perm(len(history.NameSlots))
		request := operation{Object: c.chooseNearbyGroup(), Action: actions[c.random.IntN(len(actions))], Name: history.NameSlots[slots[0]]}
		path, target := request.Object+"/"+request.Name, history.NameSlots[slots[1]]
		switch request.Action {
		case history.Create, history.CreateExclusive, history.Open:
			c.openName(request, target)
		case history.Mkdir:
			c.recordAnswer(request, func() error { return unix.Mkdirat(c.root, path, 0o755) }, unix.EEXIST)
		case history.Unlink:
			c.recordAnswer(request, func() error { return unix.Unlinkat(c.root, path, 0) }, unix.ENOENT, unix.EISDIR)
		case history.Rmdir:
			c.recordAnswer(request, func() error { return unix.Unlinkat(c.root, path, unix.AT_REMOVEDIR) }, unix.ENOENT, unix.ENOTDIR, unix.ENOTEMPTY)
		case history.Stat:
			c.recordStat(request)
		case history.List:
			c.recordList(operation{Object: request.Object, Name: filepath.Dir(request.Name)})
		default:
			request.Target = target
			c.recordRename(request, unix.ENOENT, unix.EEXIST, unix.EISDIR, unix.ENOTDIR, unix.ENOTEMPTY)
		}
	}
}

func auditNames(c *client) {
	for _, group := range c.listGroups() {
		for _, name := range history.NameSlots {
			c.recordStat(operation{Object: group, Action: history.Stat, Name: name})
		}
		c.recordList(operation{Object: group, Name: "p"})
		c.recordList(operation{Object: group, Name: "q"})
	}
}

// openName opens or creates a name, and then uses the descriptor. A hard link and the child of a
// directory go through a descriptor because the kernel does not resolve a path atomically.
func (c *client) openName(request operation, target string) {
	flags := map[history.Action]int{history.Create: unix.O_CREAT, history.CreateExclusive: unix.O_CREAT | unix.O_EXCL}[request.Action]
	fd := -1
	opened := c.record(request, func(result *operation) (err error) {
		if fd, err = c.openPath(request.Object+"/"+request.Name, flags); err != nil {
			return acceptAnswer(result, err, unix.ENOENT, unix.EEXIST, unix.EISDIR)
		}
		var stat unix.Stat_t
		for err = unix.EINTR; errors.Is(err, unix.EINTR); { // EINTR would say that the open had no effect.
			err = unix.Fstat(fd, &stat)
		}
		storeStat(result, &stat)
		return err
	})
	if fd < 0 {
		return
	}
	defer c.recordClose(operation{Object: request.Object}, descriptor{fd: fd, openedAt: opened.Call})
	if opened.HasFailed() || request.Action != history.Open {
		return
	}
	next := operation{Object: request.Object, Inode: opened.Inode, OpenedAt: opened.Call}
	switch {
	case !opened.IsDirectory:
		next.Action, next.Target = history.Link, target
		c.recordAnswer(next, func() error {
			return unix.Linkat(unix.AT_FDCWD, fmt.Sprintf("/proc/self/fd/%d", fd), c.root, request.Object+"/"+target, unix.AT_SYMLINK_FOLLOW)
		}, unix.ENOENT, unix.EEXIST)
	case c.chooseOneIn(3):
		next.Action = history.CreateChild
		c.recordAnswer(next, func() error { return unix.Mknodat(fd, "child", unix.S_IFREG|0o644, 0) }, unix.ENOENT, unix.EEXIST)
	default:
		next.Action = history.UnlinkChild
		c.recordAnswer(next, func() error { return unix.Unlinkat(fd, "child", 0) }, unix.ENOENT)
	}
}

// recordAnswer records a call whose only result is success or one of answers.
func (c *client) recordAnswer(request operation, call func() error, answers ...unix.Errno) operation {
	return c.record(request, func(result *operation) error { return acceptAnswer(result, call(), answers...) })
}

func (c *client) recordStat(request operation) {
	c.record(request, func(result *operation) error {
		var stat unix.Stat_t
		err := statAt(c.root, request.Object+"/"+request.Name, &stat)
		storeStat(result, &stat)
		return acceptAnswer(result, err, unix.ENOENT)
	})
}

func (c *client) recordRename(request operation, answers ...unix.Errno) operation {
	flags := map[history.Action]uint{history.RenameNoReplace: unix.RENAME_NOREPLACE, history.RenameExchange: unix.RENAME_EXCHANGE}[request.Action]
	return c.recordAnswer(request, func() error {
		return unix.Renameat2(c.root, request.Object+"/"+request.Name, c.root, request.Object+"/"+request.Target, flags)
	}, answers...)
}
