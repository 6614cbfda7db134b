package scenario

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/model"
	"github.com/leasefs/leasefs/test/simulation/random"
)

const maxOpenFiles = 3

// openFile is a handle of one client. It stays open across rounds and after its file is unlinked.
type openFile struct {
	origin
	handle     *vfs.Handle
	inode      uint64
	isWritable bool
	// hasFailed means that a call failed, after which the client closes the handle.
	hasFailed bool
	lock      *heldLock
}

// useFile returns an action that passes a new or an open handle to use.
func useFile(use func(*client, *openFile)) func(*client) {
	return func(c *client) {
		var f *openFile
		if len(c.files) > 0 && c.random.DrawBool(0.75) {
			f = random.Choose(c.random, c.files...)
		} else if f = c.openPath(); f == nil {
			return
		}
		c.current = f.process
		if use(c, f); f.hasFailed && slices.Contains(c.files, f) {
			c.closeFile(f)
			c.backOffAfterFailure()
		}
	}
}

// openPath is open(2) with O_CREAT. It returns nil if that fails.
func (c *client) openPath() *openFile {
	if server := c.current; len(c.files) >= maxOpenFiles {
		c.closeFile(c.files[0])
		c.current = server
	}
	path := c.drawPath(false)
	if attributes, exists := c.lookUp(path); !exists {
		return c.createFile(path)
	} else if attributes.Mode&syscall.S_IFMT == syscall.S_IFREG {
		isWritable := c.random.DrawBool(0.75)
		return c.openInode(attributes.Inode, vfs.OpenOptions{IsWritable: isWritable, Truncates: isWritable && c.random.DrawBool(0.1)})
	}
	return nil
}

func (c *client) openInode(inode uint64, options vfs.OpenOptions) *openFile {
	f := &openFile{origin: c.current.getOrigin(), inode: inode, isWritable: options.IsWritable}
	var interval model.Interval
	if options.IsWritable {
		c.addWriter(inode, f.origin, false)
	}
	if options.Truncates {
		defer f.kernel.startLocalChange()()
	}
	err := c.invoke(&interval, func(ctx context.Context) (err error) {
		f.handle, err = f.fs.Open(ctx, inode, options)
		return err
	})
	c.logf("client%d: %v open %x %+v error=%v", c.index, interval, inode, options, err)
	result := f.classify(err, callName("open"), syscall.ESTALE)
	if result == rejected {
		c.addNameOperation(&model.NameOperation{Interval: interval, Kind: model.Stat, Inode: inode, Errno: syscall.ESTALE})
	} else if options.Truncates {
		c.recordFileOperation(f, &model.FileOperation{Interval: interval, Kind: model.Truncate}, result)
	}
	if err != nil {
		return nil
	}
	c.files = append(c.files, f)
	return f
}

func (c *client) createFile(path model.Path) *openFile {
	f := &openFile{origin: c.current.getOrigin(), isWritable: true}
	options, isDeferred := vfs.OpenOptions{IsWritable: true, PID: uint32(c.getOwner())}, c.random.DrawBool(0.7)
	inode, isCreated := c.createInode(path, syscall.S_IFREG|0o644, func(ctx context.Context, fs *vfs.FileSystem, request vfs.NewInode) (attributes vfs.Attributes, err error) {
		if !isDeferred {
			f.handle, attributes, err = fs.Create(ctx, request, options)
			return attributes, err
		}
		var isRejected atomic.Bool
		if f.handle, attributes, err = fs.StartCreate(ctx, request, options, func() { isRejected.Store(true) }); err != nil {
			return attributes, err
		}
		if attributes, err = fs.GetAttributes(context.Background(), attributes.Inode); errors.Is(err, syscall.ESTALE) {
			if err = errors.New("the new inode is gone"); isRejected.Load() {
				err = model.ErrAnyErrno
			}
		}
		return attributes, err
	})
	if !isCreated {
		if f.handle != nil && c.random.DrawBool(0.5) {
			c.addRoundEndTask(f.handle.Close) // The kernel releases it only after its retry of the open, which can block.
		} else if f.handle != nil {
			f.handle.Close()
		}
		return nil
	}
	f.inode, c.files = inode, append(c.files, f)
	c.addWriter(inode, f.origin, true)
	if c.random.DrawBool(0.3) && !c.updateChangeTime(f, options.PID) {
		c.closeFile(f)
		return nil
	}
	return f
}

// updateChangeTime stands for an fchmod to the current mode, and reports whether it succeeded.
func (c *client) updateChangeTime(f *openFile, opener uint32) bool {
	var interval model.Interval
	err := c.invoke(&interval, func(ctx context.Context) error {
		_, err := f.fs.SetAttributes(ctx, f.inode, vfs.AttributeChange{Caller: vfs.Caller{PID: opener}})
		return err
	})
	c.logf("client%d: %v fchmod %x error=%v", c.index, interval, f.inode, err)
	f.classify(err, callName("fchmod"))
	return err == nil
}

func (c *client) closeFile(f *openFile) {
	c.current, c.files = f.process, slices.DeleteFunc(c.files, func(other *openFile) bool { return other == f })
	c.forgetLock(f)
	f.paused.waitUntilOver()
	c.logf("client%d closes %x on %s", c.index, f.inode, f.name)
	f.classify(f.handle.Flush(context.Background(), c.getOwner()), callName("close"))
	f.handle.Close()
	c.advanceTime()
}

func (c *client) getOwner() uint64 { return uint64(c.index + 1) }

func (s *simulation) closeAllHandles() {
	for _, c := range s.clients {
		for len(c.files) > 0 {
			c.closeFile(c.files[0])
		}
	}
	s.endRound()
}
