package fusefs

import (
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
)

// fuseHandleType is the kernel's FILEID_INO64_GEN: both halves of the node id, then the generation.
const fuseHandleType = 0x81

// isPathOf reports whether path leads to an inode of this mount. It sends no request.
func (s *Server) isPathOf(path string, inode uint64) bool {
	current := readKernelCopy(path)
	return current.device == s.device.Number && current.inode == inode
}

// findInodePath returns a path in /proc to an open file, or "" if there is none. Unlike a name, it needs
// no directory's lock. It names a descriptor of this process, so it leads to inode until release is called, even if
// thread, whose descriptors are searched first, closes or reuses those.
func (s *Server) findInodePath(ctx context.Context, thread uint32, inode uint64) (path string, release func()) {
	if path, release = s.reopenThreadDescriptor(thread, inode); path != "" {
		return path, release
	} else if root := s.getRootPath(); root != s.mountPoint { // A reference through a caller is one to its file.
		if path, release = s.reopenPath(root, inode); path != "" {
			return path, release
		}
	}
	if !s.operations.isDeniedHandles.Load() {
		path, release = s.openOnIsolatedThread(ctx, inode, func() (int, error) { return s.openByNodeID(thread, inode) })
		if !s.operations.isDeniedHandles.Load() {
			return path, release
		}
		release()
	}
	return s.openInInodeDirectory(ctx, inode)
}

// reopenThreadDescriptor is findInodePath for the descriptors of thread. On some kernels, its execve blocks their links.
func (s *Server) reopenThreadDescriptor(thread uint32, inode uint64) (string, func()) {
	var path string
	var release func()
	reopen := func() { path, release = s.reopenPath(s.findDescriptorPath(thread, inode), inode) }
	if thread == 0 || s.proc.InspectUnlessBlocked(thread, reopen, func() { release() }) != nil {
		return "", func() {}
	}
	return path, release
}

// reopenPath is findInodePath for source, the path of a descriptor that its owner can reuse at any time.
func (s *Server) reopenPath(source string, inode uint64) (path string, release func()) {
	path, release, err := duplicatePath(source)
	if err != nil {
		return "", func() {}
	} else if !s.isPathOf(path, inode) {
		release()
		return "", func() {}
	}
	return path, release
}

// duplicatePath returns the path of a new descriptor of the file to which source, a path in /proc, leads.
//
// It needs no isolated thread: neither the open nor the close of an O_PATH descriptor in /proc waits for a reply.
func duplicatePath(source string) (path string, release func(), _ error) {
	descriptor, err := unix.Open(source, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return "", nil, err
	}
	return procinfo.Host.GetDescriptorPath(uint32(os.Getpid()), descriptor), func() { _ = unix.Close(descriptor) }, nil
}

// runOnPath is runOnIsolatedThread for a task that uses a result of findInodePath. The task can outlast ctx, and so the release of
// source. It therefore gets a duplicate, which leads to the same file until the task returns.
func runOnPath(ctx context.Context, source string, task func(path string) error) error {
	path, release, err := duplicatePath(source)
	if err != nil {
		return err
	}
	result := make(chan error, 1)
	go func() {
		exit, err := runOnIsolatedThread(context.Background(), func() error { return task(path) })
		exit()
		release()
		result <- err
	}()
	select {
	case err = <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// descriptorHints has the number at which a search has last seen each inode. Without it, the searches for all files of one
// process would take quadratic time. Its mutex is a leaf.
var descriptorHints struct {
	mutex   sync.Mutex
	byInode recentMap[uint64, int]
}

// findDescriptorPath returns the path of a descriptor of inode in thread, or "".
func (s *Server) findDescriptorPath(thread uint32, inode uint64) string {
	if thread == 0 {
		return ""
	}
	descriptorHints.mutex.Lock()
	hint := descriptorHints.byInode.get(inode)
	descriptorHints.mutex.Unlock()
	if path := s.proc.GetDescriptorPath(thread, hint); hint != 0 && s.isPathOf(path, inode) {
		return path
	}
	capacity := maxRecentKeys + s.operations.files.countOpen()
	for _, descriptor := range s.proc.ListDescriptors(thread) {
		path := s.proc.GetDescriptorPath(thread, descriptor)
		if file := readKernelCopy(path); file.device == s.device.Number {
			descriptorHints.mutex.Lock()
			descriptorHints.byInode.setWithCapacity(file.inode, descriptor, capacity)
			if descriptorHints.mutex.Unlock(); file.inode == inode {
				return path
			}
		}
	}
	return ""
}

// openOnIsolatedThread is findInodePath for the descriptor that open returns.
func (s *Server) openOnIsolatedThread(ctx context.Context, inode uint64, open func() (int, error)) (path string, release func()) {
	var opened string
	release, err := runOnIsolatedThread(ctx, func() error {
		descriptor, err := open()
		opened = s.proc.GetDescriptorPath(uint32(unix.Gettid()), descriptor)
		return err
	})
	if err != nil || !s.isPathOf(opened, inode) {
		return "", release
	}
	return opened, release
}

// openByNodeID needs CAP_DAC_READ_SEARCH and an isolated thread, whose exit closes its descriptors.
func (s *Server) openByNodeID(thread uint32, node uint64) (descriptor int, err error) {
	defer func() { s.operations.isDeniedHandles.Store(errors.Is(err, fs.ErrPermission)) }()
	root, err := unix.Open(s.findDirectoryPath(thread), unix.O_DIRECTORY, 0)
	if err != nil {
		return 0, err
	}
	handle, err := binary.Append(nil, binary.NativeEndian, []uint32{uint32(node >> 32), uint32(node), 0})
	if err != nil {
		return 0, err
	}
	return unix.OpenByHandleAt(root, unix.NewFileHandle(fuseHandleType, handle), unix.O_PATH)
}

// findDirectoryPath returns the path of any directory of this file system, or "". After a lazy unmount, a program may have one.
func (s *Server) findDirectoryPath(thread uint32) string {
	isDirectory := func(path string) bool {
		current := readKernelCopy(path)
		return current.device == s.device.Number && current.mode&unix.S_IFMT == unix.S_IFDIR
	}
	if root := s.getRootPath(); isDirectory(root) {
		return root
	}
	paths := s.proc.ListStartingPaths(thread, s.device.Number)
	if index := slices.IndexFunc(paths, isDirectory); index >= 0 {
		return paths[index]
	}
	return ""
}
