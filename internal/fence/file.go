package fence

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/wait"
)

// fileMethod fences processes that share a regular file on one host.
//
// Every write takes its data from the writer's buffer file. The fencer opens that memfd through
// /proc/PID/fd and truncates it, so a write that has not yet pinned its pages fails with EFAULT.
// The barrier drains a write that has pinned them; see checkBarrierSupport.
//
// A writer also holds an open file description lock on one byte of the disk file. The kernel drops
// it only after the description is closed and its last write has returned. The absence of that
// lock, never the absence of a process or of its buffer file, is the proof that a writer has ended.
//
// Each step affects only the victim's own memfd and can be repeated, so concurrent, paused and late
// fencers are harmless. A fileMethod is immutable.
type fileMethod struct {
	device *disk.Device
	local  fileTarget
	// drainsAIO is false if the barrier waits only for synchronous writes.
	drainsAIO   bool
	closeMarker func() error
}

// fileTarget is the identity of a writer under the file method.
type fileTarget struct {
	Process  processIdentity  `json:"process"`
	DiskFile diskFileIdentity `json:"disk_file"`
	// BufferDescriptor is the descriptor number of the buffer file in Process.
	BufferDescriptor int `json:"buffer_descriptor"`
	// Token is random. It is the offset of the writer's lock and part of its buffer file's name.
	Token int64 `json:"token"`
	// MarkerDescriptor refers to the memfd that getMarkerName names after the random ProcessToken.
	MarkerDescriptor int   `json:"marker_descriptor,omitempty"`
	ProcessToken     int64 `json:"process_token,omitempty"`
}

func (t fileTarget) String() string {
	return fmt.Sprintf("file (pid %d on %q)", t.Process.PID, t.Process.Hostname)
}

func (t fileTarget) getBufferName() string {
	return fmt.Sprintf("%s-%016x", defaultBufferName, t.Token)
}

func newFileMethod(device *disk.Device) (Method, error) {
	drainsAIO, err := checkBarrierSupport(device)
	if err != nil {
		return nil, err
	}
	process, err := identifyProcess()
	if err != nil {
		return nil, fmt.Errorf("the file fence cannot identify this process: %w", err)
	}
	diskFile, err := identifyDiskFile(device)
	if err != nil {
		return nil, err
	}
	local := fileTarget{Process: process, DiskFile: diskFile, ProcessToken: rand.Int64()}
	if local.MarkerDescriptor, err = unix.MemfdCreate(getMarkerName(local.ProcessToken), unix.MFD_CLOEXEC); err != nil {
		return nil, fmt.Errorf("create the memfd that identifies this process: %w", err)
	}
	closeMarker := sync.OnceValue(func() error { return unix.Close(local.MarkerDescriptor) })
	return &fileMethod{device: device, local: local, drainsAIO: drainsAIO, closeMarker: closeMarker}, nil
}

func (m *fileMethod) Attach(_ context.Context, _ uint64) (Writer, error) {
	target := m.local
	target.Token = rand.Int64()
	device, err := reopenWithLock(m.device, target.Token)
	if err != nil {
		return nil, err
	}
	if !m.drainsAIO {
		device.DisableAIOWrites()
	}
	w, err := newWriter(device, target.getBufferName())
	if err != nil {
		return nil, err
	}
	w.isFenced = func(error) bool { return w.buffers.isTruncated() }
	target.BufferDescriptor = w.buffers.descriptor
	if w.identity, err = encodeIdentity(MethodFile, target); err != nil {
		return nil, errors.Join(err, w.Close())
	}
	return w, nil
}

func (m *fileMethod) CheckPeer(peer Identity) error {
	return m.applyToLiveWriter(context.Background(), peer, func(target fileTarget, _ string) error {
		return target.Process.checkAccessTo(m.local.Process)
	})
}

func (m *fileMethod) Fence(ctx context.Context, victim Identity) error {
	return m.applyToLiveWriter(ctx, victim, func(_ fileTarget, bufferPath string) error {
		if err := os.Truncate(bufferPath, 0); err != nil {
			return fmt.Errorf("truncate the write buffers: %w", err)
		}
		return drainWrites(m.device)
	})
}

