package vfs

import (
	"context"
	"fmt"
	"syscall"

	"github.com/leasefs/leasefs/internal/meta"
)

// describeFile names an inode in an error. It adds the path from the root of the volume, unless the file is unlinked
// or has hard links.
func (s *session) describeFile(ctx context.Context, number uint64) string {
	var path string
	for ancestor := number; ancestor != meta.RootInode; {
		pair, readErr := s.Client.ReadKey(ctx, meta.ClassInode.Key(ancestor))
		record, err := decodeLiveInode(pair)
		if readErr != nil || err != nil || record.Name == "" || len(path) > syscall.PathMax {
			return fmt.Sprintf("inode %d", number)
		}
		path, ancestor = "/"+record.Name+path, record.Parent
	}
	return fmt.Sprintf("file %q (inode %d)", path, number)
}
