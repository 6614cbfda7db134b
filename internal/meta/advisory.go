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
		e.writeBool(lock.IsFlock)
	}
	return e
}

// DecodeAdvisoryLocks decodes a pair of ClassAdvisory or ClassAdvisoryWait.
func DecodeAdvisoryLocks(pair kv.Pair) (AdvisoryLocks, error) {
	d := decoder{data: pair.Value}
	var locks AdvisoryLocks
	for len(d.data) > 0 {
		locks = append(locks, AdvisoryLock{
			Owner: d.readUint(), Start: d.readUint(), End: d.readUint(), PID: d.readUint32(),
			IsExclusive: d.readBool(), IsFlock: d.readBool(),
		})
	}
	if err := d.finish(); err != nil {
		return nil, fmt.Errorf("advisory locks of inode %d: %w", GetKeyNumber(pair.Key, 0), err)
	}
	return locks, nil
}
