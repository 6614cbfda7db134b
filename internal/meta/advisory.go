package meta

import (
	"fmt"

	"github.com/leasefs/leasefs/internal/kv"
)

// AdvisoryLock is a flock, fcntl or open file description lock on the bytes from Start through End.
type AdvisoryLock struct {
	// Owner identifies the process or open file within an incarnation.
	Owner       uint64
	Start, End  uint64
	PID         uint32
	IsExclusive bool
	// IsFlock locks conflict only with each other.
	IsFlock bool
	// IsProcessOwned is set for an fcntl lock that is known to be a process's. It ends before close(2) returns, unlike
	// the lock of an open file description.
	IsProcessOwned bool
	// HasDescriptor means that the lock's file is open. Its holder clears this before a close(2) of that file returns.
	HasDescriptor bool
}

// executionOffset is beyond every range that a program can lock or a delegation covers.
const executionOffset = 1 << 63

// NewExecutionLock returns the shared lock of a node that runs a file, or the exclusive one that conflicts with it.
func NewExecutionLock(isExclusive bool) AdvisoryLock {
	return AdvisoryLock{Start: executionOffset, End: executionOffset, IsExclusive: isExclusive}
}

// IsExecution reports whether the lock came from NewExecutionLock.
func (l AdvisoryLock) IsExecution() bool { return l.Start == executionOffset }

// The stored kinds of an AdvisoryLock.
const (
	kindFcntl uint64 = iota
	kindFlock
	kindProcessOwned
	// kindCount is added to the kind of a lock with HasDescriptor.
	kindCount
)

func (l AdvisoryLock) getKind() uint64 {
	kind := kindFcntl
	if l.IsFlock {
		kind = kindFlock
	} else if l.IsProcessOwned {
		kind = kindProcessOwned
	}
	if l.HasDescriptor {
		kind += kindCount
	}
	return kind
}

// AdvisoryLocks is what one incarnation holds or requests on one inode.
type AdvisoryLocks []AdvisoryLock

// Encode returns the stored form of the locks.
func (locks AdvisoryLocks) Encode() []byte {
	var e encoder
	for _, lock := range locks {
		e.writeUint(lock.Owner)
		e.writeUint(lock.Start)
		e.writeUint(lock.End)
		e.writeUint32(lock.PID)
		e.writeBool(lock.IsExclusive)
		e.writeUint(lock.getKind())
	}
	return e
}

// DecodeAdvisoryLocks decodes a pair of ClassAdvisory or ClassAdvisoryWait.
func DecodeAdvisoryLocks(pair kv.Pair) (AdvisoryLocks, error) {
	d := decoder{data: pair.Value}
	var locks AdvisoryLocks
	for len(d.data) > 0 {
		lock := AdvisoryLock{Owner: d.readUint(), Start: d.readUint(), End: d.readUint(), PID: d.readUint32(), IsExclusive: d.readBool()}
		kind := d.readBounded(2*kindCount - 1)
		lock.IsFlock, lock.IsProcessOwned, lock.HasDescriptor = kind%kindCount == kindFlock, kind%kindCount == kindProcessOwned, kind >= kindCount
		locks = append(locks, lock)
	}
	if err := d.finish(); err != nil {
		return nil, fmt.Errorf("advisory locks of inode %d: %w", GetKeyNumber(pair.Key, 0), err)
	}
	return locks, nil
}
