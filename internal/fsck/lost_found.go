package fsck

import (
	"context"
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/leasefs/leasefs/internal/fsck/records"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

const (
	lostAndFoundName = "lost+found"
	// maxXattrValueBytes is the kernel's XATTR_SIZE_MAX.
	maxXattrValueBytes = 64 << 10
)

// The extended attributes of a file in lost+found that holds a record. A long value continues in ValueXattr + ".1" and so on.
const (
	KeyXattr   = "user.leasefs.key"
	ValueXattr = "user.leasefs.value"
)

// newPrivateInode returns an inode without a name that only the user of this process can access.
func newPrivateInode(number uint64, fileType uint32) *meta.Inode {
	now := time.Now().UnixNano()
	inode := &meta.Inode{
		Number: number, Mode: fileType | 0o600, UID: uint32(os.Geteuid()), GID: uint32(os.Getegid()), Links: 1,
		AccessTime: now, ModifyTime: now, ChangeTime: now,
	}
	if inode.IsDirectory() {
		inode.Mode |= 0o100
	}
	return inode
}

func (r *repairer) allocateInode(fileType uint32) *meta.Inode {
	r.inodeSequence++
	return newPrivateInode(r.incarnation<<meta.InodeSequenceBits|r.inodeSequence, fileType)
}

// findName returns the first of base, base.1, base.2 and so on that is absent from parent, or whose
// entry satisfies accept.
func (r *repairer) findName(ctx context.Context, parent uint64, base string, accept func(kv.Pair) bool) (string, error) {
	for index, name := 1, base; ; index, name = index+1, fmt.Sprintf("%s.%d", base, index) {
		if pair, err := r.client.ReadKey(ctx, meta.EntryKey(parent, name)); err != nil || !pair.Exists() || accept(pair) {
			return name, err
		}
	}
}

func (r *repairer) openLostAndFound(ctx context.Context) error {
	name, err := r.findName(ctx, meta.RootInode, lostAndFoundName, func(pair kv.Pair) bool {
		// What goes there may be any user's data, so a directory that others can access is not used.
		entry, _ := meta.DecodeEntry(pair)
		if inode := entry.Inode; inode != nil && inode.IsDirectory() && inode.UID == uint32(os.Geteuid()) && inode.Mode&0o077 == 0 {
			r.lostAndFound = inode.Number
		}
		return r.lostAndFound != 0
	})
	if err != nil || r.lostAndFound != 0 {
		return err
	}
	directory := r.allocateInode(syscall.S_IFDIR)
	directory.Parent, directory.Name, r.lostAndFound = meta.RootInode, name, directory.Number
	var operation kv.Operation
	meta.PutDirectoryTime(&operation, directory)
	return r.commitInode(ctx, &operation, directory)
}

// nameInLostAndFound sets the Parent and Name of inode, which the caller must commit next.
func (r *repairer) nameInLostAndFound(ctx context.Context, inode *meta.Inode, prefix string) (err error) {
	if r.lostAndFound == 0 {
		if err := r.openLostAndFound(ctx); err != nil {
			return err
		}
	}
	inode.Parent, inode.Links = r.lostAndFound, 1
	inode.Name, err = r.findName(ctx, r.lostAndFound, fmt.Sprintf("%s-%d", prefix, inode.Number), func(kv.Pair) bool { return false })
	return err
}

// saveRecord commits operation together with an empty file in lost+found that holds pair.
func (r *repairer) saveRecord(ctx context.Context, operation *kv.Operation, pair kv.Pair) error {
	inode := r.allocateInode(syscall.S_IFREG)
	inode.Xattrs = []meta.Xattr{{Name: KeyXattr, Value: pair.Key}}
	for start := 0; start == 0 || start < len(pair.Value); start += maxXattrValueBytes {
		name := ValueXattr
		if start > 0 {
			name = fmt.Sprintf("%s.%d", ValueXattr, start/maxXattrValueBytes)
		}
		inode.SetXattr(name, string(pair.Value[start:min(start+maxXattrValueBytes, len(pair.Value))]))
	}
	if err := r.nameInLostAndFound(ctx, inode, "record"); err != nil {
		return err
	}
	return r.commitInode(ctx, operation, inode)
}

// quarantineKey moves a record, if it exists, to lost+found.
func (r *repairer) quarantineKey(ctx context.Context, key string) error {
	pairs, err := records.ReadKeys(ctx, r.client, key)
	if err != nil || !pairs[0].Exists() {
		return err
	}
	var operation kv.Operation
	operation.Delete(key)
	return r.saveRecord(ctx, &operation, pairs[0])
}
