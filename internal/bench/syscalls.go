package bench

import (
	"io"
	"io/fs"
	"os/signal"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// processorCount is the GOMAXPROCS value of a load generator. See ConfigureRuntime.
const processorCount = 128

// ConfigureRuntime prepares the process for goroutines that block in system calls.
//
// A goroutine that returns from a system call continues on its own thread only if a scheduler
// processor is idle, so GOMAXPROCS is raised above the number of threads that run at one time.
// SIGURG is ignored because a preemption signal makes the kernel interrupt a pending FUSE request.
func ConfigureRuntime() {
	runtime.GOMAXPROCS(max(processorCount, 2*runtime.NumCPU()))
	signal.Ignore(unix.SIGURG)
}

// cPath is a NUL-terminated path. Reusing one avoids the allocation that unix.Open makes per call.
type cPath []byte

func newCPath(path string) cPath { return append(cPath(path), 0) }

func (p cPath) String() string { return string(p[:len(p)-1]) }

// currentDirectory is AT_FDCWD as a system call argument.
const currentDirectory = ^uintptr(-unix.AT_FDCWD - 1)

func wrapErrno(call string, path cPath, errno unix.Errno) error {
	if errno == 0 {
		return nil
	}
	return wrapError(call, path, errno)
}

func wrapError(call string, path cPath, err error) error {
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: call, Path: path.String(), Err: err}
}

func renamePath(source, target cPath) error {
	_, _, errno := unix.Syscall6(unix.SYS_RENAMEAT2, currentDirectory, uintptr(unsafe.Pointer(&source[0])),
		currentDirectory, uintptr(unsafe.Pointer(&target[0])), 0, 0)
	return wrapErrno("rename", source, errno)
}

func linkPath(source, target cPath) error {
	return wrapError("link", source, unix.Link(source.String(), target.String()))
}

func unlinkPath(path cPath) error {
	_, _, errno := unix.Syscall(unix.SYS_UNLINKAT, currentDirectory, uintptr(unsafe.Pointer(&path[0])), 0)
	return wrapErrno("unlink", path, errno)
}

// file is an open descriptor. Unlike os.File, it makes exactly one system call per method.
type file struct {
	descriptor int
	path       cPath
}

func openFile(path cPath, flags int) (file, error) {
	descriptor, _, errno := unix.Syscall6(unix.SYS_OPENAT, currentDirectory, uintptr(unsafe.Pointer(&path[0])),
		uintptr(flags|unix.O_CLOEXEC), 0o644, 0, 0)
	return file{int(descriptor), path}, wrapErrno("open", path, errno)
}

// withFile opens path, calls use and closes the file. It returns the first error of the three.
func withFile(path cPath, flags int, use func(file) error) error {
	opened, err := openFile(path, flags)
	if err != nil {
		return err
	}
	err = use(opened)
	if closeErr := opened.close(); err == nil {
		return closeErr
	}
	return err
}

func (f file) close() error { return wrapError("close", f.path, unix.Close(f.descriptor)) }

func (f file) sync() error { return wrapError("fsync", f.path, unix.Fsync(f.descriptor)) }

func (f file) getSize() (int64, error) {
	var attributes unix.Stat_t
	err := unix.Fstat(f.descriptor, &attributes)
	return attributes.Size, wrapError("fstat", f.path, err)
}

func (f file) read(buffer []byte) (int, error) {
	count, err := unix.Read(f.descriptor, buffer)
	return count, wrapError("read", f.path, err)
}

// readAt fills buffer from offset, and returns fewer bytes only at the end of the file.
func (f file) readAt(buffer []byte, offset int64) (int, error) {
	total := 0
	for total < len(buffer) {
		count, err := unix.Pread(f.descriptor, buffer[total:], offset+int64(total))
		if err != nil || count == 0 {
			return total, wrapError("read", f.path, err)
		}
		total += count
	}
	return total, nil
}

func (f file) writeAt(data []byte, offset int64) error {
	count, err := unix.Pwrite(f.descriptor, data, offset)
	return f.checkWrite(count, len(data), err)
}

// writeAtAndSync calls writeAt, then fsync if fsync is set.
func (f file) writeAtAndSync(data []byte, offset int64, fsync bool) error {
	if err := f.writeAt(data, offset); err != nil || !fsync {
		return err
	}
	return f.sync()
}

func (f file) flock(operation int) error {
	return wrapError("flock", f.path, unix.Flock(f.descriptor, operation))
}

// setTimes is futimens(3) with the same access and modification time.
func (f file) setTimes(seconds int64) error {
	times := [2]unix.Timespec{{Sec: seconds}, {Sec: seconds}}
	_, _, errno := unix.Syscall6(unix.SYS_UTIMENSAT, uintptr(f.descriptor), 0, uintptr(unsafe.Pointer(&times)), 0, 0, 0)
	return wrapErrno("futimens", f.path, errno)
}

func (f file) write(data []byte) error {
	count, err := unix.Write(f.descriptor, data)
	return f.checkWrite(count, len(data), err)
}

func (f file) checkWrite(count, expected int, err error) error {
	if err == nil && count != expected {
		err = io.ErrShortWrite
	}
	return wrapError("write", f.path, err)
}

// sleepThread blocks the calling thread in the kernel. Unlike time.Sleep, the wakeup does not pass
// through the Go scheduler. It may return early.
func sleepThread(duration time.Duration) {
	interval := unix.NsecToTimespec(int64(duration))
	_ = unix.Nanosleep(&interval, nil) // The only possible error is EINTR.
}

// getProcessCPUTime returns the user and system time that this process has consumed.
func getProcessCPUTime() time.Duration {
	var value unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &value) // Cannot fail for this clock.
	return time.Duration(value.Nano())
}
