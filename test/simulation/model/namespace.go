package model

import (
	"cmp"
	"fmt"
	"slices"
	"syscall"
)

// RootInode is the number of the root directory.
const RootInode = 1

// NameKind is the kind of a NameOperation.
type NameKind string

// The operations on names and attributes.
const (
	Lookup          NameKind = "lookup"
	List            NameKind = "list"
	Stat            NameKind = "stat"
	GetXattr        NameKind = "getxattr"
	Create          NameKind = "create"
	Link            NameKind = "link"
	Unlink          NameKind = "unlink"
	RemoveDirectory NameKind = "rmdir"
	Rename          NameKind = "rename"
	RenameNoReplace NameKind = "rename-noreplace"
	RenameExchange  NameKind = "rename-exchange"
	Chmod           NameKind = "chmod"
	SetXattr        NameKind = "setxattr"
	RemoveXattr     NameKind = "removexattr"
)

// ErrAnyErrno is the result of a deferred create, which does not tell why it failed.
const ErrAnyErrno = syscall.Errno(1 << 16)

// Path is a name in a directory.
type Path struct {
	Parent uint64
	Name   string
}

func (p Path) String() string { return fmt.Sprintf("%x/%s", p.Parent, p.Name) }

// Entry is a name and its inode.
type Entry struct {
	Path
	Inode uint64
}

func (e Entry) String() string { return fmt.Sprintf("%s=%x", e.Path, e.Inode) }

// NameOperation has the arguments and results of one call. Each kind uses the fields that it needs.
type NameOperation struct {
	Interval
	Kind          NameKind
	Path, NewPath Path
	Inode         uint64
	Mode, Links   uint32
	Xattr         string
	Entries       []Entry
	Errno         syscall.Errno
}

func (o *NameOperation) String() string {
	return fmt.Sprintf("%v %s path=%s new=%s inode=%x mode=%o links=%d xattr=%q entries=%v errno=%d",
		o.Interval, o.Kind, o.Path, o.NewPath, o.Inode, o.Mode, o.Links, o.Xattr, o.Entries, o.Errno)
}

// IsMutation reports whether the operation changes the namespace if it succeeds.
func (o *NameOperation) IsMutation() bool {
	return o.Kind != Lookup && o.Kind != List && o.Kind != Stat && o.Kind != GetXattr
}

// CheckNamespace returns an error unless operations are a possible history of a new volume.
func CheckNamespace(operations []*NameOperation) error {
	return checkLinearizable(namespace{inodes: []inode{{number: RootInode, mode: syscall.S_IFDIR | 0o755}}}, operations, &budget{})
}

type inode struct {
	number uint64
	mode   uint32
	xattr  string
}

// namespace is immutable. Both slices are sorted, and inodes includes those that have lost all names.
type namespace struct {
	entries []Entry
	inodes  []inode
}

func (n namespace) String() string { return fmt.Sprint(n.entries) }

func (n namespace) isEqual(other namespace) bool {
	return slices.Equal(n.entries, other.entries) && slices.Equal(n.inodes, other.inodes)
}

func (n namespace) computeHash() (hash uint64) {
	for _, entry := range n.entries {
		hash = mixHash(hash, entry.Parent, entry.Inode)
	}
	for _, i := range n.inodes {
		hash = mixHash(hash, i.number, uint64(i.mode), uint64(len(i.xattr)))
	}
	return hash
}

func (n namespace) findEntry(path Path) (int, bool) {
	return slices.BinarySearchFunc(n.entries, path, func(entry Entry, path Path) int {
		return cmp.Or(cmp.Compare(entry.Parent, path.Parent), cmp.Compare(entry.Name, path.Name))
	})
}

func (n namespace) resolve(path Path) uint64 {
	if index, exists := n.findEntry(path); exists {
		return n.entries[index].Inode
	}
	return 0
}

// bind makes path lead to number, or removes it if that is 0.
func (n namespace) bind(path Path, number uint64) namespace {
	n.entries = slices.Clone(n.entries)
	index, exists := n.findEntry(path)
	if exists {
		n.entries = slices.Delete(n.entries, index, index+1)
	}
	if number != 0 {
		n.entries = slices.Insert(n.entries, index, Entry{path, number})
	}
	return n
}

func (n namespace) findInode(number uint64) (int, bool) {
	return slices.BinarySearchFunc(n.inodes, number, func(i inode, number uint64) int { return cmp.Compare(i.number, number) })
}

func (n namespace) getInode(number uint64) inode {
	if index, exists := n.findInode(number); exists {
		return n.inodes[index]
	}
	return inode{}
}

func (n namespace) putInode(record inode) namespace {
	n.inodes = slices.Clone(n.inodes)
	if index, exists := n.findInode(record.number); exists {
		n.inodes[index] = record
	} else {
		n.inodes = slices.Insert(n.inodes, index, record)
	}
	return n
}

func (n namespace) isDirectory(number uint64) bool {
	return n.getInode(number).mode&syscall.S_IFMT == syscall.S_IFDIR
}

func (n namespace) countLinks(number uint64) (linkCount uint32) {
	if number == RootInode {
		return 1
	}
	for _, entry := range n.entries {
		if entry.Inode == number {
			linkCount++
		}
	}
	return linkCount
}

