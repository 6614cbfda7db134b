package fusefs

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"

	"golang.org/x/sys/unix"
)

// openCallerMountReference returns a reference to the superblock through a descriptor or mapping of inode in thread.
// The reference makes no attached mount busy. The search of the mappings can wait for the mmap lock of thread.
func (s *Server) openCallerMountReference(thread uint32, inode uint64) (int, error) {
	path := s.findDescriptorPath(thread, inode)
	if path == "" {
		path = s.proc.FindMappingPath(thread, s.device.Number, inode)
	}
	file, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, fmt.Errorf("open inode %d through thread %d: %w", inode, thread, err)
	} else if !s.isPathOf(s.proc.GetDescriptorPath(uint32(os.Getpid()), file), inode) {
		return -1, errors.Join(fmt.Errorf("%s no longer leads to inode %d", path, inode), unix.Close(file))
	}
	clone, err := cloneMountInNamespace(thread, file)
	if err != nil && isMountDetached(thread, file) {
		return file, nil
	}
	_ = unix.Close(file) // An O_PATH descriptor has nothing to flush.
	return clone, err
}

// cloneMountInNamespace clones the mount of file, which the kernel allows only within its namespace, that of thread.
func cloneMountInNamespace(thread uint32, file int) (clone int, err error) {
	namespace, err := unix.Open(fmt.Sprintf("/proc/%d/ns/mnt", thread), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, fmt.Errorf("open the mount namespace of thread %d: %w", thread, err)
	}
	defer unix.Close(namespace)
	runOnTemporaryThread(func() {
		if err = os.NewSyscallError("unshare", unix.Unshare(unix.CLONE_FS)); err != nil {
			return
		} else if err = os.NewSyscallError("setns", unix.Setns(namespace, unix.CLONE_NEWNS)); err != nil {
			return
		}
		clone, err = unix.OpenTree(file, "", unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_EMPTY_PATH)
		err = os.NewSyscallError("open_tree", err)
	})
	return clone, err
}

// runOnTemporaryThread runs task on a thread that exits afterwards. Unlike an isolated thread, it shares the descriptor table.
func runOnTemporaryThread(task func()) {
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		if runtime.LockOSThread(); unix.Gettid() != os.Getpid() {
			task()
			return
		}
		defer runtime.UnlockOSThread() // The main thread cannot exit.
		runOnTemporaryThread(task)
	}()
	<-finished
}

// isMountDetached reports whether the mount table of thread is readable and lacks the mount of file.
func isMountDetached(thread uint32, file int) bool {
	var status unix.Statx_t
	if unix.Statx(file, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_MNT_ID, &status) != nil || status.Mask&unix.STATX_MNT_ID == 0 {
		return false
	}
	table, err := os.ReadFile(fmt.Sprintf("/proc/%d/mountinfo", thread))
	return err == nil && !strings.Contains("\n"+string(table), fmt.Sprintf("\n%d ", status.Mnt_id))
}
