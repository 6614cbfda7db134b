package meta

// childrenLockBit is set in no inode number.
const childrenLockBit = 1 << InodeNumberBits

// GetChildrenLock returns the number that stands for an inode in the ClassLock and ClassRecall keys
// of a directory's children lock. That is one shared lock on all coverable inodes in the directory.
func GetChildrenLock(directory uint64) uint64 { return directory | childrenLockBit }

// ParseChildrenLock is the inverse of GetChildrenLock.
func ParseChildrenLock(number uint64) (directory uint64, isChildrenLock bool) {
	return number &^ childrenLockBit, number&timeLeaseBits == childrenLockBit
}

// IsCoverable reports whether a change of this version requires that no other incarnation holds the
// children lock of its Parent.
func (i *Inode) IsCoverable() bool { return i.Name != "" && i.Writer == 0 && !i.SharedAppend }
