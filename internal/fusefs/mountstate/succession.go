package mountstate

// The holder of a lock can use its mount point's path for anything that the lock protects. Once that path leads to another node, nothing
// stops its stores while the node of its lock is paused. So a mount gets a successor only while it has no lock, and grants none afterwards.

// The parts of layout.lockGate. The count of started requests makes Supersede see one that has also finished.
const (
	runningLockRequest = 1
	superseded         = 1 << 31
	startedLockRequest = 1 << 32
)

// StartLockRequest precedes the request for an advisory lock, and FinishLockRequest must follow its SetLocks. It reports whether
// another node has started at the mount point.
func (s *State) StartLockRequest() (isSuperseded bool) {
	return s.shared.lockGate.Add(startedLockRequest+runningLockRequest)&superseded != 0
}

// FinishLockRequest follows each StartLockRequest.
func (s *State) FinishLockRequest() { s.shared.lockGate.Add(^uint64(runningLockRequest - 1)) }

// TrySupersede is for a result of ListOthers. It reports false, and has no effect, while a process may rely on a valid lock of that mount.
// A node that has ended has none.
func (s *State) TrySupersede() bool {
	if s.GetValidUntil() <= endedValidity || s.IsOrphaned() {
		s.shared.lockGate.Or(superseded)
		return true
	}
	gate := s.shared.lockGate.Load()
	return gate&(superseded-1) == 0 && len(s.ListLockedFiles()) == 0 && s.shared.lockGate.CompareAndSwap(gate, gate|superseded)
}