func (n namespace) listEntries(directory uint64) []Entry {
	first, _ := n.findEntry(Path{Parent: directory})
	end, _ := n.findEntry(Path{Parent: directory + 1})
	return n.entries[first:end]
}

func (n namespace) isInSubtree(number, root uint64) bool {
	return number == root || slices.ContainsFunc(n.entries, func(entry Entry) bool {
		return entry.Inode == number && n.isInSubtree(entry.Parent, root)
	})
}

// errnoSet has every error whose condition holds. A call may report any of them.
type errnoSet []syscall.Errno

func (s *errnoSet) addIf(condition bool, errno syscall.Errno) {
	if condition {
		*s = append(*s, errno)
	}
}

func (o *NameOperation) isQuery() bool { return !o.IsMutation() || o.Errno != 0 && !o.IsUnknown }

func (o *NameOperation) step(n namespace) (namespace, bool) {
	next, errnos, isMatch := o.apply(n)
	// An inode without names can be reclaimed at any time.
	isReclaimable := o.Inode != 0 && n.getInode(o.Inode).number != 0 && n.countLinks(o.Inode) == 0
	if o.IsUnknown || o.Errno == 0 {
		return next, len(errnos) == 0 && isMatch
	}
	return n, slices.Contains(errnos, o.Errno) || o.Errno == ErrAnyErrno && len(errnos) > 0 || o.Errno == syscall.ESTALE && isReclaimable
}

// apply returns the state after a success, the applicable errors, and whether the results match.
func (o *NameOperation) apply(n namespace) (next namespace, errnos errnoSet, isMatch bool) {
	target, record := n.resolve(o.Path), n.getInode(o.Inode)
	switch o.Kind {
	case Lookup:
		errnos.addIf(target == 0, syscall.ENOENT)
		return n, errnos, target == o.Inode
	case List:
		errnos.addIf(n.countLinks(o.Inode) == 0, syscall.ENOENT)
		return n, errnos, slices.Equal(n.listEntries(o.Inode), o.Entries)
	case Stat:
		isRemovedDirectory := o.Links == 0 && n.isDirectory(o.Inode)
		return n, nil, o.Links == n.countLinks(o.Inode) && (o.Mode == record.mode || isRemovedDirectory)
	case GetXattr:
		return n, nil, o.Xattr == record.xattr
	case Chmod:
		record.mode = record.mode&syscall.S_IFMT | o.Mode
		return n.putInode(record), nil, record.number != 0
	case SetXattr, RemoveXattr:
		errnos.addIf(o.Kind == RemoveXattr && record.xattr == "", syscall.ENODATA)
		record.xattr = o.Xattr
		return n.putInode(record), errnos, record.number != 0
	case Create, Link:
		errnos.addIf(n.countLinks(o.Path.Parent) == 0, syscall.ENOENT)
		errnos.addIf(target != 0, syscall.EEXIST)
		if o.Kind == Create {
			return n.bind(o.Path, o.Inode).putInode(inode{number: o.Inode, mode: o.Mode}), errnos, o.Inode != 0 && record.number == 0
		}
		errnos.addIf(n.isDirectory(o.Inode), syscall.EPERM)
		return n.bind(o.Path, o.Inode), errnos, n.countLinks(o.Inode) > 0
	case Unlink, RemoveDirectory:
		errnos.addIf(target == 0, syscall.ENOENT)
		n.addRemovalErrors(&errnos, target, o.Kind == RemoveDirectory)
		return n.bind(o.Path, 0), errnos, true
	default:
		next, errnos = o.applyRename(n)
		return next, errnos, true
	}
}

func (n namespace) addRemovalErrors(errnos *errnoSet, number uint64, expectsDirectory bool) {
	if number != 0 {
		errnos.addIf(n.isDirectory(number) && !expectsDirectory, syscall.EISDIR)
		errnos.addIf(!n.isDirectory(number) && expectsDirectory, syscall.ENOTDIR)
		errnos.addIf(expectsDirectory && len(n.listEntries(number)) > 0, syscall.ENOTEMPTY)
	}
}

func (o *NameOperation) applyRename(n namespace) (next namespace, errnos errnoSet) {
	source, target := n.resolve(o.Path), n.resolve(o.NewPath)
	errnos.addIf(source == 0 || n.countLinks(o.NewPath.Parent) == 0 || (o.Kind == RenameExchange && target == 0), syscall.ENOENT)
	errnos.addIf(o.Kind == RenameNoReplace && target != 0, syscall.EEXIST)
	if source == target || source == 0 {
		return n, errnos
	}
	errnos.addIf(n.isInSubtree(o.NewPath.Parent, source), syscall.EINVAL)
	if o.Kind == RenameExchange {
		errnos.addIf(n.isInSubtree(o.Path.Parent, target), syscall.EINVAL)
		return n.bind(o.Path, target).bind(o.NewPath, source), errnos
	}
	n.addRemovalErrors(&errnos, target, n.isDirectory(source))
	return n.bind(o.Path, 0).bind(o.NewPath, source), errnos
}
