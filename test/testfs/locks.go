package testfs

import "golang.org/x/sys/unix"

// LockKind holds the calls of one kind of advisory lock, each on the whole file.
type LockKind struct {
	Name                                           string
	TryShared, TryExclusive, WaitExclusive, Unlock Call
}

// LockKinds lists flock, fcntl and open file description locks.
var LockKinds = []LockKind{
	{
		Name:          "flock",
		TryShared:     Call{Operation: Flock, Flags: unix.LOCK_SH | unix.LOCK_NB},
		TryExclusive:  Call{Operation: Flock, Flags: unix.LOCK_EX | unix.LOCK_NB},
		WaitExclusive: Call{Operation: Flock, Flags: unix.LOCK_EX},
		Unlock:        Call{Operation: Flock, Flags: unix.LOCK_UN},
	},
	newRecordLockKind("fcntl", unix.F_SETLK, unix.F_SETLKW),
	newRecordLockKind("OFD", unix.F_OFD_SETLK, unix.F_OFD_SETLKW),
}

func newRecordLockKind(name string, tryCommand, waitCommand int) LockKind {
	return LockKind{
		Name:          name,
		TryShared:     NewLockCall(tryCommand, unix.F_RDLCK, 0, 0),
		TryExclusive:  NewLockCall(tryCommand, unix.F_WRLCK, 0, 0),
		WaitExclusive: NewLockCall(waitCommand, unix.F_WRLCK, 0, 0),
		Unlock:        NewLockCall(tryCommand, unix.F_UNLCK, 0, 0),
	}
}

// NewLockCall returns the fcntl call for a byte range. A length of 0 extends to the end of the file.
func NewLockCall(command int, lockType int16, start, length int64) Call {
	return Call{Operation: Fcntl, Flags: command, Lock: unix.Flock_t{Type: lockType, Start: start, Len: length}}
}
