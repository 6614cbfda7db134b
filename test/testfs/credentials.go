package testfs

import (
	"encoding/binary"
	"errors"
	"math"
	"runtime"

	"golang.org/x/sys/unix"
)

// Credentials are those of a thread. Capabilities is a mask, and applies to any UID.
type Credentials struct {
	UID, GID     int
	Groups       []int
	Capabilities uint32
}

// RunCall runs call on a thread with c. The thread is never unlocked, so it ends with its goroutine.
func (c Credentials) RunCall(call func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		sets := [2]unix.CapUserData{{Effective: c.Capabilities, Permitted: c.Capabilities}}
		err := errors.Join(unix.Setgroups(c.Groups), unix.Setfsgid(c.GID), unix.Setfsuid(c.UID),
			unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0]))
		if err == nil {
			err = call()
		}
		result <- err
	}()
	return <-result
}

// EncodeACL returns the value of system.posix_acl_access for mode, one named user and one named group.
func EncodeACL(mode, uid, userPermissions, gid, groupPermissions uint32) []byte {
	const version, noID = 2, math.MaxUint32
	encoded := binary.LittleEndian.AppendUint32(nil, version)
	for index, entry := range [][2]uint32{{mode >> 6, noID}, {userPermissions, uid}, {mode >> 3, noID}, {groupPermissions, gid}, {mode >> 3, noID}, {mode, noID}} {
		encoded = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(encoded, 1<<index), uint16(entry[0]&7)) // The tags are 1, 2, 4 and so on.
		encoded = binary.LittleEndian.AppendUint32(encoded, entry[1])
	}
	return encoded
}
