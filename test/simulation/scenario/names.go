package scenario

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/model"
	"github.com/leasefs/leasefs/test/simulation/random"
)

const xattrName = "user.simulation"

var (
	directoryNames = []string{"d", "e"}
	nameErrnos     = []syscall.Errno{
		syscall.ENOENT, syscall.EEXIST, syscall.ENOTDIR, syscall.EISDIR, syscall.ENOTEMPTY, syscall.EINVAL, syscall.EPERM,
		syscall.ENODATA, syscall.ESTALE, model.ErrAnyErrno,
	}
)

// callNamespace records a call that fills in the results of operation, and reports whether it succeeded.
func (c *client) callNamespace(operation *model.NameOperation, call func(context.Context, *vfs.FileSystem) error) bool {
	from := c.current.getOrigin()
	if operation.IsMutation() {
		defer from.kernel.startLocalChange()()
	}
	err := c.invoke(&operation.Interval, func(ctx context.Context) error { return call(ctx, from.fs) })
	c.logf("client%d: %s error=%v", c.index, operation, err)
	result := from.classify(err, operation, nameErrnos...)
	if result == rejected {
		errors.As(err, &operation.Errno)
	}
	if result == failed && operation.IsMutation() && !errors.Is(err, vfs.ErrIncompleteFile) {
		c.markUnknown(&operation.Interval)
	}
	if result == succeeded || result == rejected || operation.IsUnknown {
		c.addNameOperation(operation)
	}
	if result == failed {
		c.backOffAfterFailure()
	}
	return result == succeeded
}

// recordAttributes records attributes as a read of the inode, and of the size of a regular file.
func (c *client) recordAttributes(interval model.Interval, attributes vfs.Attributes) {
	c.addNameOperation(&model.NameOperation{Interval: interval, Kind: model.Stat, Inode: attributes.Inode, Mode: attributes.Mode, Links: attributes.Links})
	if attributes.Mode&syscall.S_IFMT == syscall.S_IFREG {
		c.logf("client%d: file %x has size %d", c.index, attributes.Inode, attributes.Size)
		c.addFileOperation(attributes.Inode, &model.FileOperation{Interval: interval, Kind: model.GetSize, Process: c.current.name, Result: attributes.Size})
		c.current.latestChangeTime.Store(max(c.current.latestChangeTime.Load(), attributes.ChangeTime))
	}
}

func (c *client) lookUp(path model.Path) (attributes vfs.Attributes, exists bool) {
	operation := &model.NameOperation{Kind: model.Lookup, Path: path}
	exists = c.callNamespace(operation, func(ctx context.Context, _ *vfs.FileSystem) (err error) {
		attributes, err = c.current.kernel.lookUp(ctx, path)
		operation.Inode = attributes.Inode
		return err
	})
	if exists {
		c.recordAttributes(operation.Interval, attributes)
	}
	return attributes, exists
}

func (c *client) statInode(inode uint64) (attributes vfs.Attributes, exists bool) {
	operation := &model.NameOperation{Kind: model.Stat, Inode: inode}
	timesAtCall := c.getStoredTimes(inode)
	exists = c.callNamespace(operation, func(ctx context.Context, _ *vfs.FileSystem) (err error) {
		attributes, err = c.current.kernel.getAttributes(ctx, inode)
		operation.Mode, operation.Links = attributes.Mode, attributes.Links
		return err
	})
	if exists {
		c.checkReportedTimes(attributes, timesAtCall)
		c.recordAttributes(operation.Interval, attributes)
	}
	return attributes, exists
}

func isDirectory(attributes vfs.Attributes) bool {
	return attributes.Mode&syscall.S_IFMT == syscall.S_IFDIR
}

func (c *client) drawDirectory() uint64 {
	if c.workingDirectory != 0 && c.random.DrawBool(0.3) {
		return c.workingDirectory
	}
	c.workingDirectory = meta.RootInode
	for range c.random.IntN(c.maxDepth + 1) {
		if attributes, exists := c.lookUp(model.Path{Parent: c.workingDirectory, Name: random.Choose(c.random, directoryNames...)}); exists && isDirectory(attributes) {
			c.workingDirectory = attributes.Inode
		}
	}
	return c.workingDirectory
}

// drawPath usually returns a name that is meant for a directory if prefersDirectory.
func (c *client) drawPath(prefersDirectory bool) model.Path {
	names := c.fileNames
	if prefersDirectory != c.random.DrawBool(0.03) {
		names = directoryNames
	}
	return model.Path{Parent: c.drawDirectory(), Name: random.Choose(c.random, names...)}
}

func (c *client) drawPrefersDirectory() bool { return c.maxDepth > 0 && c.random.DrawBool(0.5) }

