// Package mountstate keeps the facts about a mount that other processes need while its node is paused, and after its death:
// the open files, their advisory locks and missing marks, the running requests, and the time until which the node's locks are valid.
//
// They are in a shared mapping of a file that outlives a process but not a boot, so an update makes no system call. Only the node
// writes it, and after its end the watchdog. The node and its watchdog hold an exclusive flock on the file.
//
// State.mutex is a leaf.
package mountstate

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/google/uuid"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/transport"
)

const (
	commonPrefix = "leasefs-mount-"

	// settledValidity is endedValidity once no lost update remains to be saved.
	endedValidity, settledValidity = -1, -2

	maxHandleCount = 1 << 22
	// spareSlotCount slots beyond the highest handle have memory, for the opens between their Reserve and Add.
	spareSlotCount = 1024
	slotBytes      = int64(unsafe.Sizeof(slot{}))
)

// layout is the content of the file, which is sparse.
type layout struct {
	device     atomic.Uint64
	validUntil atomic.Int64
	// slotCount is one more than the highest handle that has been in use.
	slotCount      atomic.Int64
	incarnation    atomic.Uint64
	lockGate       atomic.Uint64
	volume         uuid.UUID
	sizeRaiseCount atomic.Uint64
	isFreezing     atomic.Bool
	role           atomic.Uint32
	isReadOnly     atomic.Bool
	hasReadACL     atomic.Bool
	requests       transport.RequestLog
	// slots is indexed by FUSE file handle.
	slots [maxHandleCount]slot
}

// State is the state of one mount. It is safe for concurrent use.
type State struct {
	file   *os.File
	shared *layout

	reservedCount atomic.Int64
	// mutex guards lastSerial, overflow and the writes of slots.
	mutex      sync.Mutex
	lastSerial uint64
	overflow   overflowSlots
}

func getNamePrefix(mountPoint string) string {
	return fmt.Sprintf("%s%.16x-", commonPrefix, sha256.Sum256([]byte(mountPoint)))
}

// Create returns the empty state of the mount with the st_dev device.
func Create(mountPoint string, device uint64) (*State, error) {
	// The file gets its name last, so that ListOthers sees it only complete and locked.
	descriptor, err := unix.Open(getDirectory(), unix.O_TMPFILE|unix.O_RDWR|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return nil, fmt.Errorf("create the state file in %s: %w", getDirectory(), err)
	}
	path := filepath.Join(getDirectory(), getNamePrefix(mountPoint)+rand.Text())
	file := os.NewFile(uintptr(descriptor), path)
	var s *State
	if err = errors.Join(unix.Flock(descriptor, unix.LOCK_EX), file.Truncate(int64(unsafe.Sizeof(layout{})))); err == nil {
		s, err = Map(file)
	}
	if err == nil {
		err = s.allocateSlots(2 * spareSlotCount)
	}
	if err == nil {
		s.shared.device.Store(device)
		err = unix.Linkat(unix.AT_FDCWD, fmt.Sprint("/proc/self/fd/", descriptor), unix.AT_FDCWD, path, unix.AT_SYMLINK_FOLLOW)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("create the state file %s: %w", path, err), file.Close())
	}
	return s, nil
}

// Map returns the state in file, whose name must be its path. The mapping lasts until this process exits.
func Map(file *os.File) (*State, error) {
	memory, err := unix.Mmap(int(file.Fd()), 0, int(unsafe.Sizeof(layout{})), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", file.Name(), err)
	}
	return &State{file: file, shared: (*layout)(unsafe.Pointer(&memory[0]))}, nil
}

// unmap ends the use of a result of openState.
func (s *State) unmap() error {
	return errors.Join(unix.Munmap(unsafe.Slice((*byte)(unsafe.Pointer(s.shared)), unsafe.Sizeof(layout{}))), s.file.Close())
}

// SetReadOnly records that the node refuses every change, through any mount of its superblock.
func (s *State) SetReadOnly(isReadOnly bool) { s.shared.isReadOnly.Store(isReadOnly) }

// IsReadOnly returns the argument of SetReadOnly.
func (s *State) IsReadOnly() bool { return s.shared.isReadOnly.Load() }

// maxRescannedSlotCount bounds the cost of a state that waits for a mount of its own volume or mount point, which may never come.
const maxRescannedSlotCount = 1024

