package procinfo

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// The functions here search processes other than a caller. They treat one that has exited, or that may not be traced, as having
// no files. Any other failure is an error, because their callers rely on an empty result.

// OpenFile is a descriptor of a process.
type OpenFile struct {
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

// HasStartedBy reports whether process exists, and has started no later than bootTime. It waits for an execve of process.
func (r *Reader) HasStartedBy(process uint32, bootTime time.Duration) (bool, error) {
	const tick = 10 * time.Millisecond // USER_HZ
	proc, err := r.openProcess(process)
	if err != nil {
		return false, ignoreUntraceable(err)
	}
	stat, err := proc.Stat()
	return err == nil && time.Duration(stat.Starttime)*tick <= bootTime, ignoreUntraceable(err)
}

func (r *Reader) openProcess(process uint32) (procfs.Proc, error) {
	root, err := procfs.NewFS(r.root)
	if err != nil {
		return procfs.Proc{}, err
	}
	return root.Proc(int(process))
}

// ListOpenFiles returns the descriptors of process, except those with O_PATH, whose file is on device and is one of inodes.
// It sends no FUSE request. It waits for an execve of process only if that has one of the inode numbers open, on any device.
func (r *Reader) ListOpenFiles(process uint32, device uint64, inodes map[uint64]bool) (files []OpenFile, _ error) {
	threads, err := r.ListThreads(process)
	var descriptors []uint32
	var thread uint32
	for index := 0; index < len(threads) && len(descriptors) == 0 && err == nil; index++ {
		thread = threads[index]
		descriptors, err = listNumberedEntries(r.getThreadPath(thread, "fdinfo"))
	}
	if err != nil {
		return nil, err
	}
	for _, descriptor := range descriptors {
		info, err := os.ReadFile(r.getThreadPath(thread, fmt.Sprint("fdinfo/", descriptor)))
		inode, _ := parseField(string(info), "ino", "%d")
		flags, _ := parseField(string(info), "flags", "%o")
		if err == nil && inodes[inode] && flags&unix.O_PATH == 0 {
			var status unix.Statx_t
			err = unix.Statx(unix.AT_FDCWD, r.GetDescriptorPath(thread, int(descriptor)), unix.AT_STATX_DONT_SYNC, 0, &status)
			if err == nil && unix.Mkdev(status.Dev_major, status.Dev_minor) == device && status.Ino == inode {
				files = append(files, OpenFile{int(descriptor), inode, status.Size, flags&unix.O_ACCMODE == unix.O_RDWR})
			}
		}
		// EIO and ESTALE come from a file system that has given the inode up.
		if ignoreUntraceable(err) != nil && !errors.Is(err, unix.EIO) && !errors.Is(err, unix.ESTALE) {
			return nil, fmt.Errorf("inspect descriptor %d of process %d: %w", descriptor, process, err)
		}
	}
	return files, nil
}

// ListMappedInodes returns those of inodes on device that process maps. It waits for the mmap lock of process, whose holder can
// be waiting for a page fill.
func (r *Reader) ListMappedInodes(process uint32, device uint64, inodes map[uint64]bool) (mapped []uint64, _ error) {
	threads, err := r.ListThreads(process)
	var mappings []*procfs.ProcMap
	for index := 0; index < len(threads) && len(mappings) == 0 && err == nil; index++ {
		var thread procfs.Proc
		if thread, err = r.openProcess(threads[index]); err == nil {
			mappings, err = thread.ProcMaps()
		}
		err = ignoreUntraceable(err)
	}
	for _, mapping := range mappings {
		if mapping.Dev == device && inodes[mapping.Inode] {
			mapped = append(mapped, mapping.Inode)
		}
	}
	return mapped, err
}
