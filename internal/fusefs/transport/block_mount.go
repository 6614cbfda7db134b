package transport

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sys/unix"
)

// Only a mount of the type fuseblk learns of sync(2) and syncfs(2), which must save the buffered writes. That type needs a block device of its own,
// so each mount gets a loop device of one page, which the kernel removes together with the mount. Recent kernels then send FUSE_SYNCFS,
// and the page is in memory. Others need a syncPage.

const (
	// The first release that sends FUSE_SYNCFS for fuseblk. INIT cannot tell, because it follows the choice of the device.
	syncMajor, syncMinor = 6, 18
	loopDeviceBytes      = 4096
	// maxLoopAttempts bounds the races with other processes for a free loop device.
	maxLoopAttempts = 1000
)

// CheckSyncSupport returns an error that says why Mount cannot create a loop device on this machine, or nil.
func CheckSyncSupport() error {
	device, page, err := createLoopDevice()
	if err != nil {
		return err
	}
	return errors.Join(device.Close(), page.close())
}

// kernelSendsSyncRequests reports false for an unknown release, because a syncPage works on all.
var kernelSendsSyncRequests = func() bool {
	var name unix.Utsname
	var major, minor int
	_ = unix.Uname(&name) // It fails only for a bad address.
	_, err := fmt.Sscanf(unix.ByteSliceToString(name.Release[:]), "%d.%d", &major, &minor)
	return err == nil && (major > syncMajor || (major == syncMajor && minor >= syncMinor))
}()

// createSyncedMount is createDetachedMount for a mount that learns of syncs. page is nil if the kernel sends FUSE_SYNCFS.
func createSyncedMount(source string, superblockOptions []string, attributes int) (detached int, page *syncPage, err error) {
	device, page, err := createLoopDevice()
	if err != nil {
		return 0, nil, err
	}
	if detached, err = createBlockMount(device, source, superblockOptions, attributes); err != nil || page == nil {
		_, _ = device.Close(), page.close() // Nothing was written.
		return detached, nil, err
	}
	if err := page.start(device); err != nil {
		return 0, nil, errors.Join(err, unix.Close(detached), page.close())
	}
	return detached, page, nil
}

// createBlockMount is createDetachedMount for the type fuseblk. The kernel resolves the source of such a mount to its device, and the mount
// table shows the same string. mount(8) compares that with fstab, so it must name the disk. A thread therefore creates the mount
// in a private root directory, in which source leads to the loop device.
func createBlockMount(device *os.File, source string, superblockOptions []string, attributes int) (detached int, err error) {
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
func createLoopDevice() (device *os.File, page *syncPage, err error) {
	var backingFile int
	if kernelSendsSyncRequests {
		backingFile, err = createMemoryFile()
	} else {
		page, backingFile, err = createSyncPage()
	}
	if err != nil {
		return nil, nil, err
	}
	device, err = attachLoopDevice(backingFile)
	if _ = unix.Close(backingFile); err != nil { // Nothing was written.
		return nil, nil, errors.Join(err, page.close())
	}
	return device, page, nil
}

func createMemoryFile() (int, error) {
	memory, err := unix.MemfdCreate("leasefs-mount", unix.MFD_CLOEXEC)
	if err != nil {
		return 0, os.NewSyscallError("memfd_create", err)
	} else if err := unix.Ftruncate(memory, loopDeviceBytes); err != nil {
		return 0, errors.Join(os.NewSyscallError("ftruncate", err), unix.Close(memory))
	}
	return memory, nil
}

func attachLoopDevice(backingFile int) (*os.File, error) {
	control, err := os.OpenFile("/dev/loop-control", os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer control.Close()
	config := unix.LoopConfig{Fd: uint32(backingFile), Info: unix.LoopInfo64{Flags: unix.LO_FLAGS_AUTOCLEAR}}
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
