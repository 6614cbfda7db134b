package procinfo

import (
	"maps"

	"golang.org/x/sys/unix"
)

// addLegacyPathCalls adds the calls that predate the *at family to calls, and returns it.
func addLegacyPathCalls(calls map[uint64]pathCall) map[uint64]pathCall {
	twoPaths := []pathPosition{{0, false}, {1, false}}
	maps.Copy(calls, map[uint64]pathCall{
		unix.SYS_STAT:     {mayReturnTimes, onePath, 0},
		unix.SYS_LSTAT:    {mayReturnTimes, onePath, 0},
		unix.SYS_OPEN:     {opensFile, onePath, 0},
		unix.SYS_CREAT:    {createsEntry, onePath, 0},
		unix.SYS_MKDIR:    {createsEntry, onePath, 0},
		unix.SYS_MKNOD:    {createsEntry, onePath, 0},
		unix.SYS_READLINK: {otherEffect, onePath, 0},
		unix.SYS_ACCESS:   {otherEffect, onePath, 0},
		unix.SYS_SYMLINK:  {createsEntry, []pathPosition{{1, false}}, 0},
		unix.SYS_UNLINK:   {removesEntry, onePath, 0},
		unix.SYS_RMDIR:    {removesEntry, onePath, 0},
		unix.SYS_RENAME:   {renamesEntry, twoPaths, 0},
		unix.SYS_LINK:     {linksEntry, twoPaths, 0},
		unix.SYS_CHMOD:    {setsAttributes, onePath, 0},
		unix.SYS_CHOWN:    {setsAttributes, onePath, 0},
		unix.SYS_LCHOWN:   {setsAttributes, onePath, 0},
		unix.SYS_UTIME:    {setsAttributes, onePath, 0},
		unix.SYS_UTIMES:   {setsAttributes, onePath, 0},
	})
	return calls
}
