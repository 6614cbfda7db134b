package mountstate

import "os"

// During a handover, two states stand for one connection. The watchdog of the active one acts on the end of its node. An offered one
// becomes either active or a standby, by one atomic operation, so exactly one side has the connection whichever process ends.
const (
	roleActive uint32 = iota
	roleStandby
	roleOffered
)

// SetStandby tells whether another state stands for the connection, as that of a successor does after a handover, and that of the
// predecessor before it. Nobody acts on the end of a standby's node.
func (s *State) SetStandby(isStandby bool) {
	role := roleActive
	if isStandby {
		role = roleStandby
	}
	s.shared.role.Store(role)
}

// IsStandby reports whether the state is a standby, or is offered.
func (s *State) IsStandby() bool { return s.shared.role.Load() != roleActive }

// Offer lets a successor call TrySucceed.
func (s *State) Offer() { s.shared.role.Store(roleOffered) }

// TryReclaim follows the end of the node. It withdraws an offer, and reports whether the state is active.
func (s *State) TryReclaim() bool {
	s.shared.role.CompareAndSwap(roleOffered, roleActive)
	return !s.IsStandby()
}

// TrySucceed makes s active, and the offered state at predecessorPath a standby. It reports false, and leaves s a standby, if that has
// been reclaimed. A missing file counts as a standby.
func (s *State) TrySucceed(predecessorPath string) (bool, error) {
	predecessor, err := openState(predecessorPath)
	if err != nil {
		return false, err
	}
	if s.SetStandby(false); predecessor == nil {
		return true, nil
	}
	isAccepted := predecessor.shared.role.CompareAndSwap(roleOffered, roleStandby)
	s.SetStandby(!isAccepted)
	_ = predecessor.unmap() // Its failure does not undo the result.
	return isAccepted, nil
}

// Discard deletes the file of a standby.
func (s *State) Discard() { _ = os.Remove(s.file.Name()) } // A successor may have removed it.
