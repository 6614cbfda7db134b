package procinfo

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// The functions here search processes other than a caller. They treat one that has exited, or that may not be traced, as having
// no files. Any other failure is an error, because their callers rely on an empty result.

// OpenFile is a descriptor of a process.
type OpenFile struct {
	// Thread has the table of Descriptor.
	Thread     uint32
	Descriptor int
	// Size is the kernel's copy.
	Inode, Size uint64
	IsReadWrite bool
}

func ignoreUntraceable(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ESRCH) || errors.Is(err, fs.ErrPermission) {
		return nil
	}
	return err
}

func listNumberedEntries(directory string) (numbers []uint32, _ error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if number, err := strconv.ParseUint(entry.Name(), 10, 32); err == nil {
			numbers = append(numbers, uint32(number))
		}
	}
	return numbers, ignoreUntraceable(err)
}

// ListAllProcesses returns the ids of all processes that are visible here.
func (r *Reader) ListAllProcesses() ([]uint32, error) { return listNumberedEntries(r.root) }

// ListThreads returns the threads of process. The main thread stays after its exit, without descriptors and mappings.
func (r *Reader) ListThreads(process uint32) ([]uint32, error) {
	return listNumberedEntries(r.getThreadPath(process, "task"))
}

// ReadParent returns 0 if process has exited, or its parent is outside this PID namespace.
func (r *Reader) ReadParent(process uint32) (uint32, error) {
	status, err := os.ReadFile(r.getThreadPath(process, "status"))
	parent, _ := parseField(string(status), "PPid", "%d")
	return uint32(parent), ignoreUntraceable(err)
}

// HasStartedBy reports whether process exists, and has started no later than bootTime. An execve of process can give ErrBlocked.
func (r *Reader) HasStartedBy(process uint32, bootTime time.Duration) (bool, error) {
	const tick, startTimeIndex = 10 * time.Millisecond, 22 - 3 // USER_HZ, and the index of proc_pid_stat(5) after the name.
	content, err := r.readLockedFile(process, "stat")
	if err != nil {
		return false, ignoreUntraceable(err)
	}
	ticks, err := strconv.ParseInt(parseStatField(content, startTimeIndex), 10, 64)
	return err == nil && time.Duration(ticks)*tick <= bootTime, err
}

