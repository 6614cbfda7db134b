package admin

import (
	"context"
	"fmt"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/moby/sys/mountinfo"

	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// GetVolumePath returns the path from the root of the volume. An argument that lies in a leasefs
// mount of this host is translated, and any other is such a path already. It sends no request to the
// mount, which may be blocked.
func GetVolumePath(argument string) (string, error) {
	directory, err := syscall.Getwd() // os.Getwd would stat the directory.
	if err != nil {
		return "", fmt.Errorf("get the working directory: %w", err)
	}
	absolute := filepath.Clean(argument)
	if !filepath.IsAbs(absolute) {
		absolute = filepath.Join(directory, absolute)
	}
	mounts, err := mountinfo.GetMounts(mountinfo.FSTypeFilter("fuse."+transport.NodeSubtype, "fuseblk."+transport.NodeSubtype, "fuse."+transport.SnapshotSubtype))
	if err != nil {
		return "", fmt.Errorf("read the mount table: %w", err)
	}
	// The last of the deepest mounts hides the others.
	slices.SortStableFunc(mounts, func(x, y *mountinfo.Info) int { return len(x.Mountpoint) - len(y.Mountpoint) })
	for _, mount := range slices.Backward(mounts) {
		if rest, isInside := strings.CutPrefix(absolute+"/", mount.Mountpoint+"/"); !isInside {
			continue
		} else if mount.FSType != "fuse."+transport.SnapshotSubtype {
			return path.Join(mount.Root, rest), nil
		}
		return "", fmt.Errorf("path %q is in the snapshot at %q, but this command describes only current files", argument, mount.Mountpoint)
	}
	return path.Join("/", argument), nil
}

// resolvePath returns the inode at a path from the root of the volume. It follows no symbolic link.
func resolvePath(ctx context.Context, client *kv.Client, volumePath string) (uint64, error) {
	if _, _, err := meta.ReadVolume(ctx, client); err != nil {
		return 0, err
	}
	entry := meta.Entry{Number: meta.RootInode, Type: syscall.S_IFDIR}
	for name := range strings.FieldsFuncSeq(volumePath, func(character rune) bool { return character == '/' }) {
		if entry.Type != syscall.S_IFDIR {
			return 0, fmt.Errorf("path %q: %q is a %s, expected a directory", volumePath, entry.Name, typeNames[entry.Type])
		}
		pair, err := client.ReadKey(ctx, meta.EntryKey(entry.Number, name))
		if err != nil {
			return 0, err
		} else if !pair.Exists() {
			return 0, fmt.Errorf("path %q: %q does not exist in the volume", volumePath, name)
		}
		if entry, err = meta.DecodeEntry(pair); err != nil {
			return 0, err
		}
	}
	return entry.Number, nil
}

var typeNames = map[uint32]string{
	syscall.S_IFREG: "file", syscall.S_IFDIR: "directory", syscall.S_IFLNK: "symlink", syscall.S_IFIFO: "fifo",
	syscall.S_IFSOCK: "socket", syscall.S_IFCHR: "character-device", syscall.S_IFBLK: "block-device",
}

// decodeExistingInode fails for an inode that was deleted after its path was resolved.
func decodeExistingInode(pair kv.Pair, volumePath string) (*meta.Inode, error) {
	inode, err := meta.DecodeInode(pair)
	if err == nil && inode == nil {
		err = fmt.Errorf("the inode of path %q no longer exists", volumePath)
	}
	return inode, err
}
