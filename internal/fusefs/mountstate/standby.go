package mountstate

import "os"

// SetStandby tells whether another state stands for the connection, as that of a successor does after a handover, and that of the
// predecessor before it. Nobody acts on the end of a standby's node.
func (s *State) SetStandby(isStandby bool) { s.shared.isStandby.Store(isStandby) }

// IsStandby returns the last argument of SetStandby.
func (s *State) IsStandby() bool { return s.shared.isStandby.Load() }

// Discard deletes the file of a standby.
func (s *State) Discard() { _ = os.Remove(s.file.Name()) } // A successor may have removed it.