// ListOpenFiles returns the descriptors of all threads of process, except those with O_PATH, whose file is on device and is one of inodes.
// It sends no FUSE request. An execve of process can give ErrBlocked.
func (r *Reader) ListOpenFiles(process uint32, device uint64, inodes map[uint64]bool) (files []OpenFile, _ error) {
	err := r.visitDescriptorTables(process, func(thread uint32, descriptors []uint32) error {
		var candidates []OpenFile
		for _, descriptor := range descriptors {
			info, err := r.readDescriptorInfo(thread, descriptor)
			if err != nil {
				return err
			}
			inode, _ := parseField(info, "ino", "%d")
			if flags, _ := parseField(info, "flags", "%o"); inodes[inode] && flags&unix.O_PATH == 0 {
				candidates = append(candidates, OpenFile{Thread: thread, Descriptor: int(descriptor), Inode: inode, IsReadWrite: flags&unix.O_ACCMODE == unix.O_RDWR})
			}
		}
		if len(candidates) == 0 {
			return nil
		}
		selected, err := inspectUnlessBlocked(r, thread, func() ([]OpenFile, error) { return r.selectFilesOnDevice(candidates, device) })
		files = append(files, selected...)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("inspect the descriptors of process %d: %w", process, err)
	}
	return files, nil
}

// readDescriptorInfo returns "" for a descriptor that has been closed.
func (r *Reader) readDescriptorInfo(thread, descriptor uint32) (string, error) {
	info, err := readFile(r.getThreadPath(thread, fmt.Sprint("fdinfo/", descriptor)))
	return info, ignoreUnusableFile(err)
}

// ignoreUnusableFile also drops EIO and ESTALE, which come from a file system that has given the inode up.
func ignoreUnusableFile(err error) error {
	if errors.Is(err, unix.EIO) || errors.Is(err, unix.ESTALE) {
		return nil
	}
	return ignoreUntraceable(err)
}

// selectFilesOnDevice also sets their sizes. On some kernels, the links that it follows need exec_update_lock.
func (r *Reader) selectFilesOnDevice(candidates []OpenFile, device uint64) (files []OpenFile, _ error) {
	for _, file := range candidates {
		var status unix.Statx_t
		err := unix.Statx(unix.AT_FDCWD, r.GetDescriptorPath(file.Thread, file.Descriptor), unix.AT_STATX_DONT_SYNC, 0, &status)
		if ignoreUnusableFile(err) != nil {
			return nil, fmt.Errorf("statx descriptor %d: %w", file.Descriptor, err)
		} else if err == nil && unix.Mkdev(status.Dev_major, status.Dev_minor) == device && status.Ino == file.Inode {
			file.Size = status.Size
			files = append(files, file)
		}
	}
	return files, nil
}

// HasQueuedDescriptors reports whether a Unix socket of process has descriptors that have been sent and not yet received,
// or an io_uring instance of it has registered files. No table shows either.
func (r *Reader) HasQueuedDescriptors(process uint32) (isFound bool, _ error) {
	err := r.visitDescriptorTables(process, func(thread uint32, descriptors []uint32) error {
		for index := 0; index < len(descriptors) && !isFound; index++ {
			info, err := r.readDescriptorInfo(thread, descriptors[index])
			if err != nil {
				return err
			}
			queuedCount, _ := parseField(info, "scm_fds", "%d")
			registeredCount, _ := parseField(info, "UserFiles", "%d")
			isFound = queuedCount > 0 || registeredCount > 0
		}
		return nil
	})
	return isFound, err
}

// ListMappedInodes returns those of inodes on device that process maps. It waits for the mmap lock of process, whose holder can
// be waiting for a page fill. An execve of process can give ErrBlocked.
func (r *Reader) ListMappedInodes(process uint32, device uint64, inodes map[uint64]bool) (mapped []uint64, _ error) {
	deviceField := formatDeviceField(device)
	err := r.visitMappingLines(process, "maps", func(fields []string) {
		if len(fields) < 5 || fields[3] != deviceField {
			return
		} else if inode, _ := strconv.ParseUint(fields[4], 10, 64); inodes[inode] {
			mapped = append(mapped, inode)
		}
	})
	return mapped, err
}

func formatDeviceField(device uint64) string {
	return fmt.Sprintf("%02x:%02x", unix.Major(device), unix.Minor(device))
}

// visitMappingLines calls visit with the fields of each line of the file name, maps or smaps. It omits the end of a long path, and
// starts again with another thread if the first has exited.
func (r *Reader) visitMappingLines(process uint32, name string, visit func(fields []string)) error {
	threads, err := r.ListThreads(process)
	for index := 0; index < len(threads) && err == nil; index++ {
		var lineCount int
		if lineCount, err = r.visitThreadLines(threads[index], name, visit); err == nil && lineCount > 0 {
			break
		}
		err = ignoreUntraceable(err)
	}
	return err
}

func (r *Reader) visitThreadLines(thread uint32, name string, visit func(fields []string)) (lineCount int, _ error) {
	// The garbage collector closes the result of a blocked open.
	file, err := inspectUnlessBlocked(r, thread, func() (*os.File, error) { return os.Open(r.getThreadPath(thread, name)) })
	if err != nil {
		return 0, err
	}
	defer file.Close()
	for lines, isContinuation := bufio.NewReader(file), false; ; lineCount++ {
		line, isPrefix, err := lines.ReadLine()
		if errors.Is(err, io.EOF) {
			return lineCount, nil
		} else if err != nil {
			return lineCount, err
		} else if !isContinuation {
			visit(strings.Fields(string(line)))
		}
		isContinuation = isPrefix
	}
}
