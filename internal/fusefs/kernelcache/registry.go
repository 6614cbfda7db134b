// Package kernelcache tracks the contents of the kernel's caches: the inodes of one mount, and the writable pages of all mounts of the machine.
//
// Lock order: Files.mutex and Registry.mutex are leaves.
package kernelcache

import (
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// RegistryPath is the file of the machine's Registry. Only root can create it.
const RegistryPath = "/run/leasefs-writable-mappings"

// Registry tells which mounts of this machine may have writable pages. A read from one mount can have its buffer in those of another.
//
// The file has a count of writable fills. Each such mount holds a read lock on the byte at its device number, so the entry of a
// dead node ends with its process. The zero value has no mounts until Open.
type Registry struct {
	file      *os.File
	device    uint64
	fillCount *atomic.Uint64
	// idleCount is 1 plus a fillCount at which no mount was registered.
	idleCount atomic.Uint64

	// mutex guards the writes of isRegistered, and the lock that it stands for.
	mutex        sync.Mutex
	isRegistered atomic.Bool
}

// Open opens the file at path for the mount of device. It stays mapped until the process ends.
func (r *Registry) Open(path string, device uint64) error {
	const fileBytes = 8
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return err
	}
	var page []byte
	if err = file.Truncate(fileBytes); err == nil {
		page, err = unix.Mmap(int(file.Fd()), 0, fileBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	}
	if err != nil {
		_ = file.Close() // It has no changes to lose.
		return fmt.Errorf("map %q: %w", path, err)
	}
	r.file, r.device, r.fillCount = file, device, (*atomic.Uint64)(unsafe.Pointer(&page[0]))
	return nil
}

// NoteWritableFill precedes the reply to each fill of pages that can be dirtied, and registers the mount.
func (r *Registry) NoteWritableFill() error {
	err := r.setRegistered(true, unix.F_RDLCK)
	r.fillCount.Add(1)
	return err
}

// Unregister follows the end of the mount's last writable mapping.
func (r *Registry) Unregister() error { return r.setRegistered(false, unix.F_UNLCK) }

func (r *Registry) setRegistered(isRegistered bool, lockType int16) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isRegistered.Swap(isRegistered) == isRegistered {
		return nil
	} else if err := unix.FcntlFlock(r.file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: lockType, Start: int64(r.device), Len: 1}); err != nil {
		return fmt.Errorf("lock %q: %w", r.file.Name(), err)
	}
	return nil
}

// CountWritableFills returns the number of writable fills on this machine, or 0 if no mount is registered.
// It then makes no system call, except after a fill.
func (r *Registry) CountWritableFills() uint64 {
	if r.fillCount == nil {
		return 0
	}
	count := r.fillCount.Load()
	if r.isRegistered.Load() {
		return count
	} else if r.idleCount.Load() == count+1 {
		return 0
	} else if r.hasOtherLock(0, 0) {
		return count
	}
	r.idleCount.Store(count + 1)
	return 0
}

// IsRegistered is HasWritablePages for this mount.
func (r *Registry) IsRegistered() bool { return r.isRegistered.Load() }

// HasWritablePages reports whether the mount of device is registered.
func (r *Registry) HasWritablePages(device uint64) bool {
	if device == r.device {
		return r.isRegistered.Load()
	}
	return r.hasOtherLock(int64(device), 1)
}

// hasOtherLock reports true after an error, which costs only a second copy of some reads.
func (r *Registry) hasOtherLock(start, length int64) bool {
	lock := unix.Flock_t{Type: unix.F_WRLCK, Start: start, Len: length}
	return unix.FcntlFlock(r.file.Fd(), unix.F_OFD_GETLK, &lock) != nil || lock.Type != unix.F_UNLCK
}