// drawInode returns 0 if the drawn path does not exist.
func (c *client) drawInode() uint64 {
	if len(c.files) > 0 && c.random.DrawBool(0.3) {
		return random.Choose(c.random, c.files...).inode
	}
	if attributes, exists := c.lookUp(c.drawPath(c.drawPrefersDirectory())); exists {
		return attributes.Inode
	}
	return 0
}

func (c *client) statPath() {
	if inode := c.drawInode(); inode != 0 {
		c.statInode(inode)
	}
}

// statRepeatedly makes the node take a shared lock and answer from its cache.
func (c *client) statRepeatedly() {
	path := c.drawPath(c.drawPrefersDirectory())
	for range 12 {
		if _, exists := c.lookUp(path); !exists {
			return
		}
	}
}

func (c *client) listDirectory(directory uint64) []model.Entry {
	operation := &model.NameOperation{Kind: model.List, Inode: directory}
	c.callNamespace(operation, func(ctx context.Context, fs *vfs.FileSystem) error {
		listing := fs.OpenListing(directory)
		defer listing.Close()
		return listing.Read(ctx, 0, func(entry vfs.DirectoryEntry) bool {
			if entry.Name != "." && entry.Name != ".." {
				operation.Entries = append(operation.Entries, model.Entry{Path: model.Path{Parent: directory, Name: entry.Name}, Inode: entry.Inode})
			}
			return true
		})
	})
	return operation.Entries
}

// scanDirectory looks up the listed names in order, which makes the node take the children lock. The
// first scans create enough names for that, which sort before those that other actions use.
func (c *client) scanDirectory() {
	const scanNameCount = 9
	entries := c.listDirectory(meta.RootInode)
	for index := len(entries); index < scanNameCount; index++ {
		c.makeInode(model.Path{Parent: meta.RootInode, Name: fmt.Sprint(c.advanceTime())}, syscall.S_IFIFO|0o644, "")
	}
	for _, entry := range entries {
		c.lookUp(entry.Path)
	}
}

// createInode also checks that the new inode is not older than any file that its node has seen.
func (c *client) createInode(path model.Path, mode uint32, create func(context.Context, *vfs.FileSystem, vfs.NewInode) (vfs.Attributes, error)) (inode uint64, isCreated bool) {
	uid, latestChangeTime := uint32(c.advanceTime()), c.current.latestChangeTime.Load()
	operation := &model.NameOperation{Kind: model.Create, Path: path, Mode: mode}
	isCreated = c.callNamespace(operation, func(ctx context.Context, fs *vfs.FileSystem) error {
		attributes, err := create(ctx, fs, vfs.NewInode{Parent: path.Parent, Name: path.Name, Mode: mode, Caller: vfs.Caller{UID: uid}})
		if operation.Inode = attributes.Inode; err == nil && attributes.ChangeTime <= latestChangeTime {
			c.failf("new inode %x has ctime %d, but %s has already reported %d", attributes.Inode, attributes.ChangeTime, c.current.name, latestChangeTime)
		}
		return err
	})
	if operation.IsUnknown {
		c.addRoundEndTask(func() { operation.Inode = c.findCreatedInode(uid) })
	}
	return operation.Inode, isCreated
}

func (c *client) makeInode(path model.Path, mode uint32, target string) (inode uint64, isCreated bool) {
	return c.createInode(path, mode, func(ctx context.Context, fs *vfs.FileSystem, request vfs.NewInode) (vfs.Attributes, error) {
		request.Target = target
		return fs.Make(ctx, request)
	})
}

func (c *client) makeDirectory() { c.makeInode(c.drawPath(true), syscall.S_IFDIR|0o755, "") }

func (c *client) makeSymbolicLink() {
	path, target := model.Path{Parent: c.drawDirectory(), Name: "l"}, fmt.Sprint(c.advanceTime())
	inode, isCreated := c.makeInode(path, syscall.S_IFLNK|0o777, target)
	if reader := random.Choose(c.random, c.nodes...).process.Load(); isCreated && reader != nil {
		from := reader.getOrigin()
		actual, err := from.fs.ReadLink(context.Background(), inode)
		if from.classify(err, callName("readlink"), syscall.ESTALE) == succeeded && actual != target {
			c.failf("symbolic link %x has target %q instead of %q", inode, actual, target)
		}
	}
	c.removeEntry(path, false)
}

func (c *client) linkPath() {
	if inode := c.drawInode(); inode != 0 {
		c.linkInode(inode, c.drawPath(false))
	}
}

func (c *client) linkInode(inode uint64, path model.Path) bool {
	operation := &model.NameOperation{Kind: model.Link, Inode: inode, Path: path}
	return c.callNamespace(operation, func(ctx context.Context, fs *vfs.FileSystem) error {
		return c.runChange(ctx, fs, vfs.Scope{Inode: inode}, func(ctx context.Context) error {
			_, err := fs.Link(ctx, inode, operation.Path.Parent, operation.Path.Name)
			return err
		})
	})
}

