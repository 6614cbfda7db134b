package meta

import "math"

const (
	// delegationBit is set in no inode number and in no children lock.
	delegationBit = childrenLockBit << 1
	// delegationPID is above the kernel's limit for a process id.
	delegationPID = math.MaxUint32
	// reservationOwner is the Owner of the first lock of a reservation.
	reservationOwner = 1
)

// NewDelegation returns the value of a ClassAdvisory key whose incarnation keeps its advisory locks in
// memory. It conflicts with every request that those may conflict with, so a node of version 0.1, which
// cannot recall it, still grants no such request.
func NewDelegation(isExclusive bool) AdvisoryLocks {
	return AdvisoryLocks{
		{End: math.MaxInt64, PID: delegationPID, IsExclusive: isExclusive},
		{End: math.MaxInt64, PID: delegationPID, IsExclusive: isExclusive, IsFlock: true},
	}
}

// NewReservation returns the exclusive delegation that an unlock stores for the next node in the queue, which has yet to learn of it.
func NewReservation() AdvisoryLocks {
	locks := NewDelegation(true)
	locks[0].Owner = reservationOwner
	return locks
}

// IsReservation reports whether locks came from NewReservation.
func (locks AdvisoryLocks) IsReservation() bool {
	return locks.IsDelegation() && locks[0].Owner == reservationOwner
}

// IsDelegation reports whether the lock came from NewDelegation.
func (l AdvisoryLock) IsDelegation() bool { return l.PID == delegationPID }

// IsDelegation reports whether locks came from NewDelegation.
func (locks AdvisoryLocks) IsDelegation() bool { return len(locks) > 0 && locks[0].IsDelegation() }

// GetDelegationNumber returns the number that stands for an inode's delegation in a ClassRecall key.
func GetDelegationNumber(inode uint64) uint64 { return inode | delegationBit }

// ParseDelegationNumber is the inverse of GetDelegationNumber.
func ParseDelegationNumber(number uint64) (inode uint64, isDelegation bool) {
	return number &^ delegationBit, number&timeLeaseBits == delegationBit
}
