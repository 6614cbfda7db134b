package pathcall

import (
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"unsafe"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// mountOptions are those of one mount that change an answer.
type mountOptions struct{ isNoExec, isNoSymlinkFollow bool }

// mountTable knows the mounts of one device in the node's mount namespace.
type mountTable struct {
	device uint64

	mutex sync.Mutex
	// file is /proc/self/mountinfo, and nil until the first use. It is not in the runtime's poller, which would consume its events.
	file       *os.File
	descriptor int32
	// mounts is nil if it has to be read. It omits the mounts that have another one on any of their files.
	mounts map[uint64]mountOptions
}

// findMount reports false unless a walk in the mount stays in it, and sees the ids of the volume.
func (t *mountTable) findMount(id uint64) (_ mountOptions, isUsable bool) {
	options, isUsable := t.getMounts()[id]
	return options, isUsable
}

// mayBeUsable is findMount, except that it reports true while the mounts are unknown.
func (t *mountTable) mayBeUsable(id uint64) bool {
	mounts := t.getMounts()
	_, isUsable := mounts[id]
	return isUsable || mounts == nil
}

// getMounts returns an immutable map, or nil after an error or a concurrent change of the namespace.
func (t *mountTable) getMounts() map[uint64]mountOptions {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.file == nil {
		descriptor, err := unix.Open("/proc/self/mountinfo", unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if err != nil {
			return nil
		}
		t.file, t.descriptor = os.NewFile(uintptr(descriptor), "mountinfo"), int32(descriptor)
	}
	if t.takeChange() || t.mounts == nil {
		// A read beside a change can omit any line.
		if t.mounts = t.readMounts(); t.takeChange() {
			t.mounts = nil
		}
	}
	return t.mounts
}

// takeChange reports whether the namespace may have changed since the previous call.
func (t *mountTable) takeChange() bool {
	request, timeout := unix.PollFd{Fd: t.descriptor, Events: unix.POLLPRI}, unix.Timespec{}
	count, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&request)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	return count != 0 || errno != 0
}

// readMounts returns nil after an error.
func (t *mountTable) readMounts() map[uint64]mountOptions {
	if _, err := t.file.Seek(0, io.SeekStart); err != nil {
		return nil
	}
	all, err := mountinfo.GetMountsFromReader(t.file, nil)
	if err != nil {
		return nil
	}
	mounts := map[uint64]mountOptions{}
	for _, mount := range all {
		if unix.Mkdev(uint32(mount.Major), uint32(mount.Minor)) != t.device {
			continue
		} else if options := strings.Split(mount.Options, ","); !slices.Contains(options, "idmapped") {
			mounts[uint64(mount.ID)] = mountOptions{isNoExec: slices.Contains(options, "noexec"), isNoSymlinkFollow: slices.Contains(options, "nosymfollow")}
		}
	}
	for _, mount := range all {
		delete(mounts, uint64(mount.Parent))
	}
	return mounts
}
