package mountstate

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

const maxRequesterCount = 9

// The values of slot.access.
const (
	unreadAccess = iota
	writableAccess
	startedReadAccess
)

// slot is the shared form of a File. Its inode is 0 while the handle is free.
type slot struct {
	inode, serial         atomic.Uint64
	lockedAt              atomic.Int64
	isDescriptionTheOwner atomic.Bool
	access                atomic.Uint32
	exposure              atomic.Uint32
	opener                atomic.Uint32
	sizeReplies           atomic.Uint64
	// requesters ends at the first 0.
	requesters [maxRequesterCount]atomic.Uint32
	// overflowIndex is the slot that continues requesters, or 0.
	overflowIndex atomic.Uint32
}

// File is an open file description.
type File struct {
	Handle, Inode uint64
	IsWritable    bool
	// HasStartedReading means that the file is read-only, and that a program may have read a part of it.
	HasStartedReading bool
	// Opener is the thread that has opened the file, or 0. It is only a hint for a search of its descriptors.
	Opener uint32
	// IsDescriptionTheOwner means that each process which shares the description holds its locks, as for flock and OFD locks. It
	// is also set if the state has no room for all processes that have taken fcntl locks through it.
	IsDescriptionTheOwner bool
	// Requesters has the processes that have taken the locks. Each had its id at the boot time LockedAt.
	Requesters []uint32
	LockedAt   time.Duration
	Exposure   completeness.Exposure

	// serial distinguishes the files that have had Handle.
	serial      uint64
	sizeReplies uint64
}

// IsLocked reports whether an advisory lock has been granted through the file, and has not been released.
func (f File) IsLocked() bool { return f.IsDescriptionTheOwner || len(f.Requesters) > 0 }

func (s *State) readFile(handle uint64) File {
	current := &s.shared.slots[handle]
	return File{
		Handle: handle, Inode: current.inode.Load(), serial: current.serial.Load(), Exposure: current.getExposure(),
		IsWritable: current.access.Load() == writableAccess, HasStartedReading: current.access.Load() == startedReadAccess,
		Opener: current.opener.Load(), sizeReplies: current.sizeReplies.Load(),
		IsDescriptionTheOwner: current.isDescriptionTheOwner.Load(), LockedAt: time.Duration(current.lockedAt.Load()),
		Requesters: s.listRequesters(current),
	}
}

func (s *State) setLocks(current *slot, locks meta.AdvisoryLocks) {
	requesters, isDescriptionTheOwner := make([]uint32, 0, maxRequesterCount), false
	for _, lock := range locks {
		if !slices.Contains(requesters, lock.PID) {
			requesters = append(requesters, lock.PID)
		}
		isDescriptionTheOwner = isDescriptionTheOwner || !lock.IsProcessOwned
	}
	current.lockedAt.Store(int64(wait.GetBootTime()))
	isStored := s.tryStoreRequesters(current, requesters)
	current.isDescriptionTheOwner.Store(isDescriptionTheOwner || !isStored)
}

// IsOpen reports whether file, a result of ListFiles, is still open.
func (s *State) IsOpen(file File) bool {
	return s.shared.slots[file.Handle].serial.Load() == file.serial
}

// Entry updates one File. It does nothing once that is removed, and neither does the zero value.
type Entry struct {
	state          *State
	handle, serial uint64
}

// Add records an open file, before the kernel learns of handle. It follows Reserve.
func (s *State) Add(handle, inode uint64, isWritable bool, opener uint32) Entry {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastSerial++
	s.shared.slots[handle].serial.Store(s.lastSerial)
	if s.shared.slots[handle].access.Store(unreadAccess); isWritable {
		s.shared.slots[handle].access.Store(writableAccess)
	}
	s.shared.slots[handle].opener.Store(opener)
	s.shared.slots[handle].inode.Store(inode)
	s.shared.slotCount.Store(max(s.shared.slotCount.Load(), int64(handle)+1))
	return Entry{s, handle, s.lastSerial}
}

// GetEntry returns the entry of file, a result of ListFiles.
func (s *State) GetEntry(file File) Entry { return Entry{s, file.Handle, file.serial} }

func (e Entry) update(change func(*slot)) {
	if e.state == nil {
		return
	}
	e.state.mutex.Lock()
	defer e.state.mutex.Unlock()
	if s := &e.state.shared.slots[e.handle]; s.serial.Load() == e.serial {
		change(s)
	}
}

// Read reports false once the file is removed.
func (e Entry) Read() (file File, isOpen bool) {
	e.update(func(s *slot) { file, isOpen = e.state.readFile(e.handle), true })
	return file, isOpen
}

// NoteRead precedes the reply to a program's read, during which the file stays open. It takes no lock.
func (e Entry) NoteRead() {
	if e.state != nil && e.state.shared.slots[e.handle].access.Load() == unreadAccess {
		e.state.shared.slots[e.handle].access.Store(startedReadAccess)
	}
}

// SetLocks replaces the file's advisory locks. It precedes the reply that grants one.
func (e Entry) SetLocks(locks meta.AdvisoryLocks) {
	e.update(func(s *slot) { e.state.setLocks(s, locks) })
}

// Remove precedes the reuse of the handle.
func (e Entry) Remove() {
	e.update(func(s *slot) {
		s.inode.Store(0)
		s.serial.Store(0)
		s.exposure.Store(0)
		s.isDescriptionTheOwner.Store(false)
		e.state.clearRequesters(s)
	})
}
