package mountstate

import "cmp"

// The watchdog raises the kernel's size of files while the node's validity has lapsed. The kernel pads a short page fill with zeros up to that
// size, and SEEK_END and an append take their position from it. So each side announces its step before it reads the other's.

// GetSizeRaiseCount returns a number that StartSizeRaise and FinishSizeRaise each advance. It is odd between them.
func (s *State) GetSizeRaiseCount() uint64 { return s.shared.sizeRaiseCount.Load() }

// StartSizeRaise precedes the watchdog's ListFiles.
func (s *State) StartSizeRaise() { s.shared.sizeRaiseCount.Or(1) }

// FinishSizeRaise does nothing unless a raise is running, so a new watchdog calls it for its predecessor.
func (s *State) FinishSizeRaise() {
	if s.GetSizeRaiseCount()%2 == 1 {
		s.shared.sizeRaiseCount.Add(1)
	}
}

// A slot's sizeReplies has, from its lowest bit, the number of running replies, that of the started ones modulo 2^24, and the thread of the last
// seek. It outlasts the handle, whose release can overtake a FinishSizeReply.
const (
	startedSizeReply = 1 << 16
	seekThreadUnit   = 1 << 40
)

// TryStartSizeReply precedes a reply after which the kernel uses its size of the file of handle. It reports false if a raise has overlapped the
// request, which has begun at raiseCount. Otherwise FinishSizeReply must follow the reply. seekThread is 0 for a page fill.
func (s *State) TryStartSizeReply(handle, raiseCount uint64, seekThread uint32) bool {
	for replies, isStored := &s.shared.slots[handle].sizeReplies, false; !isStored; {
		old := replies.Load()
		thread := cmp.Or(uint64(seekThread), old/seekThreadUnit)
		isStored = replies.CompareAndSwap(old, thread*seekThreadUnit+(old+startedSizeReply+1)%seekThreadUnit)
	}
	if raiseCount%2 == 1 || s.GetSizeRaiseCount() != raiseCount {
		s.FinishSizeReply(handle)
		return false
	}
	return true
}

// FinishSizeReply follows the reply for which TryStartSizeReply has returned true.
func (s *State) FinishSizeReply(handle uint64) { s.shared.slots[handle].sizeReplies.Add(^uint64(0)) }

// HasSizeReplySince reports whether such a reply for f has run at any time since the listing of earlier, which can be another file.
func (f File) HasSizeReplySince(earlier File) bool {
	return f.serial != earlier.serial || f.sizeReplies != earlier.sizeReplies || f.HasRunningSizeReply()
}

// HasRunningSizeReply reports whether the node may still write such a reply for f.
func (f File) HasRunningSizeReply() bool { return f.sizeReplies%startedSizeReply != 0 }

// GetSeekThread returns the last thread whose seek to the end of f was answered, or 0. The kernel's lock of the file serializes those seeks.
func (f File) GetSeekThread() uint32 { return uint32(f.sizeReplies / seekThreadUnit) }

// NoteFreeze precedes the watchdog's stop of a thread, which interrupts that thread's request without a signal.
func (s *State) NoteFreeze(isRunning bool) { s.shared.isFreezing.Store(isRunning) }

// IsFreezing returns the last argument of NoteFreeze.
func (s *State) IsFreezing() bool { return s.shared.isFreezing.Load() }

// NoteACLRead precedes the validity check of a request that can make the kernel cache an ACL, or its absence.
func (s *State) NoteACLRead() { s.shared.hasReadACL.Store(true) }

// MayHaveCachedACLs reports whether NoteACLRead has been called.
func (s *State) MayHaveCachedACLs() bool { return s.shared.hasReadACL.Load() }
