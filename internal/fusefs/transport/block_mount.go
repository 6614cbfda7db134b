package transport

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sys/unix"
)

// Linux sends FUSE_SYNCFS, without which sync(2) and syncfs(2) return before buffered writes are saved, only for a mount of
// the type fuseblk. That type needs a block device of its own, which the kernel opens but never reads. So each mount gets a loop
// device over one block of memory, which the kernel removes together with the mount.

const (
	// The first release that sends FUSE_SYNCFS for fuseblk. INIT cannot tell, because it follows the choice of the type.
	syncMajor, syncMinor = 6, 18
	loopDeviceBytes      = 4096
	// maxLoopAttempts bounds the races with other processes for a free loop device.
	maxLoopAttempts = 1000
)

// CheckSyncSupport returns an error that says why Mount cannot receive FUSE_SYNCFS on this machine, or nil.
func CheckSyncSupport() error {
	device, err := createLoopDevice()
	if err != nil {
		return err
	}
	return device.Close()
}

func checkSyncRelease() error {
	var name unix.Utsname
	if err := unix.Uname(&name); err != nil {
		return os.NewSyscallError("uname", err)
	}
	var major, minor int
	release := unix.ByteSliceToString(name.Release[:])
	if _, err := fmt.Sscanf(release, "%d.%d", &major, &minor); err != nil || major < syncMajor || (major == syncMajor && minor < syncMinor) {
		return fmt.Errorf("the kernel has release %s, but FUSE_SYNCFS needs %d.%d", release, syncMajor, syncMinor)
	}
	return nil
}

// createBlockMount is createDetachedMount for the type fuseblk. The kernel resolves the source of such a mount to its device, and the mount
// table shows the same string. mount(8) compares that with fstab, so it must name the disk. A thread therefore creates the mount
// in a private root directory, in which source leads to the loop device.
func createBlockMount(source string, superblockOptions []string, attributes int) (detached int, err error) {
	device, err := createLoopDevice()
	if err != nil {
		return 0, err
	}
	defer device.Close()
	var status unix.Stat_t
	if err := unix.Fstat(int(device.Fd()), &status); err != nil {
		return 0, os.NewSyscallError("fstat", err)
	}
	root, err := createDetachedMount("tmpfs", nil, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(root)
	runInPrivateThread(func() {
		if err = enterRoot(root); err != nil {
			return
		} else if err = os.MkdirAll(filepath.Dir(source), 0o700); err != nil {
			return
		} else if err = os.NewSyscallError("mknod", unix.Mknod(source, unix.S_IFBLK|0o600, int(status.Rdev))); err == nil {
			detached, err = createDetachedMount("fuseblk", append(superblockOptions, fmt.Sprint("blksize=", loopDeviceBytes)), attributes)
		}
	})
	return detached, err
}

// enterRoot makes directory the root and working directory of only the calling thread.
func enterRoot(directory int) error {
	if err := unix.Unshare(unix.CLONE_FS); err != nil {
		return os.NewSyscallError("unshare", err)
	} else if err := unix.Fchdir(directory); err != nil {
		return os.NewSyscallError("fchdir", err)
	}
	return os.NewSyscallError("chroot", unix.Chroot("."))
}

// runInPrivateThread returns once task has run on a thread that ends after it. The main thread cannot end.
func runInPrivateThread(task func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		if runtime.LockOSThread(); unix.Gettid() != os.Getpid() {
			task()
			return
		}
		defer runtime.UnlockOSThread()
		runInPrivateThread(task)
	}()
	<-done
}

// createLoopDevice returns a device that ends with its last close.
func createLoopDevice() (*os.File, error) {
	if err := checkSyncRelease(); err != nil {
		return nil, err
	}
	control, err := os.OpenFile("/dev/loop-control", os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer control.Close()
	memory, err := unix.MemfdCreate("leasefs-mount", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	defer unix.Close(memory)
	if err := unix.Ftruncate(memory, loopDeviceBytes); err != nil {
		return nil, os.NewSyscallError("ftruncate", err)
	}
	config := unix.LoopConfig{Fd: uint32(memory), Info: unix.LoopInfo64{Flags: unix.LO_FLAGS_AUTOCLEAR}}
	for attempt := 1; ; attempt++ {
		index, err := unix.IoctlRetInt(int(control.Fd()), unix.LOOP_CTL_GET_FREE)
		if err != nil {
			return nil, os.NewSyscallError("LOOP_CTL_GET_FREE", err)
		}
		device, err := os.OpenFile(fmt.Sprint("/dev/loop", index), os.O_RDWR, 0)
		if err == nil {
			if err = os.NewSyscallError("LOOP_CONFIGURE", unix.IoctlLoopConfigure(int(device.Fd()), &config)); err == nil {
				return device, nil
			}
			_ = device.Close() // Nothing was written.
		}
		if (!errors.Is(err, unix.EBUSY) && !errors.Is(err, unix.ENXIO)) || attempt == maxLoopAttempts {
			return nil, err
		}
	}
}