func (m *fileMethod) Close() error { return m.closeMarker() }

// applyToLiveWriter calls operation with a path to the buffer file of the writer with identity. It
// returns nil without that call if the writer has provably ended.
func (m *fileMethod) applyToLiveWriter(ctx context.Context, identity Identity, operation func(target fileTarget, bufferPath string) error) error {
	target, err := decodeIdentity[fileTarget](MethodFile, identity)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, processExitTimeout)
	defer cancel()
	for {
		if ended, err := m.hasEnded(target); ended || err != nil {
			return err
		}
		buffers, err := m.openPeerBuffers(target)
		if err == nil {
			return errors.Join(operation(target, getDescriptorPath(buffers)), unix.Close(buffers))
		}
		// An exiting process hides its descriptors (ENOENT, ESRCH or EACCES) before it drops its lock.
		if !isHiddenByExit(err) {
			return fmt.Errorf("%s is alive and out of reach: %w", target, err)
		}
		if wait.Sleep(ctx, processExitPollInterval) != nil {
			return fmt.Errorf("%s has the disk open, but its write buffers are inaccessible: %w", target, err)
		}
	}
}

// hasEnded reports whether target has closed the disk. It fails if target wrote to another file.
func (m *fileMethod) hasEnded(target fileTarget) (bool, error) {
	isSameBoot := target.Process.BootID == m.local.Process.BootID
	if !m.local.DiskFile.matches(target.DiskFile, isSameBoot) {
		// The disk file was copied or moved. That is harmless once its last user has exited.
		if m.local.Process.sharesPIDNamespace(target.Process) && errors.Is(unix.Kill(target.Process.PID, 0), unix.ESRCH) {
			return true, nil
		}
		return false, fmt.Errorf("%s uses another disk file than %q: the file fence needs all nodes on one host and one file",
			target, m.device.Path())
	}
	if !isSameBoot {
		// This kernel has the file's local file system mounted, so the target's kernel no longer runs.
		return true, nil
	}
	lock := newByteLock(target.Token)
	if err := unix.FcntlFlock(uintptr(m.device.Descriptor()), unix.F_OFD_GETLK, lock); err != nil {
		return false, fmt.Errorf("test the lock of %s: %w", target, err)
	}
	return lock.Type == unix.F_UNLCK, nil
}

// openPeerBuffers returns an O_PATH descriptor of the buffer file of target.
func (m *fileMethod) openPeerBuffers(target fileTarget) (int, error) {
	if err := m.local.Process.checkAccessTo(target.Process); err != nil {
		return 0, err
	}
	return openPeerMemfd(target.Process.PID, target.BufferDescriptor, target.getBufferName())
}

// openPeerMemfd returns an O_PATH descriptor of a memfd of process pid. The PID and the
// descriptor number may have been reused, so it verifies the name of the file that it holds.
func openPeerMemfd(pid, peerDescriptor int, name string) (int, error) {
	// /proc/PID/fd is empty once the main thread has exited, but another thread of a killed process can stay in the kernel.
	tasks := fmt.Sprintf("/proc/%d/task", pid)
	threads, err := os.ReadDir(tasks)
	for _, thread := range threads {
		var descriptor int
		if descriptor, err = openMemfd(fmt.Sprintf("%s/%s/fd/%d", tasks, thread.Name(), peerDescriptor), name); err == nil {
			return descriptor, nil
		}
	}
	return 0, cmp.Or(err, fs.ErrNotExist)
}

func openMemfd(path, expectedName string) (int, error) {
	descriptor, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, fmt.Errorf("open %s: %w", path, err)
	}
	name, err := os.Readlink(getDescriptorPath(descriptor))
	if err == nil && name != "/memfd:"+expectedName+" (deleted)" {
		err = fmt.Errorf("%s refers to %q: %w", path, name, fs.ErrNotExist)
	}
	if err != nil {
		return 0, errors.Join(err, unix.Close(descriptor))
	}
	return descriptor, nil
}

func getDescriptorPath(descriptor int) string { return fmt.Sprintf("/proc/self/fd/%d", descriptor) }