// drawResolvedPath usually looks the path up, as the kernel does before a change.
func (c *client) drawResolvedPath(prefersDirectory bool) model.Path {
	path := c.drawPath(prefersDirectory)
	if c.random.DrawBool(0.7) {
		c.lookUp(path)
	}
	return path
}

func (c *client) removePath() {
	prefersDirectory := c.drawPrefersDirectory()
	c.removeEntry(c.drawResolvedPath(prefersDirectory), prefersDirectory)
}

func (c *client) removeEntry(path model.Path, expectsDirectory bool) {
	operation := &model.NameOperation{Kind: model.Unlink, Path: path}
	if expectsDirectory {
		operation.Kind = model.RemoveDirectory
	}
	c.callNamespace(operation, func(ctx context.Context, fs *vfs.FileSystem) error {
		return c.runChange(ctx, fs, vfs.Scope{Source: vfs.Name(path), Target: vfs.Name(path)}, func(ctx context.Context) error {
			return fs.Remove(ctx, path.Parent, path.Name, expectsDirectory)
		})
	})
}

// runChange continues a stalled change from a reservation, as package fusefs does. The reservation
// can fail, or expire before the retry.
func (c *client) runChange(ctx context.Context, fs *vfs.FileSystem, scope vfs.Scope, apply func(context.Context) error) error {
	err := apply(vfs.WithStallPolicy(ctx, &vfs.StallPolicy{Timeout: c.random.DrawDuration(time.Millisecond, time.Second)}))
	if !errors.Is(err, vfs.ErrStalled) {
		return err
	}
	_ = fs.Reserve(ctx, scope)
	time.Sleep(c.random.DrawDuration(time.Microsecond, 500*time.Millisecond))
	return apply(ctx)
}

func (c *client) renamePath() {
	prefersDirectory := c.drawPrefersDirectory()
	source, target := c.drawResolvedPath(prefersDirectory), c.drawResolvedPath(prefersDirectory)
	c.renameEntry(source, target, random.Choose(c.random, vfs.RenameReplace, vfs.RenameReplace, vfs.RenameNoReplace, vfs.RenameExchange))
}

func (c *client) renameEntry(source, target model.Path, mode vfs.RenameMode) bool {
	kind := [...]model.NameKind{vfs.RenameReplace: model.Rename, vfs.RenameNoReplace: model.RenameNoReplace, vfs.RenameExchange: model.RenameExchange}[mode]
	return c.callNamespace(&model.NameOperation{Kind: kind, Path: source, NewPath: target}, func(ctx context.Context, fs *vfs.FileSystem) error {
		return c.runChange(ctx, fs, vfs.Scope{Source: vfs.Name(source), Target: vfs.Name(target)}, func(ctx context.Context) error {
			return fs.Rename(ctx, source.Parent, source.Name, target.Parent, target.Name, mode)
		})
	})
}

func (c *client) changeMode() {
	if inode := c.drawInode(); inode != 0 {
		mode := c.random.Uint32N(0o1000)
		c.callNamespace(&model.NameOperation{Kind: model.Chmod, Inode: inode, Mode: mode}, func(ctx context.Context, fs *vfs.FileSystem) error {
			_, err := fs.SetAttributes(ctx, inode, vfs.AttributeChange{Mode: &mode, GID: new(mode % groupCount)})
			return err
		})
	}
}

func (c *client) changeXattr() {
	if inode := c.drawInode(); inode != 0 && c.random.DrawBool(0.3) {
		c.callNamespace(&model.NameOperation{Kind: model.RemoveXattr, Inode: inode}, func(ctx context.Context, fs *vfs.FileSystem) error {
			return fs.RemoveXattr(ctx, inode, xattrName, nil)
		})
	} else if inode != 0 {
		// A large value keeps the record out of its directory entry.
		value := fmt.Sprintf("%*d", random.Choose(c.random, 1, 1, 1100), c.advanceTime())
		c.callNamespace(&model.NameOperation{Kind: model.SetXattr, Inode: inode, Xattr: value}, func(ctx context.Context, fs *vfs.FileSystem) error {
			return fs.SetXattr(ctx, inode, vfs.XattrChange{Xattr: meta.Xattr{Name: xattrName, Value: value}})
		})
	}
}

func (c *client) getXattr() {
	if inode := c.drawInode(); inode != 0 {
		c.readXattr(inode)
	}
}

func (c *client) readXattr(inode uint64) {
	operation := &model.NameOperation{Kind: model.GetXattr, Inode: inode}
	c.callNamespace(operation, func(ctx context.Context, fs *vfs.FileSystem) error {
		xattrs, err := fs.ListXattrs(ctx, inode)
		for _, xattr := range xattrs {
			operation.Xattr += xattr.Value
		}
		return err
	})
}
