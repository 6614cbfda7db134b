package fusefs

import (
	"bytes"
	"context"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
)

// shortPathBytes holds most paths, which saves copying unix.PathMax bytes.
const shortPathBytes = 256

var pathBuffers = sync.Pool{New: func() any { return new([unix.PathMax]byte) }}

// prefetchNames runs in the GETATTR of a directory's permission check, which precedes the kernel's lock of the
// directory. If calls queue for that lock, it passes on the names that call is about to look up under it.
func (o *operations) prefetchNames(ctx context.Context, call procinfo.Call, directory uint64) (hasWaited bool) {
	directoryName, isContended := o.fs.NotePathCall(directory, call.Thread)
	if !isContended {
		return false
	} else if directory == meta.RootInode {
		directoryName = filepath.Base(o.server.mountPoint)
	}
	hints := make([]vfs.NameHint, 0, 2)
	for index := range cap(hints) {
		if argument, exists := call.GetPath(index); exists {
			if name := o.server.readFinalName(call.Thread, argument.Address, directoryName); name != "" {
				hints = append(hints, vfs.NameHint{Name: name, Use: getNameUse(call, index)})
			}
		}
	}
	return len(hints) > 0 && o.fs.PrefetchNames(ctx, directory, call.Thread, hints...)
}

// readFinalName is getFinalName for the path at address in the memory of thread.
func (s *Server) readFinalName(thread uint32, address uint64, directoryName string) string {
	buffer := pathBuffers.Get().(*[unix.PathMax]byte)
	defer pathBuffers.Put(buffer)
	path, isKnown := s.proc.ReadPath(thread, address, buffer[:shortPathBytes])
	if !isKnown {
		path, _ = s.proc.ReadPath(thread, address, buffer[:])
	}
	return getFinalName(path, directoryName)
}

// getFinalName returns the last component of path, or "" if the one before it shows another parent than directoryName.
func getFinalName(path []byte, directoryName string) string {
	parentPath, name := splitPath(path)
	_, parent := splitPath(parentPath)
	if isDots(name) || (len(parent) > 0 && !isDots(parent) && string(parent) != directoryName) {
		return ""
	}
	return string(name)
}

func splitPath(path []byte) (parentPath, name []byte) {
	path = bytes.TrimRight(path, "/")
	index := bytes.LastIndexByte(path, '/') + 1
	return path[:index], path[index:]
}

func isDots(name []byte) bool { return string(name) == "." || string(name) == ".." }

func getNameUse(call procinfo.Call, pathIndex int) vfs.NameUse {
	switch {
	case call.IsRename() && pathIndex == 0:
		return vfs.NameRenameSource
	case call.IsRename():
		return vfs.NameRenameTarget
	case call.IsRemoval():
		return vfs.NameRemove
	case call.MayCreate() || (call.IsLink() && pathIndex == 1):
		return vfs.NameCreate
	}
	return vfs.NameRead
}