// ListOthers returns the states of the earlier mounts at mountPoint. It removes those of all mount points that are orphaned and have no locks,
// after it has saved their lost updates. It reads a large state of another mount point only until then.
func ListOthers(mountPoint string) (states []*State, _ error) {
	paths, err := listPaths()
	if err != nil {
		return nil, err
	}
	for _, path := range paths {
		state, err := openState(path)
		if err != nil {
			return nil, err
		} else if state == nil {
			continue
		}
		isPredecessor := strings.HasPrefix(filepath.Base(path), getNamePrefix(mountPoint))
		isSkipped := !isPredecessor && state.GetValidUntil() == settledValidity && state.shared.slotCount.Load() > maxRescannedSlotCount
		if isObsolete := !isSkipped && state.saveUpdatesIfOrphaned() && len(state.ListLockedFiles()) == 0; isObsolete {
			err = state.Remove()
		} else if isPredecessor {
			states = append(states, state)
			continue
		}
		if err := errors.Join(err, state.unmap()); err != nil {
			return nil, err
		}
	}
	return states, nil
}

// openState returns nil unless path is a state of this user. Only its owner can replace a file in its directory.
func openState(path string) (*State, error) {
	isState := func(status fs.FileInfo, err error) bool {
		return err == nil && status.Mode().IsRegular() && status.Size() == int64(unsafe.Sizeof(layout{})) &&
			int(status.Sys().(*syscall.Stat_t).Uid) == os.Geteuid()
	}
	if !isState(os.Lstat(path)) {
		return nil, nil
	}
	file, err := os.OpenFile(path, os.O_RDWR|unix.O_NOFOLLOW, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	} else if !isState(file.Stat()) {
		return nil, file.Close()
	}
	state, err := Map(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return state, nil
}

// GetFile returns the argument for Map in a child process.
func (s *State) GetFile() *os.File { return s.file }

// GetDevice returns the st_dev of the mount. Another mount can have it once the connection has ended.
func (s *State) GetDevice() uint64 { return s.shared.device.Load() }

// IsOrphaned reports whether the node and the watchdog of a result of ListOthers have exited.
func (s *State) IsOrphaned() bool {
	return unix.Flock(int(s.file.Fd()), unix.LOCK_SH|unix.LOCK_NB) == nil
}

// Remove deletes the file, unless a later node must mark its files. The state stays usable.
func (s *State) Remove() error {
	if len(s.ListExposedFiles()) > 0 {
		return nil
	} else if err := os.Remove(s.file.Name()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// ExtendValidity publishes a boot time before which no other node gets any of the node's locks. It has no effect after EndValidity.
func (s *State) ExtendValidity(bootTime time.Duration) {
	if previous := s.shared.validUntil.Load(); previous > endedValidity {
		s.shared.validUntil.CompareAndSwap(previous, int64(bootTime))
	}
}

// EndValidity precedes the release of all locks at a stop.
func (s *State) EndValidity() {
	for previous := s.shared.validUntil.Load(); previous > endedValidity; previous = s.shared.validUntil.Load() {
		s.shared.validUntil.CompareAndSwap(previous, endedValidity)
	}
}

// GetValidUntil returns the last argument of ExtendValidity, or a time before the boot.
func (s *State) GetValidUntil() time.Duration { return time.Duration(s.shared.validUntil.Load()) }

// Reserve precedes the effects of an open. It fails if the file system of the state is full, where a store would be SIGBUS.
func (s *State) Reserve() error { return s.ReserveHandle(uint64(s.shared.slotCount.Load())) }

// ReserveHandle is Reserve for a handle that may exceed all earlier ones by any amount.
func (s *State) ReserveHandle(handle uint64) error {
	if count := int64(handle) + spareSlotCount; count > s.reservedCount.Load() {
		return s.allocateSlots(count + spareSlotCount)
	}
	return nil
}

func (s *State) allocateSlots(count int64) error {
	if count > firstOverflowSlot {
		return fmt.Errorf("the mount has nearly %d open files", firstOverflowSlot)
	} else if err := unix.Fallocate(int(s.file.Fd()), 0, 0, int64(unsafe.Offsetof(s.shared.slots))+count*slotBytes); err != nil {
		return fmt.Errorf("allocate memory for %d open files in %s: %w", count, getDirectory(), err)
	}
	s.reservedCount.Store(count)
	return nil
}

// ListFiles returns the open files. It can mix two versions of a file that changes meanwhile.
func (s *State) ListFiles() (files []File) {
	for handle := range uint64(s.shared.slotCount.Load()) {
		if file := s.readFile(handle); file.Inode != 0 {
			files = append(files, file)
		}
	}
	return files
}

// ListLockedFiles returns the open files that have advisory locks.
func (s *State) ListLockedFiles() []File {
	return slices.DeleteFunc(s.ListFiles(), func(file File) bool { return !file.IsLocked() })
}
