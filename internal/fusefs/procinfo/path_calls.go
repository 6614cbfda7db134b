package procinfo

import (
	"runtime"

	"golang.org/x/sys/unix"
)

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
	twoPaths   = []pathPosition{{0, false}, {1, false}}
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

// addLegacyPathCalls adds the calls that predate the *at family, and that arm64 lacks, to calls and returns it.
func addLegacyPathCalls(calls map[uint64]pathCall) map[uint64]pathCall {
	for _, legacy := range []struct {
		compatNumber, amd64Number uint64
		pathCall
	}{
		{195, 4, pathCall{mayReturnTimes, onePath, 0}},                  // stat
		{196, 6, pathCall{mayReturnTimes, onePath, 0}},                  // lstat
		{5, 2, pathCall{opensFile, onePath, 0}},                         // open
		{8, 85, pathCall{createsEntry, onePath, 0}},                     // creat
		{39, 83, pathCall{createsEntry, onePath, 0}},                    // mkdir
		{14, 133, pathCall{createsEntry, onePath, 0}},                   // mknod
		{85, 89, pathCall{otherEffect, onePath, 0}},                     // readlink
		{33, 21, pathCall{otherEffect, onePath, 0}},                     // access
		{83, 88, pathCall{createsEntry, []pathPosition{{1, false}}, 0}}, // symlink
		{10, 87, pathCall{removesEntry, onePath, 0}},                    // unlink
		{40, 84, pathCall{removesEntry, onePath, 0}},                    // rmdir
		{38, 82, pathCall{renamesEntry, twoPaths, 0}},                   // rename
		{9, 86, pathCall{linksEntry, twoPaths, 0}},                      // link
		{15, 90, pathCall{setsAttributes, onePath, 0}},                  // chmod
		{212, 92, pathCall{setsAttributes, onePath, 0}},                 // chown
		{198, 94, pathCall{setsAttributes, onePath, 0}},                 // lchown
		{30, 132, pathCall{setsAttributes, onePath, 0}},                 // utime
		{271, 235, pathCall{setsAttributes, onePath, 0}},                // utimes
	} {
		if calls[legacy.compatNumber|compatBit] = legacy.pathCall; runtime.GOARCH == "amd64" {
			calls[legacy.amd64Number] = legacy.pathCall
		}
	}
	return calls
}
