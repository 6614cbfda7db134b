package procinfo

import "golang.org/x/sys/unix"

// pathEffect is what a call does with the paths that it resolves.
type pathEffect int

const (
	mayReturnTimes pathEffect = iota
	otherEffect
	// opensFile has the flags of open(2) after its path.
	opensFile
	createsEntry
	removesEntry
	renamesEntry
	linksEntry
	setsAttributes
	changesXattr
)

// pathPosition locates a path among the arguments of a call.
type pathPosition struct {
	index int
	// followsDirectory means that the preceding argument is a directory's descriptor.
	followsDirectory bool
}

type pathCall struct {
	effect pathEffect
	paths  []pathPosition
	// flagsIndex is the argument in which AT_EMPTY_PATH makes the call act on a descriptor alone, or 0.
	flagsIndex int
}

var (
	onePath    = []pathPosition{{0, false}}
	onePathAt  = []pathPosition{{1, true}}
	twoPathsAt = []pathPosition{{1, true}, {3, true}}
)

// pathCalls has the calls that resolve a path. The stat family must have mayReturnTimes.
var pathCalls = addLegacyPathCalls(map[uint64]pathCall{
	unix.SYS_NEWFSTATAT:   {mayReturnTimes, onePathAt, 3},
	unix.SYS_STATX:        {mayReturnTimes, onePathAt, 2},
	unix.SYS_OPENAT:       {opensFile, onePathAt, 0},
	unix.SYS_OPENAT2:      {otherEffect, onePathAt, 0},
	unix.SYS_MKDIRAT:      {createsEntry, onePathAt, 0},
	unix.SYS_MKNODAT:      {createsEntry, onePathAt, 0},
	unix.SYS_READLINKAT:   {otherEffect, onePathAt, 0},
	unix.SYS_FACCESSAT:    {otherEffect, onePathAt, 0},
	unix.SYS_FACCESSAT2:   {otherEffect, onePathAt, 3},
	unix.SYS_SYMLINKAT:    {createsEntry, []pathPosition{{2, true}}, 0},
	unix.SYS_CHDIR:        {otherEffect, onePath, 0},
	unix.SYS_EXECVE:       {otherEffect, onePath, 0},
	unix.SYS_STATFS:       {otherEffect, onePath, 0},
	unix.SYS_GETXATTR:     {otherEffect, onePath, 0},
	unix.SYS_LGETXATTR:    {otherEffect, onePath, 0},
	unix.SYS_LISTXATTR:    {otherEffect, onePath, 0},
	unix.SYS_LLISTXATTR:   {otherEffect, onePath, 0},
	unix.SYS_UNLINKAT:     {removesEntry, onePathAt, 0},
	unix.SYS_RENAMEAT:     {renamesEntry, twoPathsAt, 0},
	unix.SYS_RENAMEAT2:    {renamesEntry, twoPathsAt, 0},
	unix.SYS_LINKAT:       {linksEntry, twoPathsAt, 0},
	unix.SYS_TRUNCATE:     {setsAttributes, onePath, 0},
	unix.SYS_FCHMODAT:     {setsAttributes, onePathAt, 0},
	unix.SYS_FCHMODAT2:    {setsAttributes, onePathAt, 3},
	unix.SYS_UTIMENSAT:    {setsAttributes, onePathAt, 3},
	unix.SYS_FCHOWNAT:     {setsAttributes, onePathAt, 4},
	unix.SYS_SETXATTR:     {changesXattr, onePath, 0},
	unix.SYS_LSETXATTR:    {changesXattr, onePath, 0},
	unix.SYS_REMOVEXATTR:  {changesXattr, onePath, 0},
	unix.SYS_LREMOVEXATTR: {changesXattr, onePath, 0},
})
