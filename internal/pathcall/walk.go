package pathcall

import (
	"context"
	"errors"
	"math"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
)

// maxFollowedLinks is far below the kernel's 40, which also counts the links in the path of the mount point.
const maxFollowedLinks = 8

// FileSystem is a vfs.FileSystem, and what a mount adds to it.
type FileSystem interface {
	Lookup(ctx context.Context, parent uint64, name string) (vfs.Attributes, error)
	GetNeededAttributes(ctx context.Context, inode uint64, needsTimes func() bool) (vfs.Attributes, error)
	HasUnreadableByte(ctx context.Context, file *vfs.Attributes, classify func() vfs.SizeUse) (bool, error)
	ListXattrs(ctx context.Context, inode uint64) ([]meta.Xattr, error)
	IsOpen(inode uint64) bool

	// ReadLinkAsAccess also updates the access time.
	ReadLinkAsAccess(ctx context.Context, inode uint64) (string, error)
	ConvertAttributes(file *vfs.Attributes) fuse.Attr
	// MayBypassKernel reports false while a FUSE request would have to wait before it calls vfs.
	MayBypassKernel() bool
}

var errDeclined = errors.New("the kernel has to answer the call")

// answerErrno is an error that the caller gets. After any other, the call is declined.
type answerErrno unix.Errno //nolint:errname // It is an errno.

func (e answerErrno) Error() string { return unix.Errno(e).Error() }

// walker resolves the paths of one call.
type walker struct {
	fs          FileSystem
	credentials *credentials
	mount       mountOptions
}

func isDirectory(file *vfs.Attributes) bool { return file.Mode&unix.S_IFMT == unix.S_IFDIR }
func isRegular(file *vfs.Attributes) bool   { return file.Mode&unix.S_IFMT == unix.S_IFREG }
func isSymlink(file *vfs.Attributes) bool   { return file.Mode&unix.S_IFMT == unix.S_IFLNK }

// hasValidOwner is false if the kernel reports other ids, and applies no capability.
func hasValidOwner(file *vfs.Attributes) bool {
	return file.UID != math.MaxUint32 && file.GID != math.MaxUint32
}

// resolvePath returns the inode at a relative path, without current times if that is a directory. It declines "..", which can leave the mount
// or a chroot, and a path that ends at its start, whose stat also corrects the kernel's dentries.
func (w walker) resolvePath(ctx context.Context, startInode uint64, path string, followsLastLink bool) (vfs.Attributes, error) {
	current, err := w.fs.GetNeededAttributes(ctx, startInode, func() bool { return false })
	if err != nil {
		return current, err
	}
	for linkCount := 0; ; {
		name, rest, hasSlash := strings.Cut(path, "/")
		rest = strings.TrimLeft(rest, "/")
		if name == "" || name == ".." || !isDirectory(&current) || current.Links == 0 || !hasValidOwner(&current) || !w.credentials.mayAccess(&current, unix.X_OK) {
			return current, errDeclined
		}
		if name != "." {
			child, err := w.fs.Lookup(ctx, current.Inode, name)
			if err == unix.ENOENT { //nolint:errorlint // An errno from the disk or the store arrives wrapped.
				return current, answerErrno(unix.ENOENT)
			} else if err != nil {
				return current, err
			}
			if isSymlink(&child) && (hasSlash || followsLastLink) {
				// The setting fs.protected_symlinks applies in sticky directories.
				if linkCount++; linkCount > maxFollowedLinks || w.mount.isNoSymlinkFollow || current.Mode&unix.S_ISVTX != 0 {
					return current, errDeclined
				}
				target, err := w.fs.ReadLinkAsAccess(ctx, child.Inode)
				if err != nil {
					return current, err
				}
				path = target + path[len(name):] // An absolute target starts with an empty name.
				continue
			}
			current = child
		}
		if path = rest; path != "" {
			continue
		} else if current.Inode == startInode || (hasSlash && !isDirectory(&current)) || !hasValidOwner(&current) {
			return current, errDeclined
		}
		return current, nil
	}
}
