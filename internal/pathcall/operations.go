package pathcall

import (
	"context"
	"slices"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/internal/vfs/acl"
)

// answer is the successful outcome of a call.
type answer struct {
	attributes fuse.Attr
	// data is for the caller's buffer, unless that has size 0. The call returns its length.
	data string
}

func (w walker) runCall(ctx context.Context, c *call) (result answer, err error) {
	if w.credentials.isPrivileged && c.flags&flagHasUnprivilegedRealUser != 0 { // The kernel also walks as that user.
		return result, errDeclined
	}
	file, err := w.resolvePath(ctx, c.start.inode, c.path, c.flags&flagFollowsLink != 0)
	if err != nil {
		return result, err
	}
	switch c.operation {
	case operationStat:
		result.attributes, err = w.getAttributes(ctx, file.Inode)
		return result, err
	case operationAccess:
		return result, w.checkAccess(&file, c)
	case operationReadLink:
		result.data, err = w.readLink(ctx, &file, c.modeOrBufferBytes)
	case operationGetXattr:
		result.data, err = w.getXattr(ctx, &file, c.xattrName)
	case operationListXattrs:
		result.data, err = w.listXattrNames(ctx, &file)
	default:
		return result, errDeclined
	}
	if length := len(result.data); length > replyDataBytes || (c.modeOrBufferBytes != 0 && uint32(length) > c.modeOrBufferBytes) {
		return answer{}, errDeclined
	}
	return result, err
}

// getAttributes declines a file that is open on this node. Its stat must find the times of mapped stores, and first give the kernel the size that
// it reports. It also declines one that may be incomplete.
func (w walker) getAttributes(ctx context.Context, inode uint64) (fuse.Attr, error) {
	if w.fs.IsOpen(inode) {
		return fuse.Attr{}, errDeclined
	}
	file, err := w.fs.GetNeededAttributes(ctx, inode, nil)
	if err != nil {
		return fuse.Attr{}, err
	}
	mayBeIncomplete := false
	_, err = w.fs.HasUnreadableByte(ctx, &file, func() vfs.SizeUse {
		mayBeIncomplete = true
		return vfs.SizeNotForReading
	})
	if err != nil || mayBeIncomplete || file.Links == 0 || !hasValidOwner(&file) || w.fs.IsOpen(inode) {
		return fuse.Attr{}, errDeclined
	}
	return w.fs.ConvertAttributes(&file), nil
}

// checkAccess declines W_OK, which depends on the state of the superblock.
func (w walker) checkAccess(file *vfs.Attributes, c *call) error {
	mode := c.modeOrBufferBytes
	if mode&^(unix.R_OK|unix.X_OK) != 0 || (mode&unix.X_OK != 0 && isRegular(file) && w.mount.isNoExec) || !w.credentials.mayAccess(file, mode) {
		return errDeclined
	}
	if mode != 0 && !isRegular(file) && !isDirectory(file) { // A cgroup can refuse a device.
		return errDeclined
	}
	return nil
}

func (w walker) readLink(ctx context.Context, file *vfs.Attributes, bufferBytes uint32) (string, error) {
	if bufferBytes == 0 || !isSymlink(file) {
		return "", answerErrno(unix.EINVAL)
	}
	target, err := w.fs.ReadLinkAsAccess(ctx, file.Inode)
	return target[:min(uint32(len(target)), bufferBytes)], err
}

// getXattr declines the values in the security namespace, which the kernel can translate.
func (w walker) getXattr(ctx context.Context, file *vfs.Attributes, name string) (string, error) {
	namespace, suffix, _ := strings.Cut(name, ".")
	switch {
	case suffix == "":
		return "", errDeclined
	case namespace == "security" && !w.credentials.hasSELinuxPolicy:
	case namespace == "user" && (isRegular(file) || isDirectory(file)) && w.credentials.mayAccess(file, unix.R_OK):
	case (name == acl.AccessXattr || name == acl.DefaultXattr) && !isSymlink(file):
	default:
		return "", errDeclined
	}
	xattrs, err := w.fs.ListXattrs(ctx, file.Inode)
	index := slices.IndexFunc(xattrs, func(xattr meta.Xattr) bool { return xattr.Name == name })
	switch {
	case err != nil:
		return "", err
	case index < 0:
		return "", answerErrno(unix.ENODATA)
	case namespace == "security":
		return "", errDeclined
	}
	return xattrs[index].Value, nil
}

// listXattrNames declines a list with trusted names, which depends on the caller's present user.
func (w walker) listXattrNames(ctx context.Context, file *vfs.Attributes) (string, error) {
	xattrs, err := w.fs.ListXattrs(ctx, file.Inode)
	var names strings.Builder
	for _, xattr := range xattrs {
		if strings.HasPrefix(xattr.Name, "trusted.") {
			return "", errDeclined
		}
		names.WriteString(xattr.Name + "\x00")
	}
	return names.String(), err
}
