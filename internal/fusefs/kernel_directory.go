package fusefs

import (
	"context"
	"slices"
)

// refreshDirectory is RefreshAttributes for each node id of a directory.
func (s *Server) refreshDirectory(ctx context.Context, inode uint64) (isApplied bool) {
	defer s.device.SuspendMemoryLimit()()
	return !slices.ContainsFunc(append(s.directories.ListAliases(inode), inode), func(node uint64) bool {
		return s.device.InvalidateInode(node) && !s.refreshDirectoryNode(ctx, node, inode)
	})
}

func (s *Server) refreshDirectoryNode(ctx context.Context, node, inode uint64) (isApplied bool) {
	directoryPath, release := s.openOnIsolatedThread(ctx, inode, func() (int, error) {
		if descriptor, err := s.openByNodeID(0, node); !s.operations.isDeniedHandles.Load() {
			return descriptor, err
		}
		names, _ := s.directories.AppendReversedPath(nil, node)
		slices.Reverse(names)
		return mountPath{s.mountPoint, names}.openDirectory(func() {})
	})
	defer release()
	if directoryPath == "" {
		return ctx.Err() == nil
	}
	reply, err := refreshKernelCopy(ctx, directoryPath)
	return err == nil && readKernelCopy(directoryPath) == reply
}
